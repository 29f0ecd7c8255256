package io.evenjoin.spark.execution.side;

import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;

/**
 * Tasks that find something out about an input, and what takes their results on the driver. Several measurements can
 * share a stage, so that none waits for another's last task.
 *
 * @param tasks has one element in each partition
 */
public record Measurement<T>(RDD<T> tasks, List<TaskCost> costs, Consumer<List<T>> reader) {
    /** The name of a stage that only finds the sizes of the inputs' rows. */
    public static final String STAGE = "measure";

    /** Runs them all as one stage, unless there are none. */
    public static void run(StageRunner runner, String stage, List<Measurement<?>> measurements) {
        together(measurements).ifPresent(all -> all.run(runner, stage));
    }

    /** Returns one measurement with the tasks of all these, unless there are none. */
    @SuppressWarnings("unchecked") // Each gets back only the results of its own tasks.
    public static Optional<Measurement<?>> together(List<Measurement<?>> measurements) {
        if (measurements.isEmpty()) {
            return Optional.empty();
        }
        List<Measurement<Object>> all =
                measurements.stream().map(each -> (Measurement<Object>) each).toList();
        return Optional.of(new Measurement<Object>(
                new UnionRDD<>(
                        all.get(0).tasks.context(),
                        Expressions.seq(all.stream().map(Measurement::tasks).toList()),
                        MappedRdd.anyTag()),
                all.stream().flatMap(each -> each.costs.stream()).toList(),
                results -> {
                    int first = 0;
                    for (Measurement<Object> each : all) {
                        each.reader.accept(results.subList(first, first + each.costs.size()));
                        first += each.costs.size();
                    }
                }));
    }

    private void run(StageRunner runner, String stage) {
        reader.accept(runner.collect(stage, tasks, costs));
    }
}
