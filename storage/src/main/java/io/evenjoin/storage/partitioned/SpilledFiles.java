package io.evenjoin.storage.partitioned;

import io.evenjoin.core.join.SpillFile;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Concurrently;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps one writer's files on the local disk until they are finished. Each file that is open on HDFS takes a thread on
 * three data nodes, which have only a few thousand, so a task cannot keep one open for every folder.
 */
final class SpilledFiles implements FileSource, AutoCloseable {
    private static final int RECORD_BYTES = 128 << 10;

    private final FileSource target;
    private final SpillFile spill;

    /** For each file, where its records are. Only the writer's background thread adds any. */
    private final List<List<Long>> records = new ArrayList<>();

    SpilledFiles(FileSource target, SpillFile.Disk disk) {
        this.target = target;
        this.spill = new SpillFile(disk);
    }

    @Override
    public NewFile create() {
        List<Long> positions = new ArrayList<>();
        records.add(positions);
        OutputStream stream = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int from, int length) {
                positions.add(spill.append(Arrays.copyOfRange(bytes, from, from + length)));
            }
        };
        return new NewFile(String.valueOf(records.size() - 1), new BufferedOutputStream(stream, RECORD_BYTES));
    }

    @Override
    public void written(long rows, long bytes) {
        target.written(rows, bytes);
    }

    /**
     * Copies a finished file to the target, and returns it under the name that it has there. Another thread writes it,
     * so that a killed task does not wait for a lost data node.
     */
    DataFile upload(DataFile file) {
        try {
            List<Long> positions = records.get(Integer.parseInt(file.name()));
            String name = Concurrently.map(List.of(target.create()), 1, copy -> fill(copy, positions))
                    .get(0);
            return new DataFile(name, file.rows(), file.bytes(), file.partition(), file.statistics());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        spill.close();
    }

    private String fill(NewFile copy, List<Long> positions) throws IOException {
        try (OutputStream stream = copy.stream()) {
            for (long position : positions) {
                stream.write(spill.read(position));
            }
        }
        return copy.name();
    }
}
