package io.evenjoin.spark.watch;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.lookout.Reachability;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkContext;

/** A job needs a majority of the most workers that it has had, unless the user has named a number. */
final class Quorum implements Alarm {
    private final SparkContext spark;
    private final long minWorkers;
    private final Outage outage;
    private int mostWorkers;

    /** @param minWorkers 0 for a majority */
    Quorum(SparkContext spark, long minWorkers, Duration patience) {
        this.spark = spark;
        this.minWorkers = minWorkers;
        this.outage = new Outage(spark.isLocal() ? Duration.ZERO : patience);
    }

    synchronized boolean isMet() {
        int workers = workers();
        // Spark releases idle executors of its own accord under dynamic allocation, and starts none until it has tasks.
        if (minWorkers == 0 && spark.executorAllocationManager().isDefined()) {
            return true;
        }
        mostWorkers = Math.max(mostWorkers, workers);
        return workers >= needed();
    }

    @Override
    public synchronized Optional<EvenJoinException> check() {
        if (isMet()) {
            outage.end();
            return Optional.empty();
        }
        return outage.hasOutlastedPatience() ? Optional.of(tooFew()) : Optional.empty();
    }

    private int workers() {
        return spark.isLocal() ? 1 : Reachability.usable(spark).size();
    }

    private long needed() {
        return minWorkers > 0 ? minWorkers : mostWorkers / 2 + 1;
    }

    private EvenJoinException tooFew() {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The job needs %d workers, but has had fewer for %s: now %d, and %d at most."
                        .formatted(needed(), outage, workers(), mostWorkers),
                "Bring workers back, or lower --min-workers, and run the same command again.");
    }
}
