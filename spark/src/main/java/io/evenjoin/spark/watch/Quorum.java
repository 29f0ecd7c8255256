package io.evenjoin.spark.watch;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.IntSupplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * A job needs a majority of the most workers that it has had, unless the user has named a number. A command keeps one
 * quorum from its start to its end, so that no phase forgets how many workers there were, or how long they are gone:
 *
 * <pre>
 *   the command    |-- finds the cluster --|-- waits its turn --|-- attempt --|-- attempt --
 *   who counts        the master's list of workers                the executors in reach
 *   the clock                                  X majority gone ---------------------| patience is out
 * </pre>
 */
public final class Quorum {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Map<SparkContext, Quorum> OF_COMMANDS = Collections.synchronizedMap(new WeakHashMap<>());

    private final long minWorkers;
    private final Outage outage;
    private int mostWorkers;

    /** @param minWorkers 0 for a majority */
    public Quorum(long minWorkers, Duration patience) {
        this.minWorkers = minWorkers;
        this.outage = new Outage(patience);
    }

    /** That of the command which started this application, or else a new one, for one job. */
    static Quorum governing(SparkSession session) {
        SparkContext spark = session.sparkContext();
        SQLConf conf = session.sessionState().conf();
        return OF_COMMANDS.getOrDefault(spark, new Quorum(Setting.MIN_WORKERS.number(conf), patience(spark, conf)));
    }

    /** To {@link #await} before placing tasks. It outlasts a watchdog's, or too few workers could still get to commit. */
    public static Quorum forPlacing(SparkContext spark, SQLConf conf) {
        Duration patience = patience(spark, conf);
        return new Quorum(Setting.MIN_WORKERS.number(conf), patience.plus(patience.dividedBy(2)));
    }

    /** Under dynamic allocation, Spark starts no executor until it has tasks, and releases idle ones. */
    public static boolean isElastic(SparkContext spark) {
        return spark.executorAllocationManager().isDefined();
    }

    /** From now on, every job of the application goes by this quorum. */
    public void govern(SparkContext spark) {
        OF_COMMANDS.put(spark, this);
    }

    /** Counts workers that are not there now. */
    public synchronized void expect(int workers) {
        mostWorkers = Math.max(mostWorkers, workers);
    }

    /** Returns once the workers are enough, or have been too few for long. */
    public void await(IntSupplier workers) {
        for (int now = workers.getAsInt(); check(now).isEmpty() && !isMetBy(now); now = workers.getAsInt()) {
            JobThread.pause(POLL);
        }
    }

    /** To be called every few seconds or more often. Gives the error once the workers have been too few for long. */
    public synchronized Optional<EvenJoinException> check(int workers) {
        if (isMetBy(workers)) {
            outage.end();
            return Optional.empty();
        }
        return outage.hasOutlastedPatience() ? Optional.of(tooFew(workers)) : Optional.empty();
    }

    public synchronized boolean isMetBy(int workers) {
        expect(workers);
        return workers >= needed();
    }

    private static Duration patience(SparkContext spark, SQLConf conf) {
        return Duration.ofSeconds(spark.isLocal() ? 0 : Setting.PATIENCE_SECONDS.number(conf));
    }

    private long needed() {
        return minWorkers > 0 ? minWorkers : mostWorkers / 2 + 1;
    }

    private EvenJoinException tooFew(int workers) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The job needs %d workers, but has had fewer for %s: now %d of %d."
                        .formatted(needed(), outage, workers, mostWorkers),
                "Bring workers back, or lower --min-workers, and run the same command again.");
    }
}
