package io.evenjoin.spark.run;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.round.Loads;
import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Frozen;
import io.evenjoin.spark.run.Roster.Change;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import scala.collection.Iterator;
import scala.concurrent.ExecutionContext;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/**
 * Runs stages under our placement. Spark would hold a lost worker's tasks for it, so when one is lost, or many join, the job is
 * cancelled, and its unfinished tasks are placed and submitted again. Finished tasks stay finished, and of two results
 * for one task the first wins. A worker that is cut off counts as lost, and its shuffle output with it.
 */
final class Supervisor {
    private static final long POLL_MILLIS = 200;
    private static final String INTERRUPT_ON_CANCEL = "spark.job.interruptOnCancel";

    private final SparkContext spark;
    private final MapOutputTrackerMaster tracker;
    private final Roster roster;
    private final Loads loads;
    private final Timeline timeline;

    Supervisor(SparkContext spark, Roster roster, Loads loads, Timeline timeline) {
        this.spark = spark;
        this.tracker = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
        this.roster = roster;
        this.loads = loads;
        this.timeline = timeline;
    }

    /** The one value of each partition. */
    <T> List<T> collect(String stage, MappedRdd<?, T> tasks, List<Demand> demands) {
        AtomicReferenceArray<Frozen<T>> results = new AtomicReferenceArray<>(demands.size());
        Supplier<List<Integer>> unfinished = () -> IntStream.range(0, demands.size())
                .filter(task -> results.get(task) == null)
                .boxed()
                .toList();
        run(stage, tasks, demands, unfinished, () -> {
            List<Integer> submitted = unfinished.get();
            return spark.submitJob(
                    tasks,
                    new OnlyValue<T>(),
                    Expressions.<Object>seq(submitted),
                    (index, result) -> {
                        results.compareAndSet(submitted.get((Integer) index), null, result);
                        return BoxedUnit.UNIT;
                    },
                    () -> BoxedUnit.UNIT);
        });
        return IntStream.range(0, demands.size())
                .mapToObj(task -> results.get(task).thaw())
                .toList();
    }

    void shuffle(String stage, MappedRdd<?, ?> mappers, ShuffleDependency<?, ?, ?> shuffle, List<Demand> demands) {

        Supplier<List<Integer>> unfinished = () -> tracker.containsShuffle(shuffle.shuffleId())
                ? Expressions.list(tracker.findMissingPartitions(shuffle.shuffleId())
                                .get())
                        .stream()
                        .map(Integer.class::cast)
                        .toList()
                : IntStream.range(0, demands.size()).boxed().toList();
        run(stage, mappers, demands, unfinished, () -> spark.submitMapStage(shuffle));
    }

    private void run(
            String stage,
            MappedRdd<?, ?> tasks,
            List<Demand> demands,
            Supplier<List<Integer>> unfinished,
            Supplier<SimpleFutureAction<?>> submit) {
        tasks.placeBy(new Placer(demands, unfinished, roster, loads));
        timeline.begin(stage, demands.size());
        Setbacks setbacks = new Setbacks(stage, roster.usable().size());
        int welcomed = 0;
        for (Change change = Change.NONE; !demands.isEmpty(); ) {
            roster.refresh();
            welcomed = change == Change.GROWTH ? roster.usable().size() : welcomed;
            Reachability.cutOff().forEach(tracker::removeOutputsOnExecutor);
            change = await(
                    submitInterruptibly(submit),
                    welcomed,
                    () -> timeline.advance(unfinished.get().size()));
            if (change == Change.NONE) {
                break;
            }
            if (change == Change.LOSS) {
                setbacks.note(unfinished.get().size());
            }
        }
        timeline.end();
    }

    /** A cancelled task may be waiting for the very worker that was lost. */
    private SimpleFutureAction<?> submitInterruptibly(Supplier<SimpleFutureAction<?>> submit) {
        String before = spark.getLocalProperty(INTERRUPT_ON_CANCEL);
        spark.setLocalProperty(INTERRUPT_ON_CANCEL, "true");
        try {
            return submit.get();
        } finally {
            spark.setLocalProperty(INTERRUPT_ON_CANCEL, before);
        }
    }

    /** Returns the change for which the job was cancelled, if any. Its failure is thrown as Spark would throw it. */
    private Change await(SimpleFutureAction<?> job, int welcomed, Runnable onPoll) {
        CountDownLatch ended = new CountDownLatch(1);
        job.onComplete(
                outcome -> {
                    ended.countDown();
                    return BoxedUnit.UNIT;
                },
                ExecutionContext.global());
        try {
            while (!ended.await(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                onPoll.run();
                Change change = roster.change(welcomed);
                if (change != Change.NONE) {
                    job.cancel();
                    ended.await();
                    return change;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new EvenJoinException(ErrorCode.INTERRUPTED, "The join was interrupted.", "Run it again.", e);
        } finally {
            if (!job.isCompleted()) {
                job.cancel();
            }
        }
        job.value().get().get();
        return Change.NONE;
    }

    private static final class OnlyValue<T> extends AbstractFunction1<Iterator<T>, Frozen<T>> implements Serializable {
        private static final long serialVersionUID = 1;

        @Override
        public Frozen<T> apply(Iterator<T> values) {
            return new Frozen<>(values.next());
        }
    }
}
