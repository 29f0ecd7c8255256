package io.evenjoin.spark.execution.ledger;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.UnroutedRows.Padded;
import io.evenjoin.core.join.PaddedBatches;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.task.SinkOutput;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.TaskClock;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.util.CollectionAccumulator;

/**
 * The sinks of the map tasks that pad or join rows themselves. A map task has no result, so an
 * accumulator carries that of its sink. The first successful attempt of each task counts. One that runs again for its
 * shuffle blocks writes nothing, and whatever any other has written is never committed. Nor does a task write
 * whose split an earlier run has finished.
 */
public final class MapperOutput<R> implements Serializable {
    private static final long serialVersionUID = 1;

    private final SinkFactory<R> sinks;
    private final TaskClock clock;
    private final CollectionAccumulator<Written<R>> attempts;
    private final transient SparkContext spark;
    private final transient FileLedger<R> ledger;
    private final transient FileLedger<R>.Page<Written<R>> page;

    private final transient FinishedSplits earlier;
    private final BitSet writtenEarlier = new BitSet();
    private final transient Both<Map<Integer, Long>> unwritten = Both.of(side -> new TreeMap<>());
    private transient Map<Integer, Long> splitIds = Map.of();
    /** Spark serialises a stage anew whenever it submits it again. */
    private volatile boolean isSettled;

    record Written<R>(int task, Side side, Padded padded, R result) implements FileLedger.Entry<R>, Serializable {
        @Override
        public List<Integer> pieces() {
            return List.of(task);
        }

        @Override
        public String worker() {
            return padded.worker();
        }
    }

    public MapperOutput(
            SparkContext spark, SinkFactory<R> sinks, TaskClock clock, FinishedSplits earlier, FileLedger<R> ledger) {
        this.spark = spark;
        this.ledger = ledger;
        page = ledger.newPage();
        this.earlier = earlier;
        this.sinks = sinks;
        this.clock = clock;
        attempts = spark.collectionAccumulator();
    }

    /** The same sinks for the tasks of another stage, none of which an earlier run has finished. */
    public MapperOutput<R> forNextStage() {
        return new MapperOutput<>(spark, sinks, clock, FinishedSplits.NONE, ledger);
    }

    /** Decides for good which attempts count, once all tasks have run. Returns what those have written. */
    public List<Padded> settle() {
        List<Written<R>> winners = finished();
        isSettled = true;
        page.settle();
        return winners.stream().map(Written::padded).toList();
    }

    /** Returns the attempts that count, of the tasks that have finished so far. */
    List<Written<R>> finished() {
        attempts.value().forEach(page::offer);
        return page.entries();
    }

    /**
     * Says which splits the tasks read, before they run.
     *
     * @param ids by task, for those that have one
     */
    public void identify(int tasks, Map<Integer, Long> ids) {
        Set<Long> distinct = Set.copyOf(ids.values());
        splitIds = distinct.size() == ids.size() ? ids : Map.of();
        WrittenSplits.requireSame(distinct.containsAll(earlier.ids()), "splits");
        writtenEarlier.set(0, earlier.areAll() ? tasks : 0);
        splitIds.forEach((task, id) -> writtenEarlier.set(task, earlier.contains(id)));
    }

    Optional<Long> splitId(int task) {
        return Optional.ofNullable(splitIds.get(task));
    }

    /** What has become of the rows that a task had to write, once it is settled. */
    public Padded padded(int task, Side side, long rows) {
        if (writtenEarlier.get(task)) {
            unwritten.on(side).put(task, rows);
            return Padded.byEarlierRun(rows);
        }
        return page.holding(task).map(Written::padded).orElse(Padded.NONE);
    }

    /** How many rows {@link #padded} has found to be an earlier run's. */
    long unwrittenRows(Side side) {
        return unwritten.on(side).values().stream().mapToLong(Long::longValue).sum();
    }

    public CopyPolicy copyPolicy() {
        return sinks.copyPolicy();
    }

    public Attempt open(JoinSpec spec, Side side, TaskContext context) {
        return new Attempt(spec, side, context);
    }

    /** One attempt's sink, which is opened only if it gets a row. */
    public final class Attempt {
        private final JoinSpec spec;
        private final Side side;
        private final PaddedBatches padding;
        private final TaskContext context;
        private OutputSink<R> sink;
        private Volume written = Volume.NONE;

        Attempt(JoinSpec spec, Side side, TaskContext context) {
            this.spec = spec;
            this.side = side;
            this.context = context;
            padding = new PaddedBatches(spec, side);
        }

        public void pad(Batch batch, int[] positions, int count) {
            if (writes()) {
                padding.of(batch, positions, count).forEach(this::accept);
            }
        }

        public void accept(OutputBatch output) {
            if (!writes()) {
                return;
            }
            long startNanos = System.nanoTime();
            if (sink == null) {
                sink = sinks.open(SinkOutput.attemptName(context), spec.tuning().sinkMemoryBytes());
                context.addTaskCompletionListener(ended -> {
                    close();
                });
            }
            written =
                    written.plus(new Volume(output instanceof Candidates ? 0 : (double) output.rows(), output.bytes()));
            sink.accept(output);
            clock.wroteSince(startNanos);
        }

        public void finish() {
            if (sink != null) {
                long startNanos = System.nanoTime();
                R result = sink.finish();
                close();
                clock.wroteSince(startNanos);
                attempts.add(new Written<>(
                        context.partitionId(),
                        side,
                        new Padded(ExecutorState.self().name(), written),
                        result));
            }
        }

        private boolean writes() {
            return !isSettled && !writtenEarlier.get(context.partitionId());
        }

        private void close() {
            OutputSink<R> open = sink;
            sink = null;
            if (open != null) {
                open.close();
            }
        }
    }
}
