package io.evenjoin.spark.write;

import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.packed.PackedLayout;
import io.evenjoin.storage.packed.PackedWriter;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;

/**
 * How a join's output batches become files: plain, packed or partitioned.
 */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
public interface ResultFormat extends Serializable {
    /** Chooses the format. {@code adopt} lets the output adjust a plain result's layout. */
    static ResultFormat of(ResultShape shape, WriteRequest request, UnaryOperator<ResultLayout> adopt) {
        if (request.partitioning().exists()) {
            return PartitionedFormat.of(shape, request.partitioning(), adopt);
        }
        return shape.isPacked()
                ? new Packed(ParquetLayouts.packed(shape.schema(), shape.columns(), shape.firstLeaves()))
                : new Plain(adopt.apply(shape.layout(field -> true)));
    }

    long writerMemoryBytes();

    /** Opens the writer of one task attempt. */
    OutputSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes);

    /** The tasks' files, and any more that readers need. */
    List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources);

    record Plain(ResultLayout layout) implements ResultFormat {

        @Override
        public long writerMemoryBytes() {
            return layout.writerMemoryBytes();
        }

        @Override
        public OutputSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes) {
            TaskMemory more = TaskMemory.reserve(TaskContext.get(), 0);
            return new ResultWriter(layout, sources.apply(FileKind.PLAIN), memoryBytes, bytes -> {
                more.growTo(bytes);
                return more.getUsed() >= bytes;
            });
        }

        /** An empty result gets one file without rows, from which readers take its schema. */
        @Override
        public List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources) {
            return written.isEmpty()
                    ? List.of(ResultWriter.writeEmpty(layout, sources.apply(FileKind.PLAIN)))
                    : written;
        }
    }

    record Packed(PackedLayout layout) implements ResultFormat {
        @Override
        public long writerMemoryBytes() {
            return layout.writerMemoryBytes();
        }

        @Override
        public OutputSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes) {
            return new PackedWriter(layout, sources, TaskContext.get().taskAttemptId(), memoryBytes);
        }

        @Override
        public List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources) {
            return layout.complete(written, sources);
        }
    }
}
