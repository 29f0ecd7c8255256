package io.evenjoin.spark.execution.task;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.stage.ClaimingTask;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/** Where the output of a stage's units goes. */
public interface TaskOutput<R> {
    /** An RDD that joins the units of each task, and has one {@link Attempt} in each partition. */
    MappedRdd<?, Attempt<R>> attempts(RDD<WorkUnit> tasks, TaskWork work);

    /**
     * Whether a task may be skipped, and its units given to other tasks. That is not so if Spark may compute its
     * partition again later, as for a cached RDD.
     */
    default boolean mayRepack() {
        return false;
    }

    /** What a task does that claims its units, which it can only if they {@link #mayRepack may be repacked}. */
    default ClaimingTask<Attempt<R>> claiming(TaskWork work) {
        throw new UnsupportedOperationException("This output needs a fixed list of units for each task");
    }

    /** What a successful task attempt reports to the driver. */
    record Attempt<R>(Finished finished, R result, long fetchedBytes) implements Serializable {
        public Attempt<R> map(UnaryOperator<TileOutcome> change) {
            return new Attempt<>(
                    new Finished(
                            finished.worker(),
                            finished.outcomes().stream().map(change).toList()),
                    result,
                    fetchedBytes);
        }

        static <R> Attempt<R> ended(List<TileOutcome> outcomes, R result, TaskContext context) {
            return new Attempt<>(
                    new Finished(ExecutorState.self().name(), outcomes),
                    result,
                    context.taskMetrics().shuffleReadMetrics().totalBytesRead());
        }
    }
}
