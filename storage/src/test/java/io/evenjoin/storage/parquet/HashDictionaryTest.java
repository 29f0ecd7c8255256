package io.evenjoin.storage.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.Words;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Values that all collide under a hash function without a seed, where they would take 5 x 10^11 probes. */
@Timeout(value = 30, threadMode = SEPARATE_THREAD)
class HashDictionaryTest {
    private static final int COUNT = 1_000_000;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final long INVERSE = BigInteger.valueOf(GOLDEN_RATIO)
            .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
            .longValue();

    @Test
    void chosenNumbersTakeLinearTime() {
        Values values = new Values(Types.required(INT64).named("n"));
        for (long hash = 0; hash < COUNT; hash++) {
            values.addNumber(fold(fold(hash * INVERSE) * INVERSE));
        }
        assertAllDiffer(values);
    }

    @Test
    void chosenStringsTakeLinearTime() {
        Values values = new Values(Types.required(BINARY).named("s"));
        int length = 2 * Long.BYTES;
        byte[] value = new byte[length + BytesColumn.SLACK_BYTES];
        for (long first = 0; first < COUNT; first++) {
            Words.put(value, 0, first);
            Words.put(value, Long.BYTES, fold(length ^ first) * GOLDEN_RATIO);
            values.addBytes(value, 0, length);
        }
        assertAllDiffer(values);
    }

    /** Arrow's readers of categories reject a dictionary that has a value twice. */
    @Test
    void aValueThatGetsItsIdLateIsListedOnce() {
        Dictionary growing = Dictionary.growing(100);
        byte[] letters = Arrays.copyOf(new byte[] {'a', 'b'}, 2 + BytesColumn.SLACK_BYTES);
        BytesColumn none = new BytesColumn(new int[3], letters, null, 0);
        Values values = new Values(Types.required(BINARY).named("s"));
        HashDictionary dictionary = new HashDictionary(values.type());
        int[] rows = {0, 1};
        int[] ids = new int[2];

        values.gather(new DictionaryColumn(growing, new int[] {growing.add(letters, 0, 1)}, none), rows, 0, 1);
        values.addBytes(letters, 1, 1);
        dictionary.lookUp(values, rows, 2, ids);
        values.clear();
        values.gather(new DictionaryColumn(growing, new int[] {growing.add(letters, 1, 1), 0}, none), rows, 0, 2);
        dictionary.lookUp(values, rows, 2, ids);

        assertThat(ids).containsExactly(1, 0);
        assertThat(dictionary.entries().count()).isEqualTo(2);
    }

    /** The first buffer suggests a range. Later ones also have numbers between its steps, beyond its ends, and far away. */
    @Test
    void numbersInAndAroundARangeEachGetOneId() {
        Random random = new Random(1);
        long[] origins = {0, -7, Long.MIN_VALUE, Long.MAX_VALUE, Double.doubleToLongBits(100)};
        long[] steps = {1, 2, 3, 10_000, 1L << 46, 3L << 55, 1L << 60};
        int withRange = 0;
        for (int trial = 0; trial < 500; trial++) {
            long origin = origins[random.nextInt(origins.length)];
            long step = steps[random.nextInt(steps.length)] * (random.nextBoolean() ? 1 : -1);
            int size = 2 << random.nextInt(12);
            Values values = new Values(Types.required(INT64).named("n"));
            HashDictionary dictionary = new HashDictionary(values.type());
            Set<Long> distinct = new HashSet<>();
            for (int buffer = 0; buffer < 3; buffer++) {
                int count = 1 + random.nextInt(700);
                for (int i = 0; i < count; i++) {
                    long noise = buffer > 0 && random.nextInt(4) == 0 ? 1L << random.nextInt(Long.SIZE) : 0;
                    values.addNumber(origin + step * random.nextInt(-buffer * size, size + buffer * size) + noise);
                }
                int[] ids = new int[count];
                dictionary.lookUp(values, IntStream.range(0, count).toArray(), count, ids);

                long[] entries = dictionary.entries().numbers();
                assertThat(Arrays.stream(ids).mapToLong(id -> entries[id]).toArray())
                        .isEqualTo(Arrays.copyOf(values.numbers(), count));
                Arrays.stream(values.numbers(), 0, count).forEach(distinct::add);
                assertThat(dictionary.entries().count()).isEqualTo(distinct.size());
                values.clear();
            }
            withRange += dictionary.hasRange() ? 1 : 0;
        }
        assertThat(withRange).isBetween(250, 490);
    }

    /** Text of eight bytes is its own key, and so is a shorter value with its length in the eighth byte. */
    @Test
    void valuesOfEightBytesDifferFromShorterOnes() {
        Values values = new Values(Types.required(BINARY).named("s"));
        for (int length = 0; length < Long.BYTES; length++) {
            values.addBytes(new byte[Long.BYTES], 0, length);
        }
        for (int last = 0; last < 256; last++) {
            values.addBytes(new byte[] {0, 0, 0, 0, 0, 0, 0, (byte) last}, 0, Long.BYTES);
        }
        assertAllDiffer(values);
    }

    private static void assertAllDiffer(Values values) {
        int[] all = IntStream.range(0, values.count()).toArray();
        int[] ids = new int[all.length];
        new HashDictionary(values.type()).lookUp(values, all, all.length, ids);
        assertThat(ids).isEqualTo(all);
    }

    private static long fold(long word) {
        return word ^ word >>> Integer.SIZE;
    }
}
