package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.NanoBytes;
import io.evenjoin.core.batch.Words;
import io.evenjoin.spark.shim.NanoTimes;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.spark.sql.types.Decimal;

/** Makes Spark's objects of values that a column holds as bytes. Generated code calls it too. */
public final class StoredValues {
    /** Any number of so many bytes has at most 18 digits, which Spark holds and computes as a long. */
    private static final int MAX_COMPACT_BYTES = 7;

    private StoredValues() {}

    public static Decimal decimal(byte[] bytes, int from, int length, int precision, int scale) {
        if (length > MAX_COMPACT_BYTES) {
            return Decimal.apply(new BigDecimal(new BigInteger(bytes, from, length), scale), precision, scale);
        }
        long unscaled = Long.reverseBytes(Words.get(bytes, from)) >> (Long.SIZE - Byte.SIZE * length);
        return Decimal.createUnsafe(unscaled, precision, scale);
    }

    public static Object time(byte[] bytes, int from, int length) {
        return NanoTimes.of(NanoBytes.micros(bytes, from, length), NanoBytes.nanos(bytes, from, length));
    }
}
