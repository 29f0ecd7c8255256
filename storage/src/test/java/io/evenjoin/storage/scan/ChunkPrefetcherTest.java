package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.junit.jupiter.api.Test;

class ChunkPrefetcherTest {
    private final byte[] content = new byte[100_000];
    private final List<ByteSpan> requests = new CopyOnWriteArrayList<>();
    private final ChunkPrefetcher prefetcher = new ChunkPrefetcher(
            new FileBytes(
                    new FSDataInputStream(new Store()),
                    true,
                    Optional.empty(),
                    null,
                    () -> new FSDataInputStream(new Store()),
                    false),
            new AtomicBoolean());
    private volatile boolean isDown;

    ChunkPrefetcherTest() {
        new Random(1).nextBytes(content);
    }

    @Test
    void neighboursShareARequestAndASetThatIsNotReadCostsNone() throws IOException {
        List<ByteSpan> first = List.of(new ByteSpan(0, 1000), new ByteSpan(1000, 3000));
        List<ByteSpan> second = List.of(new ByteSpan(3100, 4000), new ByteSpan(60_000, 61_000));
        prefetcher.announce(
                List.of(
                        List.of(first, List.of(new ByteSpan(3000, 3100))),
                        List.of(second, List.of(new ByteSpan(90_000, 91_000)))),
                10_000);

        for (ByteSpan chunk : List.of(first.get(0), first.get(1), second.get(0), second.get(1))) {
            for (long position = chunk.start(); position < chunk.end(); position += 100) {
                assertReads(position, 100);
            }
        }

        assertThat(requests).containsExactlyInAnyOrder(new ByteSpan(0, 4000), new ByteSpan(60_000, 61_000));
    }

    @Test
    void theNarrowestGapsAreBridgedFirstAndServeReadsToo() throws IOException {
        List<ByteSpan> chunks = List.of(
                new ByteSpan(0, 100), new ByteSpan(2500, 2600), new ByteSpan(3000, 3100), new ByteSpan(3500, 3600));
        prefetcher.announce(List.of(List.of(chunks)), 5000);

        for (ByteSpan chunk : chunks) {
            assertReads(chunk.start(), 100);
        }
        assertReads(2550, 300);

        assertThat(requests).containsExactlyInAnyOrder(new ByteSpan(0, 100), new ByteSpan(2500, 3600));
    }

    @Test
    void theNextWindowIsFetchedWhileThisOneIsReadAndOnlyOnce() throws IOException {
        prefetcher.announce(rowGroups(6), 4000);

        assertReads(100, 900);
        assertThat(prefetcher.heldBytes()).isEqualTo(2 * 1900);
        for (int group = 1; group < 6; group++) {
            assertReads(1000L * group + 100, 900);
        }

        assertThat(requests)
                .containsExactlyInAnyOrder(new ByteSpan(100, 2000), new ByteSpan(2100, 4000), new ByteSpan(4100, 6000));
    }

    @Test
    void theSetsShareARequestWhileTheWindowBeforeNeededBoth() throws IOException {
        prefetcher.announce(rowGroups(4), 1000);

        for (long position : new long[] {0, 100, 1000, 1100, 2000, 3000}) {
            assertReads(position, 100);
        }

        assertThat(requests)
                .containsExactly(
                        new ByteSpan(0, 100),
                        new ByteSpan(100, 1000),
                        new ByteSpan(1000, 2000),
                        new ByteSpan(2000, 3000),
                        new ByteSpan(3000, 3100));
    }

    @Test
    void requestsWithStreamsOfTheirOwnRunAtOnceAndCloseThem() throws Exception {
        Phaser allOpen = new Phaser(3);
        AtomicInteger closed = new AtomicInteger();
        FileBytes file = new FileBytes(
                new FSDataInputStream(new Store()),
                true,
                Optional.empty(),
                null,
                () -> {
                    allOpen.arriveAndAwaitAdvance();
                    return new FSDataInputStream(new Store()) {
                        @Override
                        public void close() {
                            closed.incrementAndGet();
                        }
                    };
                },
                true);

        for (Future<ByteBuffer> answer :
                file.fetch(List.of(new ByteSpan(0, 5), new ByteSpan(10, 15), new ByteSpan(20, 25)))) {
            assertThat(answer.get().remaining()).isEqualTo(5);
        }

        assertThat(closed).hasValue(3);
    }

    @Test
    void anyReadsGiveTheFilesBytesWithinTheBudget() throws IOException {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int columns = 1 + random.nextInt(6);
            List<List<List<ByteSpan>>> groups = new ArrayList<>();
            int end = 0;
            for (int group = random.nextInt(5); group >= 0; group--) {
                List<List<ByteSpan>> sets = List.of(new ArrayList<>(), new ArrayList<>());
                for (int column = 0; column < columns; column++) {
                    ByteSpan chunk = new ByteSpan(end, end + 1 + random.nextInt(random.nextBoolean() ? 20 : 3000));
                    end = (int) chunk.end();
                    for (int uses = random.nextInt(3); uses > 0; uses--) {
                        sets.get(random.nextInt(2)).add(chunk);
                    }
                }
                groups.add(sets);
            }
            long budget = 100L << random.nextInt(10);
            prefetcher.announce(groups, budget);

            for (int read = 0; read < 50; read++) {
                assertReads(random.nextInt(end), 1 + random.nextInt(random.nextBoolean() ? 5 : 500));
                assertThat(prefetcher.heldBytes()).as("seed %d", seed).isBetween(0L, budget * 3 / 2 + 2L * columns);
            }

            List<ByteSpan> overlapping = random.ints(20, 0, end)
                    .mapToObj(start -> new ByteSpan(start, start + 1 + random.nextInt(3000)))
                    .toList();
            prefetcher.announceInOrder(overlapping, budget);

            for (int read = 0; read < 50; read++) {
                assertReads(random.nextInt(end), 1 + random.nextInt(500));
                assertThat(prefetcher.heldBytes()).as("seed %d", seed).isBetween(0L, budget + 1);
            }
        }
    }

    @Test
    void aFailedRequestFailsTheReadThatNeedsIt() {
        prefetcher.announce(List.of(List.of(List.of(new ByteSpan(0, 1000)))), 10_000);
        isDown = true;

        assertThatThrownBy(() -> assertReads(0, 10))
                .isInstanceOf(IOException.class)
                .hasMessage("Slow down");
    }

    /** Each has an early column of 100 bytes, and a late one of 900. */
    private static List<List<List<ByteSpan>>> rowGroups(int count) {
        return LongStream.range(0, count)
                .map(group -> 1000 * group)
                .mapToObj(start -> List.of(
                        List.of(new ByteSpan(start, start + 100)), List.of(new ByteSpan(start + 100, start + 1000))))
                .toList();
    }

    private void assertReads(long position, int length) throws IOException {
        byte[] target = new byte[length + 3];
        prefetcher.read(position, target, 3, length);
        assertThat(Arrays.equals(target, 3, target.length, content, (int) position, (int) position + length))
                .isTrue();
    }

    private final class Store extends FSInputStream {
        @Override
        public void readFully(long position, byte[] target, int offset, int length) throws IOException {
            if (isDown) {
                throw new IOException("Slow down");
            }
            requests.add(new ByteSpan(position, position + length));
            System.arraycopy(content, (int) position, target, offset, length);
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException();
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void seek(long position) throws IOException {
            if (isDown) {
                throw new IOException("Slow down");
            }
            throw new UnsupportedOperationException();
        }

        @Override
        public long getPos() {
            return 0;
        }

        @Override
        public boolean seekToNewSource(long position) {
            return false;
        }
    }
}
