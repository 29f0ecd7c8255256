package io.evenjoin.spark.execution.round;

import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.shuffle.Shuffle;
import java.util.List;
import java.util.Optional;
import org.apache.spark.rdd.RDD;

/** What the first round's mappers read, under one {@code JoinPlan}. They may drop, pad or join some rows themselves. */
public interface RoutedInput extends AutoCloseable {
    /** The rows to route. Each wave computes them again. */
    InputScan scan();

    List<TaskCost> costs();

    /** The estimated profile of those rows. */
    Profile profile();

    /** The scan of the rows that are not routed, if later units are to pad them. */
    default Optional<RDD<Rows>> leftOut() {
        return Optional.empty();
    }

    /** The shuffles that this scan reads. */
    default List<Shuffle> shuffles() {
        return List.of();
    }

    /** Counts what the mappers have done besides routing, once those of a wave have all run. Returns what is the round's to count. */
    default List<UnroutedRows> reconcile(RowAccounting accounting) {
        return List.of();
    }

    /** Emits what is left after the last round. */
    default void finish(RowAccounting accounting) {}

    /** Frees the executors' memory and disks, in the background. */
    @Override
    default void close() {}

    /** All the rows of both sides. */
    record Whole(InputScan scan, List<TaskCost> costs, Profile profile) implements RoutedInput {}
}
