package io.evenjoin.spark.execution.round;

import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.rdd.RDD;

/** A scan that routes only some of its rows. */
public interface RoutedInput {
    InputScan kept();

    List<TaskCost> costs();

    RDD<Rows> rejected();

    List<UnroutedRows> unrouted();

    List<? extends Dependency<?>> shuffles();

    void remove(StageRunner runner);
}
