package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The library reads our frames, at once and as a stream. Only the stream holds them to their window. They are also given to Trino's reader, which shares no code with it. */
class ZstdFramesTest {
    private final ByteList frame = new ByteList();

    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 131_071, 131_072, 131_073, 262_144, 1_000_000})
    void aStoredBodyReadsBack(int bytes) throws IOException {
        ByteList body = body(bytes, 256);

        ZstdFrames.store(body, new ByteList(), frame::write);

        assertThat(frame.size()).isEqualTo(ZstdFrames.storedSize(bytes));
        assertContent(body);
    }

    /** The bodies give the library's frame each kind of header and block. */
    @ParameterizedTest
    @CsvSource({
        "1, 256, 1, 32768",
        "200, 256, 5, 6554",
        "13320, 16, 13315, 630",
        "65536, 256, 65536, 2",
        "131073, 256, 131073, 1",
        "400000, 1, 4, 32769",
        "3000000, 16, 2900000, 2"
    })
    void aCycleReadsBack(int bytes, int symbols, int period, int moreCycles) throws IOException {
        ByteList body = body(bytes, symbols);
        ByteList compressed = new ByteList();
        compressed.write(Zstd.compress(body.toArray(), 1));

        ZstdFrames.extend(compressed, bytes, period, period * moreCycles, frame);

        body.repeatFrom(bytes - period, 1 + moreCycles);
        assertContent(body);
        assertThat(frame.size()).isLessThan(compressed.size() + 20 + body.size() / 8000);
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 300));
    }

    /** Lengths and distances of every size, among bytes of which anything from one to all are frequent, and some very rare. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void knownMatchesReadBack(int seed) throws IOException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        ZstdFrames frames = new ZstdFrames();
        for (int page = 0; page < 2; page++) {
            PageBody body = new PageBody();
            ByteList content = new ByteList();
            IntSupplier bytes = randomBytes(random);
            addLiterals(1 + upTo(12, random), random::nextInt, body, content);
            body.startValues();
            int literalBits = random.nextInt(19);
            int matchBits = random.nextInt(19);
            for (int size = upTo(20, random), distance = 1; content.size() < size; ) {
                addLiterals(upTo(literalBits, random), bytes, body, content);
                distance = random.nextBoolean() ? distance : 1 + upTo(20, random) % content.size();
                addMatch(PageBody.MIN_MATCH_BYTES + upTo(matchBits, random), distance, body, content);
            }
            addLiterals(upTo(literalBits, random), bytes, body, content);
            frame.truncate(0);

            frames.write(body, seed % 4 > 0, frame);

            assertContent(content);
        }
    }

    /** Ranges of every width, at any place and with either sign, among repeats of whole numbers. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void highBytesReadBack(int seed) throws IOException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        ZstdFrames frames = new ZstdFrames();
        for (int page = 0; page < 2; page++) {
            PageBody body = new PageBody();
            ByteList content = new ByteList();
            addLiterals(1 + upTo(18, random), random::nextInt, body, content);
            long range = 1L << random.nextInt(48);
            long min = random.nextBoolean() ? -random.nextLong(range) : random.nextLong() >> 1;
            body.startNumbers(HighBytes.lowBytes(min, min + range));
            int newBits = random.nextInt(17);
            int repeatBits = random.nextInt(17);
            for (int numbers = 0, most = upTo(17, random); numbers <= most; ) {
                for (int left = upTo(newBits, random); left > 0 || numbers == 0; left--, numbers++) {
                    // Bounds affect only the size.
                    long number = random.nextInt(5000) == 0 ? random.nextLong() : min + random.nextLong(range);
                    body.literals().writeNumber(number, Long.BYTES);
                    content.writeNumber(number, Long.BYTES);
                }
                int repeated = 1 + upTo(repeatBits, random);
                addMatch(Long.BYTES * repeated, Long.BYTES * (1 + upTo(17, random) % numbers), body, content);
                numbers += repeated;
            }
            addLiterals(upTo(5, random), random::nextInt, body, content);
            frame.truncate(0);

            frames.write(body, seed % 2 > 0, frame);

            assertContent(content);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.25, 4.85", "1, 5.1", "30, 5.7"})
    void timesInMillisecondsTakeFewBytes(double days, double bytesEach) {
        long first = 1_798_761_600_000_000L;
        long millis = (long) (days * 86_400_000);
        PageBody body = new PageBody();
        body.startNumbers(HighBytes.lowBytes(first, first + 1000 * millis));
        new Random(1)
                .longs(50_000, 0, millis)
                .forEach(at -> body.literals().writeNumber(first + 1000 * at, Long.BYTES));

        new ZstdFrames().write(body, true, frame);

        assertThat(frame.size() / 50_000.0).isLessThan(bytesEach);
    }

    @Test
    void aByteThatTheSampleMissesStillGetsACode() throws IOException {
        PageBody body = new PageBody();
        ByteList content = body(100_000, 16);
        content.array()[1000] = (byte) 200;
        body.literals().write(content.toArray());

        new ZstdFrames().write(body, true, frame);

        assertContent(content);
        assertThat(frame.size()).isLessThan(52_000);
    }

    private static IntSupplier randomBytes(Random random) {
        int symbols = 1 + upTo(8, random);
        int first = random.nextBoolean() ? 0 : random.nextInt(256);
        int stride = 1 + 2 * random.nextInt(3);
        return switch (random.nextInt(3)) {
            case 0 -> () -> first + stride * random.nextInt(symbols);
            case 1 -> () -> first + stride * Long.numberOfTrailingZeros(random.nextLong());
            default -> () -> random.nextInt(300) == 0 ? random.nextInt() : first + random.nextInt(symbols);
        };
    }

    /** Small numbers are as likely as large ones. */
    private static int upTo(int bits, Random random) {
        return random.nextInt(1 << random.nextInt(bits + 1));
    }

    private static void addLiterals(int count, IntSupplier bytes, PageBody body, ByteList content) {
        for (int i = 0; i < count; i++) {
            int next = bytes.getAsInt();
            body.literals().write(next);
            content.write(next);
        }
    }

    private static void addMatch(int length, int distance, PageBody body, ByteList content) {
        body.addMatch(length, distance);
        for (int i = 0; i < length; i++) {
            content.write(content.array()[content.size() - distance]);
        }
    }

    private static ByteList body(int bytes, int symbols) {
        ByteList body = new ByteList();
        new Random(bytes).ints(bytes, 0, symbols).forEach(body::write);
        return body;
    }

    private void assertContent(ByteList expected) throws IOException {
        assertThat(Arrays.mismatch(Zstd.decompress(frame.toArray(), expected.size()), expected.toArray()))
                .isEqualTo(-1);
        byte[] inJava = new byte[expected.size()];
        new ZstdDecompressor().decompress(frame.array(), 0, frame.size(), inJava, 0, inJava.length);
        assertThat(Arrays.mismatch(inJava, expected.toArray())).isEqualTo(-1);
        try (ZstdInputStream stream = new ZstdInputStream(new ByteArrayInputStream(frame.toArray()))) {
            assertThat(Arrays.mismatch(stream.readAllBytes(), expected.toArray()))
                    .isEqualTo(-1);
        }
    }
}
