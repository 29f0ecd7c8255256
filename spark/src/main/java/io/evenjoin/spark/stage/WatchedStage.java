package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.shim.Determinism;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.RunningQuery;
import io.evenjoin.spark.shim.RunningStage;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.ShuffleDependency;

/**
 * What may be done twice in a stage, although Spark would do it once.
 *
 * @param query empty outside any SQL execution
 */
record WatchedStage(RunningStage stage, Optional<RunningQuery> query) {
    /** Whether it belongs to a write or command of evenjoin's, or to a query whose join may be or become evenjoin's. */
    boolean isWatched(boolean takesJoins) {
        return isMonitored()
                || hasOwnLoop()
                || (takesJoins
                        && query.filter(plan -> plan.hasJoin() && !plan.isStreaming())
                                .isPresent());
    }

    /** Whether it is of a {@link Stage} of ours, which asks for its copies. */
    boolean hasOwnLoop() {
        return stage.properties().stringPropertyNames().stream()
                .anyMatch(name -> name.startsWith(LiveWorkers.JOB_PROPERTY_PREFIX)
                        || name.startsWith(PlainStage.PROPERTY_PREFIX));
    }

    /** Whether only one attempt's result counts. Any other last stage may send its rows elsewhere, as to a database. */
    boolean toleratesCopies() {
        return stage.writesShuffle()
                || hasOwnLoop()
                || stage.collectsRows()
                || (isStaged() && query.filter(RunningQuery::onlyGivesRows).isPresent());
    }

    /** See {@link RunningQuery#isPure}. */
    boolean isPure() {
        return query.filter(plan -> plan.isPure() && (isStaged() || hasOwnLoop() || !plan.isOpaque()))
                .isPresent();
    }

    /**
     * The shuffles below it whose loss cannot fail the query. They come out the same again, or else the write can start
     * over.
     */
    IntStream repeatableShuffles() {
        if (!isPure() || query.orElseThrow().mayReadCache() || MapStage.isShuffleRemote()) {
            return IntStream.empty();
        }
        return stage.shufflesBelow().stream()
                .filter(shuffle ->
                        isStaged() ? !Determinism.mayDiffer(shuffle.rdd()) : Determinism.keepsOrder(shuffle.rdd()))
                .mapToInt(ShuffleDependency::shuffleId);
    }

    private boolean isMonitored() {
        return stage.properties().getProperty(JobMonitor.JOB_PROPERTY) != null;
    }

    private boolean isStaged() {
        return stage.properties().getProperty(JobMonitor.STAGED_PROPERTY) != null;
    }
}
