package io.evenjoin.spark.execution.side;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.Split;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/** A partition of a scan of files. It depends on no shuffle, so a task of any other stage can compute it. */
public record ScanSplit(Partition partition, Volume size, List<String> locations) implements Split {
    public Iterator<Batch> scan(RDD<Rows> rows, TaskContext context) {
        return rows.iterator(partition, context).next().batches();
    }
}
