package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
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

    /** Adds all the values that are not null, which are those at {@code indexes[0 .. count)}. */
    void add(Values values, int[] indexes, int count) {
        if (count == 0) {
            return;
        }
        switch (values.type().getPrimitiveTypeName()) {
            case BOOLEAN, INT32, INT64 -> {
                addInteger(values.min());
                addInteger(values.max());
            }
            case FLOAT, DOUBLE -> addFloats(values, indexes, count);
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> addBinaries(values, indexes, count);
        }
    }

    /** Readers disagree on where NaN sorts, so a chunk that has one gets no bounds. */
    org.apache.parquet.format.Statistics toFooter() {
        return sawNaN
                ? new org.apache.parquet.format.Statistics().setNull_count(bounds.getNumNulls())
                : ParquetMetadataConverter.toParquetStatistics(bounds, MAX_BOUND_BYTES);
    }

    private void addInteger(long value) {
        switch (bounds.type().getPrimitiveTypeName()) {
            case BOOLEAN -> bounds.updateStats(value != 0);
            case INT32 -> bounds.updateStats((int) value);
            default -> bounds.updateStats(value);
        }
    }

    private void addFloats(Values values, int[] indexes, int count) {
        boolean single = values.type().getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.FLOAT;
        double min = Double.POSITIVE_INFINITY;
        double max = Double.NEGATIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            long bits = values.numbers()[indexes[i]];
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
    private void addBinaries(Values values, int[] indexes, int count) {
        // A decimal's first byte has a sign. Its width is fixed, so the rest of it sorts as any other binary does.
        long flip =
                bounds.type().getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation ? 0 : Long.MIN_VALUE;
        int min = indexes[0];
        int max = min;
        long minPrefix = prefix(values, min) ^ flip;
        long maxPrefix = minPrefix;
        for (int i = 1; i < count; i++) {
            int index = indexes[i];
            long prefix = prefix(values, index) ^ flip;
            if (prefix < minPrefix || (prefix == minPrefix && compare(values, index, min) < 0)) {
                min = index;
                minPrefix = prefix;
            } else if (prefix > maxPrefix || (prefix == maxPrefix && compare(values, index, max) > 0)) {
                max = index;
                maxPrefix = prefix;
            }
        }
        addBinary(values, min);
        addBinary(values, max);
    }

    private void addBinary(Values values, int index) {
        int from = values.offsets()[index];
        bounds.updateStats(Binary.fromReusedByteArray(values.bytes(), from, values.offsets()[index + 1] - from));
    }

    /** A value's first eight bytes as a big-endian number. */
    private static long prefix(Values values, int index) {
        int from = values.offsets()[index];
        int length = values.offsets()[index + 1] - from;
        return Long.reverseBytes(Words.get(values.bytes(), from) & Words.mask(Math.min(length, Long.BYTES)));
    }

    private static int compare(Values values, int one, int other) {
        byte[] bytes = values.bytes();
        int[] offsets = values.offsets();
        return Arrays.compareUnsigned(bytes, offsets[one], offsets[one + 1], bytes, offsets[other], offsets[other + 1]);
    }
}
