package io.evenjoin.spark.write;

import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.apache.spark.TaskContext;

/** A task of the stage "regroup". It writes each list of pieces into their folder, one folder at a time. */
record RegroupTask(StagingFolder staging, PartitionedFormat format)
        implements MappedRdd.Body<List<Piece>, List<DataFile>> {
    /** A piece's bytes, a record's copy of them, and its rows as columns. */
    private static final int COPIES = 3;

    @Override
    public Iterator<List<DataFile>> run(Iterator<List<Piece>> ofFiles, TaskContext context) {
        StagingSinks sinks = new StagingSinks(staging, format);
        FileSource files = sinks.files(
                FileKind.PLAIN, String.format(Locale.ROOT, "%05d-%d", context.partitionId(), context.taskAttemptId()));
        long memoryBytes = StagingSinks.reserve(format.layout().writerMemoryBytes(), Long.MAX_VALUE);
        List<DataFile> written = new ArrayList<>();
        try {
            Store store = staging.store();
            while (ofFiles.hasNext()) {
                List<Piece> pieces = ofFiles.next();
                Piece first = pieces.get(0);
                try (OutputSink<ArrayList<DataFile>> writer =
                        sinks.closing(new ResultWriter(format.layout(), files.in(first.folder()), memoryBytes))) {
                    for (Piece piece : pieces) {
                        replay(piece, store, writer, context);
                    }
                    writer.finish()
                            .forEach(file -> written.add(file.in(first.folder()).withPartition(first.values())));
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return List.of(written).iterator();
    }

    private void replay(Piece piece, Store store, OutputSink<?> writer, TaskContext context) throws IOException {
        TaskKill.throwIfKilled(context);
        TaskMemory memory = TaskMemory.reserve(context, COPIES * piece.weight());
        piece.replay(
                store.read(staging.folder() + "/" + piece.file(), piece.offset(), piece.length()),
                format.columnTypes(),
                writer::accept);
        memory.close();
    }
}
