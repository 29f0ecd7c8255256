package io.evenjoin.spark.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Frame;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShuffleCompressionTest {
    @ParameterizedTest
    @EnumSource
    void aFrameOfAnySizeArrivesAsItWasAndIsWrittenAlikeAgain(ShuffleCompression compression) throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Frame frame = frame(random.nextInt(1 << seed % 22), random.nextInt(1 << seed % 21), 1 << seed % 9, random);

            byte[] written = write(frame, compression);

            assertThat(payloadOf(read(written, compression))).isEqualTo(payloadOf(frame));
            assertThat(write(frame.alone(), compression)).isEqualTo(written);
        }
    }

    @Test
    void compressesOnlyWhatShrinks() throws IOException {
        Frame repetitive = frame(10_000, 10_000, 1, new Random(1));
        Frame random = frame(10_000, 10_000, 256, new Random(1));

        assertThat(write(repetitive, ShuffleCompression.LZ4).length).isBetween(10_000, 10_200);
        assertThat(write(repetitive, ShuffleCompression.ZSTD).length).isLessThan(200);
        assertThat(write(random, ShuffleCompression.LZ4)).hasSize(write(random, ShuffleCompression.NONE).length + 16);
    }

    /** Any other exception would fail the task, and not make Spark run the mapper again. */
    @ParameterizedTest
    @EnumSource
    void anyDamagedBitIsAnIoExceptionOrHarmless(ShuffleCompression compression) throws IOException {
        Frame frame = frame(400, 200, 2, new Random(1));
        byte[] written = write(frame, compression);
        int noticed = 0;
        for (int bit = 0; bit < written.length * Byte.SIZE; bit++) {
            byte[] damaged = written.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            try {
                assertThat(payloadOf(read(damaged, compression))).isEqualTo(payloadOf(frame));
            } catch (IOException e) {
                noticed++;
            }
        }

        assertThat(noticed).isGreaterThan(written.length * 7);
    }

    private static Frame frame(int textBytes, int recordBytes, int distinctBytes, Random random) {
        int from = 5;
        byte[] bytes = new byte[from + textBytes + recordBytes + BytesColumn.SLACK_BYTES];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) random.nextInt(distinctBytes);
        }
        return Frame.of(Side.RIGHT, 3, 4, 0, 1, 1, new SerializedRows(bytes, from, textBytes + recordBytes, textBytes));
    }

    private static byte[] payloadOf(Frame frame) {
        return frame.payload().alone().bytes();
    }

    private static byte[] write(Frame frame, ShuffleCompression compression) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        frame.writeTo(new DataOutputStream(bytes), compression.newCodec());
        return bytes.toByteArray();
    }

    private static Frame read(byte[] bytes, ShuffleCompression compression) throws IOException {
        return Frame.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)), compression.newCodec());
    }
}
