package io.evenjoin.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.storage.scan.DictionarySampler.Page;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DictionarySamplerTest {
    @Test
    void largeColumnsShareWhatSmallOnesDoNotNeed() {
        assertThat(limitOf1000For(900, 10, 900, 900, 30, 60)).isEqualTo(300);
        assertThat(limitOf1000For(900, 900, 900, 900)).isEqualTo(250);
        assertThat(limitOf1000For(900, 10, 10)).isEqualTo(500);
        assertThat(limitOf1000For(100, 300, 200, 250)).isBetween(300L, 500L);
    }

    private static long limitOf1000For(int... pageBytes) {
        return DictionarySampler.maxBytesOfEach(
                IntStream.of(pageBytes)
                        .mapToObj(bytes -> new BytesColumn(new int[] {0, bytes - Integer.BYTES}, new byte[bytes], null))
                        .map(values -> List.of(new Page(new Batch(1, List.of(values)), 100)))
                        .toList(),
                1000);
    }
}
