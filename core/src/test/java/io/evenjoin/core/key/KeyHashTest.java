package io.evenjoin.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The families of keys on which fast hash functions are known to fail, whatever their seed. */
class KeyHashTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, Long.MIN_VALUE})
    void lengthsNullsAndColumnBoundariesChangeTheHash(long seed) {
        List<byte[]> values = new ArrayList<>();
        values.add(null);
        for (int length = 0; length < 26; length++) {
            values.add(new byte[length]);
        }
        for (String hex : List.of("01", "0000000000000010", "00000000000000f0", "581fac053432440e")) {
            values.add(HexFormat.of().parseHex(hex));
        }
        List<byte[][]> rows = new ArrayList<>();
        values.forEach(a -> values.forEach(b -> values.forEach(c -> rows.add(new byte[][] {a, b, c}))));
        assertThat(hashes(seed, Keys.binaries(rows))).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, Long.MIN_VALUE})
    void noFlippedBitCancelsAnother(long seed) {
        long[] words = IntStream.range(0, 64)
                .boxed()
                .flatMapToLong(high -> IntStream.rangeClosed(high - 2, high).mapToLong(low -> 1L << high | 1L << low))
                .flatMap(word -> LongStream.of(word, -word, ~word, 0))
                .distinct()
                .toArray();
        int count = words.length;
        Batch pairs = Keys.longs(
                IntStream.range(0, count * count)
                        .mapToLong(i -> words[i / count])
                        .toArray(),
                IntStream.range(0, count * count)
                        .mapToLong(i -> words[i % count])
                        .toArray());
        assertThat(Arrays.stream(hashes(seed, pairs)).distinct().count()).isEqualTo(pairs.rows());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, Long.MIN_VALUE})
    void theKeysOfOneBucketSpreadUnderTheNextSeed(long seed) {
        long[] all = LongStream.range(0, 1 << 18).toArray();
        long[] before = hashes(seed, Keys.longs(all, all));
        long[] bucket = LongStream.of(all)
                .filter(key -> Key.reduce(before[(int) key], 16) == 0)
                .toArray();
        int[] sizes = new int[16];
        for (long hash : hashes(seed + 1, Keys.longs(bucket, bucket))) {
            sizes[Key.reduce(hash, sizes.length)]++;
        }
        assertThat(IntStream.of(sizes).max().orElseThrow()).isLessThan(bucket.length / 16 * 5 / 4);
    }

    private static long[] hashes(long seed, Batch batch) {
        long[] hashes = new long[batch.rows()];
        KeyHash.of(seed).hash(Keys.ofParts(batch.columns().size()), batch, hashes);
        return hashes;
    }
}
