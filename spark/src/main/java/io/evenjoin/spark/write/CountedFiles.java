package io.evenjoin.spark.write;

import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import org.apache.spark.TaskContext;
import org.apache.spark.executor.OutputMetrics;

/**
 * Files whose rows and bytes are added to a task's output metrics as they are written. A killed task stops there too,
 * since one tile can fill any number of row groups.
 */
record CountedFiles(FileSource files, TaskContext task) implements FileSource {
    @Override
    public NewFile create() throws IOException {
        return files.create();
    }

    @Override
    public void written(long rows, long bytes) {
        task.killTaskIfInterrupted();
        OutputMetrics metrics = task.taskMetrics().outputMetrics();
        metrics.setRecordsWritten(metrics.recordsWritten() + rows);
        metrics.setBytesWritten(metrics.bytesWritten() + bytes);
    }
}
