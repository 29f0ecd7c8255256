package io.evenjoin.storage.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.evenjoin.core.batch.RowSelector.Range;
import java.nio.ByteBuffer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * Judges a column chunk by its {@linkplain TrustedStatistics trusted} bounds. It takes only signed integers, since no value
 * of theirs lies outside the order, as a NaN does.
 */
final class IntegerBounds {
    private static final long MICROS_PER_MILLI = 1000;

    private IntegerBounds() {}

    /** Whether the chunk is known to have no value in the range. */
    static boolean exclude(TrustedStatistics trusted, Footer.Source source, RowGroup group, Range range) {
        SchemaElement column = source.element();
        ColumnMetaData chunk = group.getColumns().get(source.chunkIndex()).getMeta_data();
        boolean isMillis = source.conversion() == Conversion.MILLIS_TO_MICROS;
        if ((source.conversion() != Conversion.NONE && !isMillis)
                || !TrustedStatistics.isSignedInteger(column)
                || !chunk.isSetStatistics()
                || !trusted.include(column, chunk)) {
            return false;
        }
        Statistics statistics = chunk.getStatistics();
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
