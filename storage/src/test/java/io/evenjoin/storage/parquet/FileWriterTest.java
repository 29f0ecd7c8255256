package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writing in the background: what fails, what waits, and what is closed. */
@Timeout(120)
class FileWriterTest {
    private static final int ROWS = 4096;
    private static final WriterLimits SMALL_GROUPS =
            new WriterLimits(16 << 10, 16 << 10, 16 << 10, 64 << 10, 1 << 20, 1 << 20, 1 << 30);

    private final SampleResult sample = new SampleResult(List.of(SampleResult.distinct(ColumnKind.LONG, LEFT, ROWS)));

    /** Counts its calls. Its first write does what the test says. */
    private static final class Disk extends OutputStream {
        private final Runnable firstWrite;
        final AtomicLong writes = new AtomicLong();
        final AtomicLong closes = new AtomicLong();

        Disk(Runnable firstWrite) {
            this.firstWrite = firstWrite;
        }

        @Override
        public void write(int value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            if (writes.getAndIncrement() == 0) {
                firstWrite.run();
            }
        }

        @Override
        public void close() {
            closes.incrementAndGet();
        }
    }

    @Test
    void oneRowGroupCanGoToSeveralFilesUnderOtherNames(@TempDir Path folder) throws Exception {
        SampleResult twice = new SampleResult(List.of(sample.fields.get(0), sample.fields.get(0)));
        int[] rows = IntStream.range(0, ROWS).toArray();
        ColumnChunk[] chunk = new ColumnChunk[1];
        sample.addPairs(rows, rows);
        twice.addPairs(rows, rows);
        try (WriterPool pool = new WriterPool(sample.layout(), SMALL_GROUPS, 1)) {
            RowGroups groups = new RowGroups(pool, null);
            SideEncoder side = new SideEncoder(LEFT, groups, SMALL_GROUPS.pageBytes());
            side.addInner(new Chunk(sample.outputs.get(0).batch(LEFT), rows, 0, ROWS), 1);
            groups.chooser().choose(side.chunks(), true);
            PageMemory memory = new PageMemory();
            side.encodeBuffer(memory);
            side.finishChunks(chunk, memory);
        }

        for (SampleResult each : List.of(sample, twice)) {
            Path own = folder.resolve("columns-" + each.fields.size());
            try (FileWriter writer =
                    new FileWriter(each.layout().withStatistics(), SampleResult.filesIn(own), SMALL_GROUPS)) {
                writer.append(new EncodedRowGroup(ROWS, Collections.nCopies(each.fields.size(), chunk[0])));
                new ReadBack(each, own, writer.finish()).assertExact();
            }
        }
    }

    @Test
    void aFileMayBeAllowedAnyBytes() {
        WriterLimits smallFiles = new WriterLimits(16 << 10, 16 << 10, 16 << 10, 64 << 10, ROWS, ROWS, 100);
        sample.addPairs(IntStream.range(0, ROWS).toArray(), new int[ROWS]);

        for (FileOptions options : List.of(FileOptions.DEFAULT, FileOptions.DEFAULT.ofAnyBytes())) {
            FileSource files = () -> new NewFile("a", OutputStream.nullOutputStream());
            try (ResultWriter writer = new ResultWriter(sample.layout().with(options), files, smallFiles)) {
                writer.accept(sample.outputs.get(0));
                writer.accept(sample.outputs.get(0));

                assertThat(writer.finish()).hasSize(options.limitsBytes() ? 2 : 1);
            }
        }
    }

    @Test
    void nothingIsWrittenAfterAFailedWriteAndTheTaskGetsItsError() {
        RuntimeException failure = new IllegalStateException("too few replicas");
        Disk disk = new Disk(() -> {
            throw failure;
        });

        assertThatThrownBy(() -> write(() -> new NewFile("a", disk))).isSameAs(failure);

        assertThat(disk.writes).hasValue(1);
        assertThat(disk.closes).hasValue(1);
    }

    @Test
    void aTaskWaitsForAStalledDiskWithinItsMemoryAndCanBeInterrupted() throws Exception {
        CompletableFuture<Void> stall = new CompletableFuture<>();
        Disk disk = new Disk(stall::join);
        AtomicLong handedOn = new AtomicLong();
        FileSource files = new FileSource() {
            @Override
            public NewFile create() {
                return new NewFile("a", disk);
            }

            @Override
            public void written(long rows, long bytes) {
                handedOn.addAndGet(bytes);
            }
        };
        FutureTask<Void> task = new FutureTask<>(() -> write(files), null);
        Thread thread = new Thread(task);
        thread.start();
        awaitWaitingIn(thread, "awaitUnwrittenAtMost");
        while (disk.writes.get() == 0) {
            thread.join(10);
        }

        assertThat(handedOn.get()).isBetween(1L, 3L * SMALL_GROUPS.groupBytes());
        thread.interrupt();
        awaitWaitingIn(thread, "close");
        stall.complete(null);

        assertThatThrownBy(task::get).hasRootCauseInstanceOf(InterruptedIOException.class);
        assertThat(disk.writes).hasValue(1);
        assertThat(disk.closes).hasValue(1);
    }

    private static void awaitWaitingIn(Thread thread, String method) throws InterruptedException {
        while (!Arrays.stream(thread.getStackTrace())
                .map(StackTraceElement::getMethodName)
                .toList()
                .containsAll(List.of(method, "park"))) {
            assertThat(thread.isAlive()).isTrue();
            thread.join(10);
        }
    }

    private void write(FileSource files) {
        sample.addPairs(IntStream.range(0, ROWS).toArray(), new int[ROWS]);
        try (ResultWriter writer = new ResultWriter(sample.layout(), files, SMALL_GROUPS)) {
            for (int i = 0; i < 200; i++) {
                writer.accept(sample.outputs.get(0));
            }
            writer.finish();
        }
    }
}
