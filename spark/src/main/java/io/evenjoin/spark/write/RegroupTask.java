package io.evenjoin.spark.write;

import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.WriterPool;
import io.evenjoin.storage.partitioned.FolderNames;
import io.evenjoin.storage.partitioned.FolderWriters;
import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import io.evenjoin.storage.partitioned.PieceReader;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.TaskContext;

/** A task of the stage "regroup". It writes each list of pieces into their folder, one folder at a time. */
record RegroupTask(StagingFolder staging, PartitionedFormat format)
        implements MappedRdd.Body<List<Piece>, List<DataFile>> {
    /** A piece's bytes, a record's copy of them, and its rows as columns. */
    private static final int COPIES = 3;

    /** Small files are written a few at a time. Large ones gain more from a single writer's larger buffers. */
    private static final int SMALL_FILES_AT_ONCE = FolderWriters.MAX_REMOTE_FILES;

    private record Names(List<List<Piece>> files) implements FolderNames {
        @Override
        public String path(int file) {
            return files.get(file).get(0).folder();
        }

        @Override
        public List<String> values(int file) {
            return files.get(file).get(0).values();
        }
    }

    @Override
    public Iterator<List<DataFile>> run(Iterator<List<Piece>> ofFiles, TaskContext context) {
        List<List<Piece>> pieces = new ArrayList<>();
        ofFiles.forEachRemaining(pieces::add);
        FileSource files = new StagingSinks(staging, format)
                .files(
                        FileKind.PLAIN,
                        String.format(Locale.ROOT, "%05d-%d", context.partitionId(), context.taskAttemptId()));
        int atOnce = pieces.size() > 2 * SMALL_FILES_AT_ONCE ? SMALL_FILES_AT_ONCE : 1;
        long memoryBytes = StagingSinks.reserve(WriterPool.memoryBytes(format.layout(), atOnce), Long.MAX_VALUE);
        TaskMemory memory = TaskMemory.reserve(context, PieceReader.READ_AHEAD_BYTES);
        PieceReader reader = new PieceReader(
                Failable.get(staging::store),
                staging.folder(),
                pieces.stream().flatMap(List::stream).toList());
        Runnable stopIfKilled = () -> TaskKill.throwIfKilled(context);
        FolderWriters writers = format.writers(new Names(pieces), files, memoryBytes, atOnce);
        // Closing a file on a lost data node would block the core.
        try (Closeable unused = () -> close(writers)) {
            return List.of(writers.writeInTurn(
                            IntStream.range(0, pieces.size()).boxed().toList(),
                            (writer, file) -> pieces.get(file).forEach(piece -> {
                                stopIfKilled.run();
                                memory.growTo(PieceReader.READ_AHEAD_BYTES + COPIES * piece.weight());
                                Failable.run(
                                        () -> piece.replay(reader.read(piece), format.columnTypes(), writer::accept));
                            }),
                            stopIfKilled))
                    .iterator();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void close(FolderWriters writers) {
        if (staging.isLocal()) {
            writers.close();
        } else {
            DaemonThreads.closeInBackground(writers);
        }
    }
}
