package io.evenjoin.spark.watch;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.lookout.Reachability;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkContext;

/** Rings when the executors in reach have fallen short of the quorum for a patience. */
record TooFewWorkers(SparkContext spark, Quorum quorum) implements Alarm {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration LONGEST_START = Duration.ofSeconds(15);

    @Override
    public Optional<EvenJoinException> check() {
        return Quorum.isElastic(spark) ? Optional.empty() : quorum.check(workers());
    }

    /** Waits until there are enough workers, and those that have registered can take tasks. */
    void awaitEnough() {
        while (!Quorum.isElastic(spark) && !quorum.isMetBy(workers())) {
            JobThread.pause(POLL);
        }
        Outage starting = new Outage(LONGEST_START);
        while (someAreStarting() && !starting.hasOutlastedPatience()) {
            JobThread.pause(POLL);
        }
    }

    private int workers() {
        return spark.isLocal() ? 1 : Reachability.usable(spark).size();
    }

    /** Every started executor has a block manager, and so has the driver. */
    private boolean someAreStarting() {
        return !spark.isLocal() && spark.getExecutorMemoryStatus().size() <= workers();
    }
}
