package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The library reads our frames, at once and as a stream. Only the stream holds them to their window. */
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

    private static ByteList body(int bytes, int symbols) {
        ByteList body = new ByteList();
        new Random(bytes).ints(bytes, 0, symbols).forEach(body::write);
        return body;
    }

    private void assertContent(ByteList expected) throws IOException {
        assertThat(Arrays.mismatch(Zstd.decompress(frame.toArray(), expected.size()), expected.toArray()))
                .isEqualTo(-1);
        try (ZstdInputStream stream = new ZstdInputStream(new ByteArrayInputStream(frame.toArray()))) {
            assertThat(Arrays.mismatch(stream.readAllBytes(), expected.toArray()))
                    .isEqualTo(-1);
        }
    }
}
