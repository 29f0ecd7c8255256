package io.evenjoin.spark.write;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.execution.ledger.Resumption;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.rerun.RddLeaves;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.scan.ScannedFiles;
import io.evenjoin.spark.statement.RepeatableRows;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.ProgressLog;
import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.commit.WorkId;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes the batches of any {@link BatchProducer} with our Parquet writer, and checks that no input has changed meanwhile. */
final class BatchFiles implements FileProducer {
    private static final String NO_RECORD = "only a folder on a local disk or HDFS keeps a record of finished work";
    private static final String NOT_BY_KEYS =
            "its rows come through Spark's operators, are packed, have random values, or are those of"
                    + " a semi or anti join whose condition can fail";

    private final SparkSession spark;
    private final LogicalPlan query;
    private final List<ScannedFiles> scans;
    private final WriteRequest request;
    private final Function<PendingCommit, BatchProducer> planner;

    /** @param planner is called for each attempt that has work to do */
    BatchFiles(
            SparkSession spark,
            LogicalPlan query,
            WriteRequest request,
            Function<PendingCommit, BatchProducer> planner) {
        this.spark = spark;
        this.query = query;
        this.request = request;
        this.planner = planner;
        scans = ScannedFiles.of(spark, query);
    }

    @Override
    public Written write(PendingCommit commit, Runnable awaitWorkers, JoinProgress progress) {
        BatchProducer producer = blamingChangedInputs(() -> planner.apply(commit));
        StagingSinks sinks = StagingSinks.of(commit, producer.shape(), request);
        awaitWorkers.run();
        Optional<RegroupedFiles> regrouped =
                RegroupedFiles.of(sinks, spark.sessionState().conf()).filter(any -> producer.mayBeRegrouped());
        Optional<RecordedFiles> recorded = blamingChangedInputs(() -> resume(commit, producer, regrouped.isPresent()));
        JoinOutcome<? extends List<DataFile>> outcome = withUnchangedInputs(() -> regrouped.isEmpty()
                ? recorded.map(files -> files.run(producer, sinks, progress))
                        .orElseGet(() -> producer.run(sinks, progress))
                : regrouped
                        .get()
                        .complete(
                                spark,
                                recorded.map(files -> files.run(producer, regrouped.get(), progress))
                                        .orElseGet(() -> producer.run(regrouped.get(), progress)),
                                progress));
        // The commit may replace the files that they are computed from.
        RddLeaves.completeCheckpoints(query);
        Written written = complete(sinks, outcome);
        return recorded.map(files -> new Written(files.complete(written.files()), written.report()))
                .orElse(written);
    }

    /** Takes files that are already written. */
    Written adopt(StagedJoin staged) {
        return complete(staged.begun().sinks(), withUnchangedInputs(staged::outcome));
    }

    @Override
    public void checkBeforeReuse() {
        scans.forEach(ScannedFiles::requireUnchanged);
    }

    /** Takes over the work of a dead run, and is empty if this write can neither do that nor record its own. */
    private Optional<RecordedFiles> resume(PendingCommit commit, BatchProducer producer, boolean parksRows) {
        Resumption.Mode mode = Resumption.Mode.of(spark.sessionState().conf());
        if (mode == Resumption.Mode.OFF) {
            return Optional.empty();
        }
        Consumer<String> whyNot = reason -> LoggerFactory.getLogger(BatchFiles.class)
                .atLevel(mode == Resumption.Mode.ALWAYS ? Level.WARN : Level.INFO)
                .log("The write to {} starts over if its driver dies, because {}", request.out(), reason);
        if (!(commit.staging() instanceof StagingFolder)) {
            whyNot.accept(NO_RECORD);
            return Optional.empty();
        }
        Optional<List<Object>> ofJoin = producer.resumableParts();
        if (ofJoin.isEmpty()) {
            whyNot.accept(NOT_BY_KEYS);
        }
        Optional<WorkId> work = ofJoin.flatMap(parts -> RepeatableRows.idOf(
                spark,
                query,
                List.of(
                        Expressions.seq(parts),
                        request.partitioning().toString(),
                        request.files().toString(),
                        parksRows),
                whyNot));
        Optional<ProgressLog> log = work.flatMap(commit::resume);
        if (work.isPresent() && log.isEmpty()) {
            whyNot.accept(NO_RECORD);
        }
        return log.map(opened -> new RecordedFiles(opened, request.out()));
    }

    private Written complete(StagingSinks sinks, JoinOutcome<? extends List<DataFile>> outcome) {
        List<DataFile> written =
                outcome.taskResults().stream().flatMap(List::stream).toList();
        return new Written(request.partitioning().place(sinks.complete(written)), outcome.report());
    }

    /** Runs the work and checks that no input has changed. */
    private <T> T withUnchangedInputs(Supplier<T> work) {
        T outcome = blamingChangedInputs(work);
        scans.forEach(ScannedFiles::requireUnchanged);
        return outcome;
    }

    /** A change of an input can cause any failure, so failures are checked too. */
    private <T> T blamingChangedInputs(Supplier<T> work) {
        try {
            return work.get();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (JobFailures.mayComeOfChangedInput(failure)) {
                scans.forEach(ScannedFiles::requireUnchanged);
            }
            throw failure;
        }
    }
}
