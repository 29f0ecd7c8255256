package io.evenjoin.spark.stage;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;

/** A stage outside a join's run, without the load cap. Each of its partitions has one value. */
public final class PlainStage<V> extends ListStage<TaskResults<V>> {
    static final String PROPERTY_PREFIX = "evenjoin.plain.";

    private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

    private final HangWatch hangs;
    private final Rules<V> rules;
    private int lastFinished;
    private long advancedNanos;

    /**
     * @param computes whether the tasks run Spark's operators, so that one which seems to hang is run again later or never
     * @param patience the stage ends once no task has finished for so long
     */
    private record Rules<V>(
            SQLConf conf, boolean computes, Duration patience, BiConsumer<List<V>, Exception> afterFailure) {}

    private PlainStage(String name, String mark, RDD<V> tasks, Rules<V> rules) {
        super(
                tasks.context(),
                name,
                mark,
                Tasks.collecting(tasks, values -> values),
                new RetryPolicy.ForStage(
                        name, RetryPolicy.inputTimeout(tasks.context(), rules.conf), System.nanoTime()));
        this.rules = rules;
        hangs = new HangWatch(spark, rules.conf, PatienceSettings.hangWait(rules.conf), mark, rules::computes);
    }

    /** Runs tasks that read or write files. */
    public static <V> List<V> collect(String name, RDD<V> tasks, SQLConf conf) {
        return run(name, tasks, new Rules<>(conf, false, FOREVER, (values, failure) -> {}))
                .values();
    }

    /**
     * Likewise, for work that the caller can do by itself. It gives the remaining tasks up once none has finished for the
     * timeout, and returns the values so far by partition.
     */
    public static <V> Map<Integer, V> collectUnlessStalled(String name, RDD<V> tasks, SQLConf conf) {
        return run(
                        name,
                        tasks,
                        new Rules<>(conf, false, Setting.TIMEOUT_SECONDS.seconds(conf), (values, failure) -> {}))
                .byPartition();
    }

    /**
     * Runs tasks that compute a plan of Spark's.
     *
     * @param afterFailure gets the values so far after a failure that is not the query's own, and may throw another
     */
    public static <V> List<V> collectComputed(String name, RDD<V> tasks, BiConsumer<List<V>, Exception> afterFailure) {
        return run(name, tasks, new Rules<>(SQLConf.get(), true, FOREVER, afterFailure))
                .values();
    }

    private static <V> TaskResults<V> run(String name, RDD<V> tasks, Rules<V> rules) {
        String mark = PROPERTY_PREFIX + UUID.randomUUID();
        return Scheduler.of(tasks.context())
                .start(new PlainStage<>(name, mark, tasks, rules))
                .await();
    }

    @Override
    void submitDue() {
        if (runningJobs().isEmpty()) {
            var unused = submitUnfinished();
            advancedNanos = System.nanoTime();
        }
    }

    @Override
    Next look() {
        hangs.repeat(HangWatch.Results.SCAN, LiveWorkers.find(spark));
        if (finishedTasks() > lastFinished) {
            lastFinished = finishedTasks();
            advancedNanos = System.nanoTime();
        } else if (Duration.ofNanos(System.nanoTime() - advancedNanos).compareTo(rules.patience) > 0) {
            complete();
        }
        return Next.GO_ON;
    }

    @Override
    boolean recovers(Exception failure) {
        boolean recovers = super.recovers(failure);
        if (recovers || JobFailures.of(failure).code() == ErrorCode.JOB_FAILED) {
            rules.afterFailure.accept(result().values(), failure);
        }
        return recovers;
    }
}
