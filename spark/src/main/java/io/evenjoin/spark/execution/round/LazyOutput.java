package io.evenjoin.spark.execution.round;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.task.TaskWork;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.AccumulatorV2;

/**
 * The output of a lazy join. Its units run in the tasks of Spark's operators, whose results are not ours, so an
 * accumulator carries their outcomes to the driver, for the report. A unit that runs several times counts once.
 */
public final class LazyOutput {
    private final RowAccounting accounting;
    private final LongConsumer whenComplete;
    private final List<WorkUnit> units = new ArrayList<>();
    private final BitSet finished = new BitSet();
    private long fetchedBytes;

    private record Numbered(int number, WorkUnit unit) implements Serializable {}

    private record Outcome(int unit, String worker, TileOutcome counts, long fetchedBytes) implements Serializable {}

    /** @param whenComplete gets the bytes fetched once every unit has run, on the thread of Spark's scheduler */
    public LazyOutput(RowAccounting accounting, LongConsumer whenComplete) {
        this.accounting = accounting;
        this.whenComplete = whenComplete;
    }

    /** Returns an RDD with a partition for each task, whose one element is that task's output. */
    public RDD<OutputBatches> of(RoutedTables tables, List<List<WorkUnit>> tasks) {
        List<List<Numbered>> numbered = new ArrayList<>();
        for (List<WorkUnit> task : tasks) {
            numbered.add(new ArrayList<>());
            for (WorkUnit unit : task) {
                numbered.get(numbered.size() - 1).add(new Numbered(units.size(), unit));
                units.add(unit);
            }
        }
        RDD<Numbered> partitions = tables.tasks(numbered);
        Outcomes outcomes = new Outcomes(this);
        partitions.context().register(outcomes);
        TaskWork work = tables.work();
        if (units.isEmpty()) {
            whenComplete.accept(0);
        }
        return new MappedRdd<>(
                partitions,
                (task, context) -> List.of(join(task, work, outcomes, context)).iterator());
    }

    private static OutputBatches join(Iterator<Numbered> task, TaskWork work, Outcomes outcomes, TaskContext context) {
        Queue<Integer> begun = new ArrayDeque<>();
        long[] counted = {fetchedBytes(context)};
        return work.join(
                Iterators.map(task, each -> {
                    begun.add(each.number());
                    return each.unit();
                }),
                outcome -> {
                    long fetched = fetchedBytes(context) - counted[0];
                    counted[0] += fetched;
                    outcomes.add(new Outcome(
                            begun.remove(), ExecutorState.self().name(), outcome.withoutMatches(), fetched));
                },
                context);
    }

    private static long fetchedBytes(TaskContext context) {
        return context.taskMetrics().shuffleReadMetrics().totalBytesRead();
    }

    private void count(Outcome outcome) {
        if (!finished.get(outcome.unit())) {
            finished.set(outcome.unit());
            accounting.emitted(outcome.worker(), units.get(outcome.unit()), outcome.counts());
            fetchedBytes += outcome.fetchedBytes();
            if (finished.nextClearBit(0) == units.size()) {
                whenComplete.accept(fetchedBytes);
            }
        }
    }

    private static final class Outcomes extends AccumulatorV2<Outcome, List<Outcome>> {
        private static final long serialVersionUID = 1;

        /** On the driver only. */
        private final transient LazyOutput output;

        /** In a task only. Heartbeats read it while the task runs. */
        private final List<Outcome> added = new CopyOnWriteArrayList<>();

        Outcomes(LazyOutput output) {
            this.output = output;
        }

        @Override
        public void add(Outcome outcome) {
            added.add(outcome);
        }

        @Override
        public void merge(AccumulatorV2<Outcome, List<Outcome>> ofTask) {
            ofTask.value().forEach(output::count);
        }

        @Override
        public List<Outcome> value() {
            return added;
        }

        @Override
        public boolean isZero() {
            return added.isEmpty();
        }

        @Override
        public Outcomes copy() {
            Outcomes copy = new Outcomes(output);
            copy.added.addAll(added);
            return copy;
        }

        @Override
        public void reset() {
            added.clear();
        }
    }
}
