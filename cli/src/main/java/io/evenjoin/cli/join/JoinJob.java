package io.evenjoin.cli.join;

import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.version.FileVersion;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** A join that has passed every check that reads no row, and is ready to run. */
public final class JoinJob {
    private final InputTables inputs;
    private final JoinQuery query;
    private final Dataset<Row> joined;
    private final Cardinality cardinality;
    private final WriteRequest request;
    private final JobMonitor monitor;
    private final Callable<JoinJob> preparation;

    /** @param preparation prepares the job anew, on the input as it is then */
    JoinJob(
            InputTables inputs,
            JoinQuery query,
            Cardinality cardinality,
            WriteRequest request,
            JobMonitor monitor,
            Callable<JoinJob> preparation) {
        this.inputs = inputs;
        this.query = query;
        this.joined = query.joined();
        this.cardinality = cardinality;
        this.request = request;
        this.monitor = monitor;
        this.preparation = preparation;
        String indicator = request.options().get(JoinDefinition.INDICATOR);
        if (indicator != null
                && ColumnNames.find(indicator, List.of(joined.columns())).isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--indicator would add a second column '" + indicator + "'.",
                    "Leave the first out with --select.");
        }
    }

    public WriteRequest request() {
        return request;
    }

    public long inputBytes() {
        return inputs.left().bytes() + inputs.right().bytes();
    }

    /** Fails early if the destination cannot take the result. {@link #run} checks again. */
    public void checkOutput() {
        CommittedJoin.of(joined, output(), request).checkOutput();
    }

    /** If the result is already committed, gives a job that only confirms it and overwrites nothing. */
    public Optional<JoinJob> ifCommitted() {
        return CommittedJoin.of(joined, output(), request).isCommitted()
                ? Optional.of(new JoinJob(inputs, query, cardinality, request.withoutOverwrite(), monitor, preparation))
                : Optional.empty();
    }

    /** Runs the job, and starts over if one of its input files is touched meanwhile. */
    public JoinSummary runToTheEnd(JoinProgress progress) throws Exception {
        JoinJob job = this;
        for (int restarts = 0; ; restarts++) {
            try {
                return job.run(progress);
            } catch (EvenJoinException failure) {
                if (restarts == FileVersion.MAX_RESTARTS || !FileVersion.mayBeOnlyTouched(failure)) {
                    throw failure;
                }
                progress.update("start over after " + failure.code(), 0);
                job = preparation.call();
            }
        }
    }

    /** Runs the job on the versions of its input files that it was prepared with. */
    JoinSummary run(JoinProgress progress) {
        for (Side side : cardinality.uniqueSides()) {
            progress.update("validate", 0);
            cardinality.requireUnique(side, query.matchableKeys(side), monitor);
        }
        return new JoinSummary(
                CommittedJoin.of(joined, output(), request).run(() -> PlannedJoin.of(joined), monitor, progress),
                request.out());
    }

    private Output output() {
        if (!IcebergCatalog.holds(request.out())) {
            return CommittedJoin.folder(joined.sparkSession(), request);
        }
        String indicator = request.options().get(JoinDefinition.INDICATOR);
        StructType columns =
                indicator == null ? joined.schema() : joined.schema().add(indicator, DataTypes.StringType);
        return IcebergCatalog.of(joined.sparkSession().sessionState().newHadoopConf())
                .output(request.out(), columns);
    }
}
