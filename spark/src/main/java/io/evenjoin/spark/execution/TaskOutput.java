package io.evenjoin.spark.execution;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.task.TilePlan;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/** Where the pieces of a stage's tiles go. */
interface TaskOutput<R> {
    /** An RDD whose one value for each task tells how it went. */
    MappedRdd<?, Attempt<R>> attempts(RDD<TilePlan> tasks, TaskWork work);

    record Attempt<R>(Finished finished, R receipt, long fetchedBytes) implements Serializable {
        static <R> Attempt<R> ended(List<TileOutcome> outcomes, R receipt, TaskContext context) {
            return new Attempt<>(
                    new Finished(ExecutorState.self().name(), outcomes),
                    receipt,
                    context.taskMetrics().shuffleReadMetrics().totalBytesRead());
        }
    }
}
