package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/**
 * How many workers a job needs: a majority of the most that it has had, less those that left with notice, unless the user
 * has named a number. A command keeps one quorum from its start to its end, and gives it to the {@link JobMonitor} of each of its jobs. So no phase
 * forgets how many workers there were, or how long they have been gone.
 *
 * <pre>
 *   the command    |-- finds the cluster --|-- waits for resources --|-- attempt --|-- attempt --
 *   what is counted   the master's list of workers                     the active executors
 *   the clock                                  X majority gone --------------------------| timeout
 * </pre>
 */
public final class Quorum {
    public static final String MAJORITY = "majority";

    private static final String NONE = "none";
    private static final Duration POLL = Duration.ofMillis(200);
    /**
     * The local property that carries a monitor's {@link #minWorkers}, {@link #mostWorkers} and {@link #departures} to
     * the stages of its job.
     */
    private static final String PROPERTY = "evenjoin.quorum";

    private final long minWorkers;
    private final OutageTimer outage;
    private int mostWorkers;
    private volatile Optional<EvenJoinException> finalError = Optional.empty();

    /** The application's {@link Departures} at the last look. Those before the first look are not this job's. */
    private int departures = Integer.MAX_VALUE;

    /** @param minWorkers 0 for a majority */
    public Quorum(long minWorkers, Duration timeout) {
        this.minWorkers = minWorkers;
        this.outage = new OutageTimer(timeout);
    }

    /**
     * Within a monitored job, a copy of its monitor's quorum. Otherwise the quorum that the settings ask for: by
     * default none, because workers come and go in a user's own application.
     */
    public static Optional<Quorum> of(SparkContext spark, SQLConf conf) {
        String monitored = spark.getLocalProperty(PROPERTY);
        if (monitored != null) {
            String[] counts = monitored.split(" ", -1);
            Quorum copy = new Quorum(Long.parseLong(counts[0]), timeout(spark, conf));
            copy.expect(Integer.parseInt(counts[1]));
            copy.noteDepartures(Integer.parseInt(counts[2]));
            return Optional.of(copy);
        }
        String rule = Setting.MIN_WORKERS.text(conf);
        return rule.equalsIgnoreCase(NONE)
                ? Optional.empty()
                : Optional.of(new Quorum(minWorkers(rule), timeout(spark, conf)));
    }

    /** The most workers that this thread's monitored job has had, or 0 outside of one. */
    public static int mostWorkers(SparkContext spark) {
        String monitored = spark.getLocalProperty(PROPERTY);
        return monitored == null ? 0 : Integer.parseInt(monitored.split(" ", -1)[1]);
    }

    /** The value of {@link Setting#MIN_WORKERS} as a number, where 0 stands for a majority. */
    public static long minWorkers(String rule) {
        if (rule.equalsIgnoreCase(NONE)) {
            return 1;
        }
        return rule.equalsIgnoreCase(MAJORITY) ? 0 : Setting.MIN_WORKERS.parse(rule);
    }

    /**
     * Tells the stages that this thread will run how many workers they need, so that they give a minority no tasks.
     * Spark's planner lies between a job and its stages, and passes nothing on but local properties.
     */
    synchronized void passToStages(SparkContext spark) {
        spark.setLocalProperty(PROPERTY, minWorkers + " " + mostWorkers + " " + departures);
    }

    /** Fails all of the command's jobs from now on, since they need something that has been away for the whole timeout. */
    public void giveUp(EvenJoinException error) {
        finalError = Optional.of(error);
    }

    /** Each job gets an error of its own, to which it may add. */
    Optional<EvenJoinException> finalError() {
        return finalError.map(error -> new EvenJoinException(error.code(), error.problem(), error.remedy()));
    }

    /** Counts workers towards the most that the job has had, although they may be gone. */
    public synchronized void expect(int workers) {
        mostWorkers = Math.max(mostWorkers, workers);
    }

    /** Takes note of how many executors have left the application with notice so far. They are no loss. */
    synchronized void noteDepartures(int soFar) {
        mostWorkers = Math.max(0, mostWorkers - Math.max(0, soFar - departures));
        departures = soFar;
    }

    /** Returns once the executors are enough, or have been too few for the timeout. */
    public void await(SparkContext spark, IntSupplier executors) {
        while (check(spark, executors).isEmpty() && !isMetBy(spark, executors)) {
            JobThread.pause(POLL);
        }
    }

    /** Like {@link #check(int)}. The executors are counted after the departures, so that none is taken for both. */
    public synchronized Optional<EvenJoinException> check(SparkContext spark, IntSupplier executors) {
        noteDepartures(Departures.withNotice(spark));
        return check(executors.getAsInt());
    }

    public synchronized boolean isMetBy(SparkContext spark, IntSupplier executors) {
        noteDepartures(Departures.withNotice(spark));
        return isMetBy(executors.getAsInt());
    }

    /**
     * Returns the error once the workers have been too few for the timeout. To be called at least every few seconds.
     */
    public synchronized Optional<EvenJoinException> check(int workers) {
        if (isMetBy(workers)) {
            outage.end();
            return Optional.empty();
        }
        return outage.hasTimedOut() ? Optional.of(tooFew(workers)) : Optional.empty();
    }

    public synchronized boolean isMetBy(int workers) {
        expect(workers);
        return workers >= needed();
    }

    /** How many of the most workers that the job has had are not among these. */
    synchronized int missing(int workers) {
        return Math.max(0, mostWorkers - workers);
    }

    private static Duration timeout(SparkContext spark, SQLConf conf) {
        return Duration.ofSeconds(spark.isLocal() ? 0 : Setting.TIMEOUT_SECONDS.number(conf));
    }

    private long needed() {
        return minWorkers > 0 ? minWorkers : mostWorkers / 2 + 1;
    }

    private EvenJoinException tooFew(int workers) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The job needs %d workers, but has had fewer for %s: now %d of %d."
                        .formatted(needed(), outage, workers, mostWorkers),
                "Bring workers back, or lower --min-workers (" + Setting.MIN_WORKERS.key() + "), and run it again.");
    }
}
