package io.evenjoin.spark.execution.task;

import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.shim.ShuffleRange;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.ClaimingTask;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * Gives the output of each task attempt to a sink of its own.
 *
 * <p>When a worker is lost, every running task misses some of its shuffle blocks. A task that has finished some units
 * then ends successfully with those, and the driver plans the rest anew. So the loss costs the other workers none of
 * their work. In a join of fixed order the task fails instead, since its units must not move to another.
 */
public record SinkOutput<R>(SinkFactory<R> sinks) implements TaskOutput<R>, Serializable {
    @Override
    public MappedRdd<WorkUnit, Attempt<R>> attempts(RDD<WorkUnit> tasks, TaskWork work) {
        return new MappedRdd<>(
                tasks,
                (units, context) -> List.of(attempt(work, outcomes -> work.join(units, outcomes, context), context))
                        .iterator());
    }

    @Override
    public ClaimingTask<Attempt<R>> claiming(TaskWork work) {
        return (units, context) -> {
            try (UnitInputs inputs = work.inputs(units, context)) {
                Attempt<R> ended = attempt(work, outcomes -> work.joinInputs(inputs, outcomes, context), context);
                return new ClaimingTask.Result<>(
                        units.first(ended.finished().outcomes().size()), ended);
            }
        };
    }

    @Override
    public boolean mayRepack() {
        return true;
    }

    public static String attemptName(TaskContext context) {
        return "%05d-%d".formatted(context.partitionId(), context.taskAttemptId());
    }

    private Attempt<R> attempt(
            TaskWork work, Function<Consumer<TileOutcome>, OutputBatches> join, TaskContext context) {
        List<TileOutcome> outcomes = new ArrayList<>();
        OutputBatches outputs = join.apply(outcomes::add);
        try (OutputSink<R> sink = sinks.open(attemptName(context), work.sinkMemoryBytes())) {
            int begun = 0;
            try {
                for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                    TaskKill.throwIfKilled(context);
                    begun = outcomes.size() + 1;
                    long startNanos = System.nanoTime();
                    sink.accept(output);
                    work.clock().wroteSince(startNanos);
                }
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                boolean betweenUnits = !outcomes.isEmpty() && begun <= outcomes.size();
                if (!betweenUnits || work.spec().tuning().fixedOrder() || !ShuffleRange.isFetchFailure(failure)) {
                    throw failure;
                }
            }
            long startNanos = System.nanoTime();
            R result = sink.finish();
            work.clock().wroteSince(startNanos);
            return Attempt.ended(outcomes, result, context);
        }
    }
}
