package io.evenjoin.core.batch;

import java.math.BigInteger;

/**
 * How a {@link BytesColumn} holds a time in nanoseconds: as their number since 1970, in big-endian two's complement.
 * That takes eight bytes from 1677 to 2262, which is all that Parquet can store. A time that a query computes may lie
 * outside, and then takes as few more as it needs.
 */
public final class NanoBytes {
    public static final int NANOS_PER_MICRO = 1000;

    private static final long MAX_SHORT_MICROS = Long.MAX_VALUE / NANOS_PER_MICRO - 1;
    private static final BigInteger MICRO = BigInteger.valueOf(NANOS_PER_MICRO);

    private NanoBytes() {}

    /** @param nanos within the microsecond */
    public static void append(BytesColumn.Builder column, long micros, int nanos) {
        if (-MAX_SHORT_MICROS <= micros && micros <= MAX_SHORT_MICROS) {
            int at = column.appendValue(Long.BYTES);
            Words.put(column.bytes(), at, Long.reverseBytes(micros * NANOS_PER_MICRO + nanos));
            return;
        }
        byte[] value = BigInteger.valueOf(micros)
                .multiply(MICRO)
                .add(BigInteger.valueOf(nanos))
                .toByteArray();
        int at = column.appendValue(value.length);
        System.arraycopy(value, 0, column.bytes(), at, value.length);
    }

    /** The nanoseconds since 1970 of a value of eight bytes. */
    public static long sinceEpoch(byte[] bytes, int from) {
        return Long.reverseBytes(Words.get(bytes, from));
    }

    /** The whole microseconds since 1970. */
    public static long micros(byte[] bytes, int from, int length) {
        if (length == Long.BYTES) {
            return Math.floorDiv(sinceEpoch(bytes, from), NANOS_PER_MICRO);
        }
        BigInteger all = new BigInteger(bytes, from, length);
        return all.subtract(all.mod(MICRO)).divide(MICRO).longValueExact();
    }

    /** The nanoseconds within the microsecond. */
    public static int nanos(byte[] bytes, int from, int length) {
        return length == Long.BYTES
                ? Math.floorMod(sinceEpoch(bytes, from), NANOS_PER_MICRO)
                : new BigInteger(bytes, from, length).mod(MICRO).intValue();
    }
}
