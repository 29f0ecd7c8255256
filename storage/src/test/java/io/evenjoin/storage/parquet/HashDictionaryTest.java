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

    private static void assertAllDiffer(Values values) {
        int[] ids = new int[COUNT];
        new HashDictionary(values.type())
                .lookUp(values, IntStream.range(0, COUNT).toArray(), COUNT, ids);
        assertThat(ids).isEqualTo(IntStream.range(0, COUNT).toArray());
    }

    private static long fold(long word) {
        return word ^ word >>> Integer.SIZE;
    }
}
