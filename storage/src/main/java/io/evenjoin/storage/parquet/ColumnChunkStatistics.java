package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A column chunk's null count, minimum and maximum. This class finds the bounds of each buffer of values, and
 * parquet-java merges and truncates them by the rules of the type.
 */
final class ColumnChunkStatistics {
    private static final int MAX_BOUND_BYTES = 64;

    private final Statistics<?> bounds;
    private boolean sawNaN;

    ColumnChunkStatistics(PrimitiveType type) {
        bounds = Statistics.createStats(type);
    }

    void addNulls(long nulls) {
        bounds.incrementNumNulls(nulls);
    }

    void add(PlainValues values) {
        if (values.count() == 0) {
            return;
        }
        switch (values.type().getPrimitiveTypeName()) {
            case BOOLEAN, INT32, INT64 -> addIntegers(values);
            case FLOAT, DOUBLE -> addFloats(values);
            case BINARY -> addBinaries(values);
            case FIXED_LEN_BYTE_ARRAY, INT96 -> addEach(values);
        }
    }

    /** Readers disagree on where NaN sorts, so a chunk that has one gets no bounds. */
    org.apache.parquet.format.Statistics toFooter() {
        return sawNaN
                ? new org.apache.parquet.format.Statistics().setNull_count(bounds.getNumNulls())
                : ParquetMetadataConverter.toParquetStatistics(bounds, MAX_BOUND_BYTES);
    }

    private void addIntegers(PlainValues values) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int i = 0; i < values.count(); i++) {
            min = Math.min(min, values.number(i));
            max = Math.max(max, values.number(i));
        }
        addInteger(min);
        addInteger(max);
    }

    private void addInteger(long value) {
        switch (bounds.type().getPrimitiveTypeName()) {
            case BOOLEAN -> bounds.updateStats(value != 0);
            case INT32 -> bounds.updateStats((int) value);
            default -> bounds.updateStats(value);
        }
    }

    private void addFloats(PlainValues values) {
        boolean single = values.type().getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.FLOAT;
        double min = Double.POSITIVE_INFINITY;
        double max = Double.NEGATIVE_INFINITY;
        for (int i = 0; i < values.count(); i++) {
            long bits = values.number(i);
            double value = single ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
            min = Math.min(min, value);
            max = Math.max(max, value);
        }
        sawNaN |= Double.isNaN(min);
        // The format wants a bound of zero to cover both zeros.
        for (double bound : new double[] {min == 0 ? -0.0 : min, max == 0 ? 0.0 : max}) {
            if (single) {
                bounds.updateStats((float) bound);
            } else {
                bounds.updateStats(bound);
            }
        }
    }

    /** Finds the bounds of binaries. Most values are ruled out by their first eight bytes. */
    private void addBinaries(PlainValues values) {
        int min = 0;
        int max = 0;
        long minPrefix = prefix(values, 0);
        long maxPrefix = minPrefix;
        for (int i = 1; i < values.count(); i++) {
            long prefix = prefix(values, i);
            if (prefix <= minPrefix && compare(values, i, min) < 0) {
                min = i;
                minPrefix = prefix;
            } else if (prefix >= maxPrefix && compare(values, i, max) > 0) {
                max = i;
                maxPrefix = prefix;
            }
        }
        addBinary(values, min);
        addBinary(values, max);
    }

    private void addEach(PlainValues values) {
        for (int i = 0; i < values.count(); i++) {
            addBinary(values, i);
        }
    }

    private void addBinary(PlainValues values, int index) {
        int from = values.contentOffset(index);
        bounds.updateStats(Binary.fromReusedByteArray(values.array(), from, values.offset(index + 1) - from));
    }

    /** A value's first eight bytes as a signed number, whose order agrees with that of the unsigned bytes. */
    private static long prefix(PlainValues values, int index) {
        int from = values.contentOffset(index);
        int length = values.offset(index + 1) - from;
        long mask = Words.mask(Math.min(length, Long.BYTES));
        return Long.reverseBytes(Words.get(values.array(), from) & mask) ^ Long.MIN_VALUE;
    }

    private static int compare(PlainValues values, int one, int other) {
        byte[] bytes = values.array();
        return Arrays.compareUnsigned(
                bytes,
                values.contentOffset(one),
                values.offset(one + 1),
                bytes,
                values.contentOffset(other),
                values.offset(other + 1));
    }
}
