package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.lineage.IndeterminateShuffles;
import io.evenjoin.spark.execution.lineage.StaleShuffles;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.task.SinkOutput;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.PlainStage;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/**
 * Makes batches of the rows of any plan of Spark's, in the tasks that compute them.
 *
 * <p>It runs a {@link PlainJob}, since our own stages would hide from Spark that a shuffle is
 * indeterminate. Spark does not know of every such shuffle, so the job also fails with {@code NOT_REPEATABLE} if a task is
 * older than what it has read, unless that is among the {@code RepeatedShuffles}.
 *
 * @param rows is called once for each run
 * @param check runs before and after the job, and may fail it
 */
public record SparkRowsProducer(StructType schema, Supplier<RDD<InternalRow>> rows, Runnable check)
        implements BatchProducer {
    private static final String MIXTURE =
            "A shuffle was lost while its rows were written, and may have come out differently again.";

    private record Finished<R>(long attemptId, long rows, R result) implements Serializable {}

    /** Whether it has failed only for that reason, so that the same rows can be asked for again. */
    public static boolean isMixture(Throwable failure) {
        return failure instanceof EvenJoinException error && error.problem().equals(MIXTURE);
    }

    @Override
    public ResultShape shape() {
        List<ResultColumn> columns = IntStream.range(0, schema.size())
                .mapToObj(index -> new ResultColumn(Side.LEFT, index))
                .toList();
        return new ResultShape(schema, columns, new Both<>(attributes(), List.of()), /* isPacked= */ false);
    }

    @Override
    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        check.run();
        RDD<InternalRow> input = rows.get();
        Tuning tuning = TuningSettings.of(
                input.context(), SQLConf.get(), ClusterSize.now(input.context()), /* fixedOrder= */ false);
        List<Finished<R>> winners =
                oneComputationOf(new MappedRdd<>(input, new IntoSink<>(attributes(), tuning, sinks)));
        check.run();
        return new JoinOutcome<>(
                winners.stream().map(Finished::result).toList(),
                JoinOutcome.reportWithoutJoin(
                        winners.stream().mapToLong(Finished::rows).sum()));
    }

    private List<Attribute> attributes() {
        return List.copyOf(Expressions.list(DataTypeUtils.toAttributes(schema)));
    }

    private static <R> List<Finished<R>> oneComputationOf(RDD<Finished<R>> tasks) {
        // This discards the stale shuffles that an earlier run has left.
        StaleShuffles.newestUnder(tasks);
        IndeterminateShuffles under = new IndeterminateShuffles(tasks);
        // Spark gives the job up if it notices the mixture itself.
        List<Finished<R>> winners = PlainStage.collectComputed(
                "write", tasks, (finished, failure) -> requireNoMixture(tasks, finished, under, failure));
        requireNoMixture(tasks, winners, under, null);
        return winners;
    }

    private static void requireNoMixture(
            RDD<?> tasks, List<? extends Finished<?>> finished, IndeterminateShuffles under, Throwable cause) {
        long newestInput = StaleShuffles.newestUnder(tasks);
        if (finished.stream().anyMatch(task -> task.attemptId() < newestInput) || under.haveLostOutput()) {
            throw new EvenJoinException(ErrorCode.NOT_REPEATABLE, MIXTURE, "Run the query again.", cause);
        }
    }

    /** A sink takes pairs, so each row is a left row whose right side is padding, and has no columns. */
    private record IntoSink<R>(List<Attribute> columns, Tuning tuning, SinkFactory<R> sinks)
            implements MappedRdd.Body<InternalRow, Finished<R>> {
        @Override
        public Iterator<Finished<R>> run(Iterator<InternalRow> rows, TaskContext context) {
            RetryPolicy.delayFailureOnMissingInput(context);
            int[] positions = IntStream.range(0, tuning.batchRows()).toArray();
            int[] padding = IntStream.of(positions).map(any -> RowPairs.PADDING).toArray();
            Batch nothing = new Batch(0, List.of());
            long count = 0;
            try (OutputSink<R> sink = sinks.open(SinkOutput.attemptName(context), tuning.sinkMemoryBytes())) {
                Iterator<Batch> batches =
                        RowBatcher.of(columns, tuning.batchRows()).batches(rows);
                while (batches.hasNext()) {
                    TaskKill.throwIfKilled(context);
                    Batch batch = batches.next();
                    sink.accept(new RowPairs(batch, positions, nothing, padding, batch.rows()));
                    count += batch.rows();
                }
                return List.of(new Finished<>(context.taskAttemptId(), count, sink.finish()))
                        .iterator();
            }
        }
    }
}
