package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DecompressorTest {
    /** A raw block of LZ4, whose first byte says that five literals follow. */
    private static final byte[] HELLO = {0x50, 'h', 'e', 'l', 'l', 'o'};

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRawLz4PageThatIsShorterThanItsHeaderSaysIsRefused() {
        assertThat(decompress(5)).isEqualTo("hello");
        assertThatThrownBy(() -> decompress(6)).isInstanceOf(MalformedFileException.class);
    }

    private static String decompress(int length) {
        byte[] target = new byte[64];
        try (Decompressor decompressor = new Decompressor(new Configuration())) {
            ByteCursor page = new ByteCursor(Arrays.copyOf(HELLO, 64), 0, HELLO.length);
            decompressor.decompress(CompressionCodec.LZ4_RAW, page, target, length);
        }
        return new String(target, 0, length, UTF_8);
    }
}
