package io.evenjoin.spark.write;

import io.evenjoin.core.result.PieceSink;
import io.evenjoin.spark.PlannedJoin;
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
import org.apache.spark.TaskContext;

/** How a result's pieces become files. */
@SuppressWarnings("NonApiType") // A receipt must be serialisable.
sealed interface ResultFormat extends Serializable {
    static ResultFormat of(PlannedJoin join) {
        return join.isPacked()
                ? new Packed(ParquetLayouts.packed(join.schema(), join.columns()))
                : new Plain(ParquetLayouts.of(join.schema(), join.columns()));
    }

    long writerMemoryBytes();

    /** For one attempt of a task. */
    PieceSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes);

    /** The tasks' files, and any more that readers need. */
    List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources);

    record Plain(ResultLayout layout) implements ResultFormat {
        @Override
        public long writerMemoryBytes() {
            return layout.writerMemoryBytes();
        }

        @Override
        public PieceSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes) {
            return new ResultWriter(layout, sources.apply(FileKind.PLAIN), memoryBytes);
        }

        /** Readers take the columns of an empty result from one file without rows. */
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
        public PieceSink<ArrayList<DataFile>> writer(Function<FileKind, FileSource> sources, long memoryBytes) {
            return new PackedWriter(layout, sources, TaskContext.get().taskAttemptId(), memoryBytes);
        }

        @Override
        public List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources) {
            return layout.complete(written, sources);
        }
    }
}
