package io.evenjoin.storage.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.evenjoin.core.batch.RowSelector.Range;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * Judges a column chunk by the bounds in its statistics. It takes only signed integers, with the dates, times and
 * decimals that are stored as such. All writers order those alike, and no value of theirs lies outside the order, as a
 * NaN does.
 */
final class IntegerBounds {
    private static final long MICROS_PER_MILLI = 1000;

    private static final Set<ConvertedType> SIGNED = EnumSet.of(
            ConvertedType.INT_8,
            ConvertedType.INT_16,
            ConvertedType.INT_32,
            ConvertedType.INT_64,
            ConvertedType.DATE,
            ConvertedType.TIMESTAMP_MILLIS,
            ConvertedType.TIMESTAMP_MICROS,
            ConvertedType.DECIMAL);

    private IntegerBounds() {}

    /** Whether the chunk is known to have no value in the range. */
    static boolean exclude(Footer.Source source, RowGroup group, Range range) {
        SchemaElement column = source.element();
        boolean isMillis = source.conversion() == Conversion.MILLIS_TO_MICROS;
        if ((source.conversion() != Conversion.NONE && !isMillis)
                || (column.getType() != Type.INT32 && column.getType() != Type.INT64)
                || (column.isSetConverted_type() && !SIGNED.contains(column.getConverted_type()))) {
            return false;
        }
        Statistics statistics =
                group.getColumns().get(source.chunkIndex()).getMeta_data().getStatistics();
        if (statistics == null) {
            return false;
        }
        int widthBytes = column.getType() == Type.INT32 ? Integer.BYTES : Long.BYTES;
        byte[] min = statistics.isSetMin_value() ? statistics.getMin_value() : statistics.getMin();
        byte[] max = statistics.isSetMax_value() ? statistics.getMax_value() : statistics.getMax();
        if (min == null || max == null || min.length != widthBytes || max.length != widthBytes) {
            return false;
        }
        long unit = isMillis ? MICROS_PER_MILLI : 1;
        return number(min) <= number(max)
                && (number(max) < Math.floorDiv(range.min(), unit) || number(min) > Math.floorDiv(range.max(), unit));
    }

    private static long number(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        return bytes.length == Integer.BYTES ? buffer.getInt() : buffer.getLong();
    }
}
