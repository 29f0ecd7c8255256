package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkContext;

/** Rings when the executors in reach have fallen short of the quorum for a patience. */
record QuorumCheck(SparkContext spark, Optional<Quorum> quorum) implements HealthCheck {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration LONGEST_START = Duration.ofSeconds(15);

    @Override
    public Optional<EvenJoinException> check() {
        return enforced().flatMap(needed -> needed.check(workers()));
    }

    /** Waits until there are enough workers, and those that have registered can take tasks. */
    void awaitEnough() {
        while (enforced().filter(needed -> !needed.isMetBy(workers())).isPresent()) {
            JobThread.pause(POLL);
        }
        OutageTimer starting = new OutageTimer(LONGEST_START);
        while (someAreStarting() && !starting.hasOutlastedPatience()) {
            JobThread.pause(POLL);
        }
    }

    /** How many workers the job has had and no longer has. */
    int missing() {
        return quorum.map(needed -> needed.missing(workers())).orElse(0);
    }

    private Optional<Quorum> enforced() {
        return quorum.filter(any -> !Quorum.isElastic(spark));
    }

    private int workers() {
        return spark.isLocal() ? 1 : ActiveExecutors.ids(spark).size();
    }

    /** Every started executor has a block manager, and so has the driver. */
    private boolean someAreStarting() {
        boolean awaitsFirst = workers() == 0 && !Quorum.isElastic(spark);
        return !spark.isLocal()
                && (awaitsFirst || spark.getExecutorMemoryStatus().size() <= workers());
    }
}
