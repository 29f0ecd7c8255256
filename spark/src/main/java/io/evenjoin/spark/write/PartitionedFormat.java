package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.ExecutorDisk;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.WriterPool;
import io.evenjoin.storage.partitioned.CachedFolderIndex;
import io.evenjoin.storage.partitioned.FolderBuffers;
import io.evenjoin.storage.partitioned.FolderIndex;
import io.evenjoin.storage.partitioned.FolderNames;
import io.evenjoin.storage.partitioned.FolderWriters;
import io.evenjoin.storage.partitioned.ParkedRows;
import io.evenjoin.storage.partitioned.PartitionedWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;

/**
 * Plain files in a folder for each value of the partition columns.
 *
 * @param layout of the other columns
 * @param columns where the partition columns are in the join's output
 */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
record PartitionedFormat(ResultLayout layout, HivePartitionIndex.Spec folders, List<ResultColumn> columns)
        implements ResultFormat {
    static PartitionedFormat of(ResultShape shape, Partitioning partitioning, UnaryOperator<ResultLayout> adopt) {
        return new PartitionedFormat(
                adopt.apply(shape.layout(field -> !partitioning.takes(field))),
                HivePartitionIndex.Spec.of(shape, partitioning),
                partitioning.fields().stream()
                        .map(field -> shape.columns().get(field.ordinal()))
                        .toList());
    }

    @Override
    public long writerMemoryBytes() {
        return WriterPool.memoryBytes(layout, FolderWriters.MAX_WRITERS) + layout.writerMemoryBytes() / 3;
    }

    @Override
    public OutputSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes) {
        return writer(sources.apply(FileKind.PLAIN), memoryBytes, ParkedRows.none());
    }

    Both<List<ColumnType>> columnTypes() {
        return folders.sides().map(ValueEncoding::columnTypes);
    }

    OutputSink<ArrayList<DataFile>> writer(FileSource files, long memoryBytes, ParkedRows parked) {
        long bufferBytes = Math.min(memoryBytes, layout.writerMemoryBytes());
        long poolBytes = memoryBytes - FolderBuffers.replayBytes(bufferBytes);
        FolderIndex index = new CachedFolderIndex(new HivePartitionIndex(folders), columns);
        FolderWriters writers = writers(index, files, poolBytes, FolderWriters.MAX_WRITERS);
        FolderBuffers buffers = new FolderBuffers(
                columnTypes(),
                Both.of(layout::storedColumns),
                bufferBytes,
                () -> poolBytes
                        - (writers.openWriters() == 0
                                ? 0
                                : WriterPool.memoryBytes(layout, Math.max(2, writers.openWriters()))),
                new ExecutorDisk());
        return new PartitionedWriter(index, columns, writers, buffers, () -> TaskKill.throwIfKilled(TaskContext.get()))
                .parkingIn(parked);
    }

    FolderWriters writers(FolderNames names, FileSource files, long memoryBytes, int maxWriters) {
        int openFiles = files.isLocal() ? FolderWriters.MAX_WRITERS : FolderWriters.MAX_REMOTE_FILES;
        return new FolderWriters(
                names, new WriterPool(layout, memoryBytes, maxWriters), files, openFiles, new ExecutorDisk());
    }

    /** As in Spark, an empty partitioned result has no file. */
    @Override
    public List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources) {
        return written;
    }
}
