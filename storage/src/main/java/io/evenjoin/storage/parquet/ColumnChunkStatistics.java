package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;
import java.util.function.Supplier;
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
    private boolean isUnordered;

    ColumnChunkStatistics(PrimitiveType type) {
        bounds = Statistics.createStats(type);
    }

    void addNulls(long nulls) {
        bounds.incrementNumNulls(nulls);
    }

    /** Adds all the values that are not null, which are those at {@code indexes[0 .. count)}. */
    void add(Values values, Supplier<int[]> indexes, int count) {
        if (count == 0) {
            return;
        }
        switch (values.type().getPrimitiveTypeName()) {
            case BOOLEAN, INT32, INT64 -> {
                addInteger(values.min());
                addInteger(values.max());
            }
            case FLOAT, DOUBLE -> addFloats(values, indexes.get(), count);
            case BINARY, FIXED_LEN_BYTE_ARRAY -> addBinaries(values, indexes.get(), count);
            case INT96 -> isUnordered = true;
        }
    }

    /** Adds values as {@link #add} does, and returns their own bounds. */
    org.apache.parquet.format.Statistics addAndBound(Values values, Supplier<int[]> indexes, int count) {
        ColumnChunkStatistics own = new ColumnChunkStatistics(bounds.type());
        own.add(values, indexes, count);
        bounds.mergeStatistics(own.bounds);
        isUnordered |= own.isUnordered;
        return own.toFooter();
    }

    /** Readers disagree on where NaN sorts, and on the order of INT96, so a chunk that has either gets no bounds. */
    org.apache.parquet.format.Statistics toFooter() {
        return isUnordered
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
        isUnordered |= Double.isNaN(min);
        // The format wants a bound of zero to cover both zeros.
        for (double bound : new double[] {min == 0 ? -0.0 : min, max == 0 ? 0.0 : max}) {
            if (single) {
                bounds.updateStats((float) bound);
            } else {
                bounds.updateStats(bound);
            }
        }
    }

    /**
     * Finds the bounds of binaries. Most values are ruled out by comparing one word: the eight bytes after the prefix
     * that the two bounds share, which is long in URLs.
     */
    private void addBinaries(Values values, int[] indexes, int count) {
        // A decimal's first byte has a sign. Its width is fixed, so the rest of it sorts as any other binary does.
        boolean signed = bounds.type().getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation;
        int min = indexes[0];
        int max = min;
        for (int i = 1; i < count; i++) {
            i = skipBetween(values, min, max, signed, indexes, i, count);
            if (i < count && compare(values, indexes[i], min, signed) < 0) {
                min = indexes[i];
            } else if (i < count && compare(values, indexes[i], max, signed) > 0) {
                max = indexes[i];
            }
        }
        addBinary(values, min);
        addBinary(values, max);
    }

    private void addBinary(Values values, int index) {
        int from = values.offsets()[index];
        bounds.updateStats(Binary.fromReusedByteArray(values.bytes(), from, values.offsets()[index + 1] - from));
    }

    /**
     * Returns the first position in {@code indexes[from .. to)} whose value may be below {@code min} or above
     * {@code max}.
     */
    private static int skipBetween(Values values, int min, int max, boolean signed, int[] indexes, int from, int to) {
        byte[] bytes = values.bytes();
        int[] offsets = values.offsets();
        int first = offsets[min];
        int common =
                Math.max(0, Arrays.mismatch(bytes, first, offsets[min + 1], bytes, offsets[max], offsets[max + 1]));
        long flip = signed && common == 0 ? 0 : Long.MIN_VALUE;
        long low = word(bytes, first + common, offsets[min + 1]) ^ flip;
        long high = word(bytes, offsets[max] + common, offsets[max + 1]) ^ flip;
        for (int i = from; i < to; i++) {
            int start = offsets[indexes[i]];
            int end = offsets[indexes[i] + 1];
            if (common > 0 && (end - start < common || !Words.equal(bytes, first, bytes, start, common))) {
                return i;
            }
            long word = word(bytes, start + common, end) ^ flip;
            if ((word <= low || word >= high) && !values.areEqual(indexes[i], word <= low ? min : max)) {
                return i;
            }
        }
        return to;
    }

    /** Up to eight bytes as a big-endian number. */
    private static long word(byte[] bytes, int from, int to) {
        long word = Words.get(bytes, from);
        return Long.reverseBytes(to - from >= Long.BYTES ? word : word & Words.mask(to - from));
    }

    private static int compare(Values values, int one, int other, boolean signed) {
        byte[] bytes = values.bytes();
        int[] offsets = values.offsets();
        return signed && bytes[offsets[one]] != bytes[offsets[other]]
                ? Byte.compare(bytes[offsets[one]], bytes[offsets[other]])
                : Arrays.compareUnsigned(
                        bytes, offsets[one], offsets[one + 1], bytes, offsets[other], offsets[other + 1]);
    }
}
