package io.evenjoin.spark.write;

import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileOptions;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.internal.SQLConf;

/** Gives each attempt of a task a writer into the job's staging folder. */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
public record StagingSinks(StagingArea staging, ResultFormat format) implements SinkFactory<ArrayList<DataFile>> {
    static StagingSinks of(PendingCommit commit, ResultShape shape, WriteRequest request) {
        return new StagingSinks(
                // So many open files leave each the smallest blocks.
                RetryPolicy.needsSmallBlocks() ? commit.staging().among(Integer.MAX_VALUE) : commit.staging(),
                ResultFormat.of(
                        shape,
                        request,
                        layout -> commit.adaptLayout(layout.with(options(request.files(), commit.staging())))));
    }

    private static FileOptions options(FileOptions asked, StagingArea staging) {
        String smallest = Setting.SMALLEST_ENCODINGS.choice(SQLConf.get(), "auto", "always", "never");
        boolean savesBytes = smallest.equals("auto") ? !staging.isLocal() : smallest.equals("always");
        FileOptions options = savesBytes ? asked.savingBytes() : asked;
        return Boolean.parseBoolean(Setting.PAGE_INDEXES.choice(SQLConf.get(), "true", "false"))
                ? options.withPageIndexes()
                : options;
    }

    @Override
    public OutputSink<ArrayList<DataFile>> open(String attemptName, long memoryBytes) {
        OutputSink<ArrayList<DataFile>> writer =
                format.writer(kind -> files(kind, attemptName), reserve(format.writerMemoryBytes(), memoryBytes));
        return closing(writer);
    }

    @Override
    public CopyPolicy copyPolicy() {
        return format instanceof ResultFormat.Plain plain ? plain.layout().copyPolicy() : CopyPolicy.NEVER;
    }

    /** Returns the writer in a form that does not block its task when it is closed. */
    OutputSink<ArrayList<DataFile>> closing(OutputSink<ArrayList<DataFile>> writer) {
        return staging.isLocal() ? writer : new RemoteSink(writer);
    }

    public FileSource files(FileKind kind, String attemptName) {
        return new CountedFiles(staging.filesOf(kind, attemptName), staging.isLocal(), TaskContext.get());
    }

    /** The layout of a result that is neither packed nor partitioned. */
    public ResultLayout plainLayout() {
        return ((ResultFormat.Plain) format).layout();
    }

    /** Reserves the memory of a writer until the task ends, and returns how much it should use. */
    public static long reserve(long wantedBytes, long maxBytes) {
        long bytes = Math.min(maxBytes, wantedBytes);
        TaskMemory memory = TaskMemory.reserve(TaskContext.get(), Math.max(ResultWriter.MIN_MEMORY_BYTES, bytes));
        return Math.min(bytes, memory.getUsed());
    }

    List<DataFile> complete(List<DataFile> written) {
        return format.complete(written, kind -> staging.filesOf(kind, "empty"));
    }

    /**
     * Closes in the background. A task may be killed because a data node is lost, and closing its
     * file would block its core.
     */
    private record RemoteSink(OutputSink<ArrayList<DataFile>> writer) implements OutputSink<ArrayList<DataFile>> {
        @Override
        public void accept(OutputBatch batch) {
            writer.accept(batch);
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
