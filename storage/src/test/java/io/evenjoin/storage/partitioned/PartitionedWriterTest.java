package io.evenjoin.storage.partitioned;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultField;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.WriterPool;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A left row's number decides its folder. Of 40 folders, some have an open file, some a spilled one, and some wait as rows. */
class PartitionedWriterTest {
    private static final int FOLDERS = 40;
    private static final int ROWS = 400_000;
    private static final int TILE_ROWS = 30_000;
    private static final ResultLayout LAYOUT = new ResultLayout(
            MessageTypeParser.parseMessageType(
                    "message m { optional int64 l; optional int64 noise; optional int64 r; }"),
            Map.of(),
            List.of(field(Side.LEFT, 0), field(Side.LEFT, 1), field(Side.RIGHT, 0)));

    private final AtomicInteger openFiles = new AtomicInteger();
    private final AtomicInteger mostOpenFiles = new AtomicInteger();
    private volatile Runnable beforeClose = () -> {};
    private int filesUntilFailure = Integer.MAX_VALUE;

    @TempDir
    Path out;

    @TempDir
    Path spill;

    @ParameterizedTest
    @CsvSource({"1000, 4", "1000, 32", "130, 2", "6, 4"})
    void everyRowIsInItsFolderOnce(long megabytes, int maxOpenFiles) throws Exception {
        List<DataFile> files = write(megabytes << 20, maxOpenFiles);

        long rows = ROWS + TILE_ROWS * 800L;
        assertThat(files)
                .hasSize(FOLDERS)
                .allSatisfy(file -> assertThat(out.resolve(file.name())).hasSize(file.bytes()));
        assertThat(files.stream().mapToLong(DataFile::rows).sum()).isEqualTo(rows);
        assertThat(mostOpenFiles.get()).isLessThanOrEqualTo(maxOpenFiles);
        assertThat(spill).isEmptyDirectory();
        String query =
                "SELECT count(*), sum(l * r), count(DISTINCT (l, noise)) FROM '%s/*/*.parquet' WHERE l %% %d = f";
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet sums = duckDb.createStatement().executeQuery(query.formatted(out, FOLDERS))) {
            sums.next();
            long products = LongStream.range(0, ROWS).map(row -> row * row).sum() + sumBelow(TILE_ROWS) * sumBelow(800);
            assertThat(List.of(sums.getLong(1), sums.getLong(2), sums.getLong(3)))
                    .containsExactly(rows, products, (long) ROWS);
        }
    }

    @Test
    void aFailedUploadLeavesNothingOpen() {
        filesUntilFailure = 10;

        assertThatThrownBy(() -> write(1000 << 20, 4)).hasRootCauseMessage("no data node");

        assertThat(openFiles).hasValue(0);
        assertThat(spill).isEmptyDirectory();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTaskCanBeInterruptedWhileAnUploadHangs() {
        Thread task = Thread.currentThread();
        Semaphore dataNode = new Semaphore(0);
        AtomicInteger closes = new AtomicInteger();
        // The first four are those of the writers with open files.
        beforeClose = () -> {
            if (closes.incrementAndGet() == 5) {
                task.interrupt();
                dataNode.acquireUninterruptibly();
            }
        };
        try {
            assertThatThrownBy(() -> write(1000 << 20, 4)).hasCauseInstanceOf(InterruptedIOException.class);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(spill).isEmptyDirectory();
        } finally {
            dataNode.release();
        }
    }

    private List<DataFile> write(long memoryBytes, int maxOpenFiles) {
        LongColumn numbers = new LongColumn(LongStream.range(0, ROWS).toArray(), null);
        Batch left = new Batch(
                ROWS, List.of(numbers, new LongColumn(new Random(1).longs(ROWS).toArray(), null)));
        Batch right = new Batch(ROWS, List.of(numbers));
        int[] all = IntStream.range(0, ROWS).toArray();
        SpillFile.Disk disk = () -> spill.resolve(UUID.randomUUID().toString()).toFile();
        FolderIndex index = new ByRemainder();
        try (PartitionedWriter writer = new PartitionedWriter(
                index,
                List.of(new ResultColumn(Side.LEFT, 0)),
                new FolderWriters(
                        index,
                        new WriterPool(LAYOUT, memoryBytes, FolderWriters.MAX_WRITERS),
                        new Folder(""),
                        maxOpenFiles,
                        disk),
                new FolderBuffers(
                        new Both<>(left.columnTypes(), List.of(ColumnType.LONG)),
                        Both.of(LAYOUT::storedColumns),
                        memoryBytes,
                        () -> 0,
                        disk),
                () -> {})) {
            writer.accept(new Tile(new Tile.Chunk(left, all, 0, TILE_ROWS), new Tile.Chunk(right, all, 0, 800)));
            writer.accept(new RowPairs(left, all, right, all, ROWS));
            return writer.finish();
        }
    }

    private static long sumBelow(long count) {
        return count * (count - 1) / 2;
    }

    private static ResultField field(Side side, int index) {
        return new ResultField.Flat(new ResultColumn(side, index));
    }

    private static final class ByRemainder implements FolderIndex {
        @Override
        public int of(Batch left, int leftRow, Batch right, int rightRow) {
            return Math.max(0, leftRow) % FOLDERS;
        }

        @Override
        public String path(int folder) {
            return "f=" + folder;
        }

        @Override
        public List<String> values(int folder) {
            return List.of(String.valueOf(folder));
        }
    }

    private final class Folder implements FileSource {
        private final String path;

        Folder(String path) {
            this.path = path;
        }

        @Override
        public FileSource in(String folder) {
            return new Folder(folder);
        }

        @Override
        public NewFile create() throws IOException {
            if (filesUntilFailure-- <= 0) {
                throw new IOException("no data node");
            }
            String name = UUID.randomUUID() + ".parquet";
            mostOpenFiles.accumulateAndGet(openFiles.incrementAndGet(), Math::max);
            return new NewFile(
                    name,
                    new FileOutputStream(Files.createDirectories(out.resolve(path))
                            .resolve(name)
                            .toFile()) {
                        @Override
                        public void close() throws IOException {
                            beforeClose.run();
                            openFiles.decrementAndGet();
                            super.close();
                        }
                    });
        }
    }
}
