package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.ExecutorState;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkContext;

/** Fails a job whose active executors have fallen short of its quorum for the timeout. */
record QuorumCheck(SparkContext spark, Optional<Quorum> quorum) implements HealthCheck {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

    @Override
    public Optional<EvenJoinException> check() {
        return quorum.flatMap(Quorum::finalError)
                .or(() -> enforced().flatMap(needed -> needed.check(spark, this::workers)));
    }

    /**
     * Waits until there are enough workers, and those that have registered can take tasks. To be called on the job's
     * thread.
     */
    void awaitEnough() {
        while (enforced()
                .filter(needed -> !needed.isMetBy(spark, this::workers))
                .isPresent()) {
            JobThread.pause(POLL);
        }
        OutageTimer starting = new OutageTimer(START_TIMEOUT);
        while (someAreStarting() && !starting.hasTimedOut()) {
            JobThread.pause(POLL);
        }
        quorum.ifPresent(needed -> needed.passToStages(spark));
    }

    /** How many workers the job has had and no longer has. */
    int missing() {
        return quorum.map(needed -> needed.missing(workers())).orElse(0);
    }

    private Optional<Quorum> enforced() {
        return quorum.filter(any -> !ExecutorState.isDynamic(spark));
    }

    private int workers() {
        return spark.isLocal() ? 1 : ExecutorState.activeIds(spark).size();
    }

    /** Whether an executor has registered but has no block manager yet. The count includes the driver's. */
    private boolean someAreStarting() {
        boolean awaitsFirst = workers() == 0 && !ExecutorState.isDynamic(spark);
        return !spark.isLocal()
                && (awaitsFirst || spark.getExecutorMemoryStatus().size() <= workers());
    }
}
