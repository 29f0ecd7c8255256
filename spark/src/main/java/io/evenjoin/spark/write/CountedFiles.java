package io.evenjoin.spark.write;

import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import org.apache.spark.TaskContext;

/**
 * Adds written rows and bytes to a task's output metrics. It also stops a killed task, since one
 * tile can fill any number of row groups.
 */
record CountedFiles(FileSource files, boolean isLocal, TaskContext task) implements FileSource {
    @Override
    public NewFile create() throws IOException {
        return files.create();
    }

    @Override
    public FileSource in(String folder) {
        return new CountedFiles(files.in(folder), isLocal, task);
    }

    @Override
    public void written(long rows, long bytes) {
        TaskKill.throwIfKilled(task);
        TaskCounters.addOutput(task, rows, bytes);
    }
}
