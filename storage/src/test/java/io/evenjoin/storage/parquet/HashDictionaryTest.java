package io.evenjoin.storage.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Words;
import java.math.BigInteger;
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
