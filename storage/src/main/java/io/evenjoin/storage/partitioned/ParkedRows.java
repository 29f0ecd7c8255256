package io.evenjoin.storage.partitioned;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.commons.lang3.function.Failable;

/**
 * The rows that a task attempt has too few of to make a file in their partition folder. It parks those of all such
 * folders in one file of the staging area, and a later task writes each folder's pieces from many attempts as one file.
 * A piece holds the records of {@link FolderBuffers}, so a product is still not expanded.
 *
 * <pre>
 *   attempt 1   [ day=1 | day=2 | day=3 ]
 *   attempt 2   [ day=1 | day=3 ]            --&gt;   day=1/one file, day=2/one file, day=3/one file
 *   attempt 3   [ day=2 | day=3 ]
 * </pre>
 *
 * The file is as durable as a result file, so the loss of a worker does not repeat its finished tasks. The commit is never
 * given its name, and so deletes it with the files of the attempts that lost.
 */
public final class ParkedRows implements AutoCloseable {
    private final FileSource files;
    private final long minFileWeight;
    private final int minFolders;
    private final List<Piece> pieces = new ArrayList<>();

    /** Null unless it is open. */
    private NewFile file;

    private long fileBytes;

    /**
     * One attempt's rows for one folder.
     *
     * @param values see {@link FolderIndex#values}
     * @param weight see {@link FolderBuffers#weight}
     */
    public record Piece(
            String folder, List<String> values, long weight, String file, long offset, int length, long checksum)
            implements Serializable {
        /** Gives the rows in the piece's bytes to the reader. Each batch is valid only during its call. */
        public void replay(byte[] stored, Both<List<ColumnType>> types, Consumer<OutputBatch> reader)
                throws IOException {
            CRC32C crc = new CRC32C();
            crc.update(stored);
            if (crc.getValue() != checksum) {
                throw new IOException("The staged file " + file + " has a wrong checksum at byte " + offset);
            }
            CopiedRows rows = new CopiedRows(types);
            for (ByteBuffer records = ByteBuffer.wrap(stored); records.hasRemaining(); ) {
                reader.accept(rows.deserialize(records));
            }
        }
    }

    /**
     * @param minFileWeight a folder's rows are parked if they weigh less than this
     * @param minFolders an attempt that has met fewer folders parks nothing
     */
    public ParkedRows(FileSource files, long minFileWeight, int minFolders) {
        this.minFolders = minFolders;
        this.files = files;
        this.minFileWeight = minFileWeight;
    }

    /** Parks nothing. */
    public static ParkedRows none() {
        return new ParkedRows(null, 0, 0);
    }

    /** The pieces, which can be read once the writer has finished. */
    public List<Piece> pieces() {
        return pieces;
    }

    boolean takes(long weight, int folders) {
        return weight < minFileWeight && folders >= minFolders;
    }

    /** Parks them in the order of their paths, which all attempts share. See {@link PieceReader}. */
    void addAll(FolderNames names, FolderBuffers buffers, List<Integer> folders, Runnable stopIfKilled) {
        folders.stream()
                .map(folder -> Map.entry(names.path(folder), folder))
                .sorted(Map.Entry.comparingByKey())
                .forEach(folder -> {
                    stopIfKilled.run();
                    add(folder.getKey(), names.values(folder.getValue()), buffers, folder.getValue());
                });
    }

    private void add(String path, List<String> values, FolderBuffers buffers, int folder) {
        if (file == null) {
            file = Failable.get(files::create);
        }
        long offset = fileBytes;
        CRC32C crc = new CRC32C();
        buffers.records(folder, record -> {
            Failable.run(() ->
                    file.stream().write(record.array(), record.arrayOffset() + record.position(), record.remaining()));
            fileBytes += record.remaining();
            crc.update(record);
        });
        pieces.add(new Piece(
                path,
                values,
                buffers.weight(folder),
                file.name(),
                offset,
                Math.toIntExact(fileBytes - offset),
                crc.getValue()));
    }

    @Override
    public void close() {
        NewFile open = file;
        file = null;
        if (open != null) {
            Failable.run(open.stream()::close);
        }
    }
}
