package io.evenjoin.spark.write;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.SinkFactory;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;

/** Gives each attempt of a task a writer into the job's staging folder. */
@SuppressWarnings("NonApiType") // A receipt must be serialisable.
record StagedSinks(StagingArea staging, ResultFormat format) implements SinkFactory<ArrayList<DataFile>> {
    @Override
    public OutputSink<ArrayList<DataFile>> open(String attemptName, long memoryBytes) {
        TaskContext task = TaskContext.get();
        long wanted = Math.min(memoryBytes, format.writerMemoryBytes());
        TaskMemory memory = TaskMemory.reserve(task, Math.max(ResultWriter.MIN_MEMORY_BYTES, wanted));

        OutputSink<ArrayList<DataFile>> writer = format.writer(
                kind -> new CountedFiles(staging.filesOf(kind, attemptName), task), Math.min(wanted, memory.getUsed()));
        return staging.isLocal() ? writer : new RemoteSink(writer);
    }

    List<DataFile> complete(List<DataFile> written) {
        return format.complete(written, kind -> staging.filesOf(kind, "empty"));
    }

    /** A task is killed because a machine has gone, and closing its file would hold its core while it waits for that. */
    private record RemoteSink(OutputSink<ArrayList<DataFile>> writer) implements OutputSink<ArrayList<DataFile>> {
        @Override
        public void accept(OutputBatch piece) {
            writer.accept(piece);
        }

        @Override
        public ArrayList<DataFile> finish() {
            return writer.finish();
        }

        @Override
        public void close() {
            DaemonThreads.closeInBackground(writer);
        }
    }
}
