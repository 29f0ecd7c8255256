package io.evenjoin.spark.stage;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;

/** What an attempt does with the units that it claims. It is not run for an attempt that gets none. */
@FunctionalInterface
public interface ClaimingTask<T> extends Serializable {
    /** @param units the indexes of the units whose output is in the value */
    record Result<T>(List<Integer> units, T value) implements Serializable {}

    Result<T> run(ClaimedUnits units, TaskContext context);
}
