package io.evenjoin.spark.failure;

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
    public static final String MAJORITY = "majority";

    private static final String NONE = "none";
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Map<SparkContext, Quorum> OF_COMMANDS = Collections.synchronizedMap(new WeakHashMap<>());

    private final long minWorkers;
    private final OutageTimer outage;
    private int mostWorkers;

    /** @param minWorkers 0 for a majority */
    public Quorum(long minWorkers, Duration patience) {
        this.minWorkers = minWorkers;
        this.outage = new OutageTimer(patience);
    }

    /**
     * That of the command which started this application, or else the one that the settings ask for. In a user's own
     * application workers come and go, so by default there is none.
     */
    public static Optional<Quorum> of(SparkContext spark, SQLConf conf) {
        String rule = Setting.MIN_WORKERS.text(conf);
        return Optional.ofNullable(OF_COMMANDS.get(spark))
                .or(() -> rule.equalsIgnoreCase(NONE)
                        ? Optional.empty()
                        : Optional.of(new Quorum(minWorkers(rule), patience(spark, conf))));
    }

    /** The value of {@link Setting#MIN_WORKERS} as a number, where 0 stands for a majority. */
    public static long minWorkers(String rule) {
        if (rule.equalsIgnoreCase(NONE)) {
            return 1;
        }
        return rule.equalsIgnoreCase(MAJORITY) ? 0 : Setting.MIN_WORKERS.parse(rule);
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

    /** How many of the most workers that the job has had are not among these. */
    synchronized int missing(int workers) {
        return Math.max(0, mostWorkers - workers);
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
                "Bring workers back, or lower --min-workers (" + Setting.MIN_WORKERS.key() + "), and run it again.");
    }
}
