package io.evenjoin.spark.execution.task;

import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.task.TaskOutput.Attempt;
import io.evenjoin.spark.projection.ProjectionPlan;
import io.evenjoin.spark.projection.ProjectionPlan.Projected;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.ClaimingTask;
import io.evenjoin.spark.stage.MappedRdd;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * Puts a projection in front of each task's sink, and gives it up to half of the sink's memory. The tasks are numbered
 * through all stages of the join, or {@code rand} and {@code monotonically_increasing_id} would repeat their values in
 * each stage.
 */
public final class ProjectedOutput<R> implements TaskOutput<Projected<R>> {
    private final ProjectionPlan projection;
    private final SinkFactory<R> sinks;
    private final boolean mayRepack;

    private int earlierTasks;

    public ProjectedOutput(ProjectionPlan projection, SinkFactory<R> sinks, boolean mayRepack) {
        this.mayRepack = mayRepack;
        this.projection = projection;
        this.sinks = sinks;
    }

    @Override
    public MappedRdd<?, Attempt<Projected<R>>> attempts(RDD<WorkUnit> tasks, TaskWork work) {
        int firstTask = earlierTasks;
        earlierTasks += tasks.getNumPartitions();
        return new SinkOutput<>(before(
                        sinks, projection, firstTask, work.spec().tuning().batchRows()))
                .attempts(tasks, work);
    }

    /** A projection that asks for its task's number needs a fixed order, and is never given claimed units. */
    @Override
    public ClaimingTask<Attempt<Projected<R>>> claiming(TaskWork work) {
        return new SinkOutput<>(
                        before(sinks, projection, 0, work.spec().tuning().batchRows()))
                .claiming(work);
    }

    @Override
    public boolean mayRepack() {
        return mayRepack;
    }

    /** Puts the projection in front of each sink, within the sink's memory. */
    public static <R> SinkFactory<Projected<R>> before(
            SinkFactory<R> sinks, ProjectionPlan projection, int firstTask, int batchRows) {
        return new SinkFactory<>() {
            @Override
            public OutputSink<Projected<R>> open(String attempt, long memoryBytes) {
                long granted = TaskMemory.reserve(
                                TaskContext.get(), Math.min(projection.memoryBytes(), memoryBytes / 2))
                        .getUsed();
                int task = firstTask + TaskContext.getPartitionId();
                return projection.before(sinks.open(attempt, memoryBytes - granted), task, batchRows, granted);
            }

            @Override
            public CopyPolicy copyPolicy() {
                return projection.before(sinks.copyPolicy());
            }
        };
    }
}
