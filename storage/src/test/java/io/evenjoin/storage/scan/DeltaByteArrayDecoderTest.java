package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.storage.scan.Decoder.ByteRange;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeltaByteArrayDecoderTest {
    /** A block of 2^31 - 1 values in one miniblock, as many values in all, and nothing but zeros. */
    private static final String BILLIONS_OF_ZEROS = "ffffffff07" + "01" + "ffffffff07" + "00" + "00" + "00";

    @Test
    @Timeout(value = 30, threadMode = SEPARATE_THREAD)
    void aPageCostsNoMoreThanItsRowsWhateverItsValuesClaim() {
        byte[] page = HexFormat.of().parseHex(BILLIONS_OF_ZEROS.repeat(2));
        long[] values = {-1};
        for (int pages = 0; pages < 1000; pages++) {
            ByteCursor input = new ByteCursor(Arrays.copyOf(page, page.length + SLACK_BYTES), 0, page.length);
            new DeltaByteArrayDecoder(input, 1).read(values, 1);
            assertThat(ByteRange.length(values[0])).isZero();
        }
    }
}
