package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.result.OutputBatches;
import java.util.List;
import org.apache.spark.rdd.RDD;

/**
 * The tasks of a lazy join, which has routed its sides.
 *
 * @param outputs has one element in each partition: the output of a task, which is joined as it is read
 * @param loads what each task is expected to read and emit
 */
public record LazyTasks(RDD<OutputBatches> outputs, List<Volume> loads) {}
