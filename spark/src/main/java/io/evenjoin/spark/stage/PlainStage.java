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
    private final Duration patience;
    private final BiConsumer<List<V>, Exception> afterFailure;
    private int lastFinished;
    private long advancedNanos;

    /** What the tasks do, which decides how soon one that seems to hang is run again. */
    private enum Work {
        FILES,
        SPARKS_OPERATORS
    }

    private PlainStage(
            String name,
            String mark,
            Work work,
            RDD<V> tasks,
            SQLConf conf,
            Duration patience,
            BiConsumer<List<V>, Exception> afterFailure) {
        super(
                tasks.context(),
                name,
                mark,
                Tasks.collecting(tasks, values -> values),
                new RetryPolicy.ForStage(name, RetryPolicy.inputTimeout(tasks.context(), conf), System.nanoTime()));
        this.patience = patience;
        this.afterFailure = afterFailure;
        hangs = new HangWatch(spark, conf, PatienceSettings.hangWait(conf), mark, () -> work == Work.SPARKS_OPERATORS);
    }

    /** Runs tasks that read or write files. */
    public static <V> List<V> collect(String name, RDD<V> tasks, SQLConf conf) {
        return run(name, Work.FILES, tasks, conf, FOREVER, (values, failure) -> {})
                .values();
    }

    /**
     * Likewise, for work that the caller can do by itself. It gives the remaining tasks up once none has finished for the
     * timeout, and returns the values so far by partition.
     */
    public static <V> Map<Integer, V> collectUnlessStalled(String name, RDD<V> tasks, SQLConf conf) {
        return run(name, Work.FILES, tasks, conf, Setting.TIMEOUT_SECONDS.seconds(conf), (values, failure) -> {})
                .byPartition();
    }

    /**
     * Runs tasks that compute a plan of Spark's.
     *
     * @param afterFailure gets the values so far after a failure that is not the query's own, and may throw another
     */
    public static <V> List<V> collectComputed(String name, RDD<V> tasks, BiConsumer<List<V>, Exception> afterFailure) {
        return run(name, Work.SPARKS_OPERATORS, tasks, SQLConf.get(), FOREVER, afterFailure)
                .values();
    }

    private static <V> TaskResults<V> run(
            String name,
            Work work,
            RDD<V> tasks,
            SQLConf conf,
            Duration patience,
            BiConsumer<List<V>, Exception> afterFailure) {
        String mark = PROPERTY_PREFIX + UUID.randomUUID();
        return Scheduler.of(tasks.context())
                .start(new PlainStage<>(name, mark, work, tasks, conf, patience, afterFailure))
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
        } else if (Duration.ofNanos(System.nanoTime() - advancedNanos).compareTo(patience) > 0) {
            complete();
        }
        return Next.GO_ON;
    }

    @Override
    boolean recovers(Exception failure) {
        boolean recovers = super.recovers(failure);
        if (recovers || JobFailures.of(failure).code() == ErrorCode.JOB_FAILED) {
            afterFailure.accept(result().values(), failure);
        }
        return recovers;
    }
}
