package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.NanoBytes;
import io.evenjoin.spark.shim.NanoTimes;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** Copies one field of Spark's rows into a column. {@link RowView} is its inverse. */
public final class ColumnFiller {
    /** Up to this length, a loop over words is faster than a call that copies memory. */
    private static final int MAX_BYTES_BY_WORDS = 64;

    private final int ordinal;
    private final DataType type;
    private final ValueEncoding encoding;
    private final Column.Builder column;
    private final UnsafeProjection asOpaque;

    ColumnFiller(int ordinal, DataType type, Column.Builder column) {
        this.ordinal = ordinal;
        this.type = ValueEncoding.stored(type);
        this.column = column;
        encoding = ValueEncoding.of(type);
        asOpaque = encoding == ValueEncoding.OPAQUE
                ? Expressions.projection(List.of(new BoundReference(ordinal, this.type, true)))
                : null;
    }

    void append(InternalRow row) {
        if (row.isNullAt(ordinal)) {
            column.appendNull();
        } else if (column instanceof LongColumn.Builder longs) {
            longs.appendValue(longOf(row, ordinal, type, encoding));
        } else {
            appendBytes(row, (BytesColumn.Builder) column);
        }
    }

    /** The same as {@link #append}, but it reads the common types from the row's bytes, without making an object. */
    void appendUnsafe(UnsafeRow row) {
        if (row.isNullAt(ordinal)) {
            column.appendNull();
        } else if (encoding == ValueEncoding.LONG || encoding == ValueEncoding.DECIMAL) {
            ((LongColumn.Builder) column).appendValue(row.getLong(ordinal));
        } else if (encoding == ValueEncoding.INT) {
            ((LongColumn.Builder) column).appendValue(row.getInt(ordinal));
        } else if (encoding == ValueEncoding.STRING || encoding == ValueEncoding.BINARY) {
            long offsetAndLength = row.getLong(ordinal);
            appendPadded(row.getBaseObject(), row.getBaseOffset() + (offsetAndLength >> Integer.SIZE), (int)
                    offsetAndLength);
        } else {
            append(row);
        }
    }

    /** An unsafe row pads each value to whole words, and a column has slack after its last. */
    private void appendPadded(Object base, long offset, int length) {
        BytesColumn.Builder bytes = (BytesColumn.Builder) column;
        if (length > MAX_BYTES_BY_WORDS) {
            append(bytes, base, offset, length);
            return;
        }
        long to = (long) Platform.BYTE_ARRAY_OFFSET + bytes.appendValue(length);
        byte[] target = bytes.bytes();
        for (long done = 0; done < length; done += Long.BYTES) {
            Platform.putLong(target, to + done, Platform.getLong(base, offset + done));
        }
    }

    /** A value of fixed width, as a column holds it. */
    public static long longOf(InternalRow row, int ordinal, DataType type, ValueEncoding encoding) {
        return switch (encoding) {
            case BOOLEAN -> row.getBoolean(ordinal) ? 1 : 0;
            case BYTE -> row.getByte(ordinal);
            case SHORT -> row.getShort(ordinal);
            case INT -> row.getInt(ordinal);
            case FLOAT -> Float.floatToRawIntBits(row.getFloat(ordinal));
            case DOUBLE -> Double.doubleToRawLongBits(row.getDouble(ordinal));
            case DECIMAL -> decimalOf(row, ordinal, type).toUnscaledLong();
            case LONG -> row.getLong(ordinal);
            default -> throw new IllegalArgumentException(encoding + " is not held as a number");
        };
    }

    private void appendBytes(InternalRow row, BytesColumn.Builder bytes) {
        switch (encoding) {
            case STRING -> {
                UTF8String text = row.getUTF8String(ordinal);
                append(bytes, text.getBaseObject(), text.getBaseOffset(), text.numBytes());
            }
            case BINARY -> append(bytes, row.getBinary(ordinal));
            case WIDE_DECIMAL ->
                append(
                        bytes,
                        decimalOf(row, ordinal, type)
                                .toJavaBigDecimal()
                                .unscaledValue()
                                .toByteArray());
            case NANOS -> {
                Object time = NanoTimes.in(row, ordinal, type);
                NanoBytes.append(bytes, NanoTimes.micros(time), NanoTimes.nanos(time));
            }
            case OPAQUE -> {
                UnsafeRow value = asOpaque.apply(row);
                append(bytes, value.getBaseObject(), value.getBaseOffset(), value.getSizeInBytes());
            }
            default -> throw new IllegalStateException(encoding + " is not held as bytes");
        }
    }

    /** Rescales the decimal, because a source may give one at another scale than its type's. */
    private static Decimal decimalOf(InternalRow row, int ordinal, DataType type) {
        DecimalType decimalType = (DecimalType) type;
        Decimal value = row.getDecimal(ordinal, decimalType.precision(), decimalType.scale());
        return value.scale() == decimalType.scale()
                ? value
                : Decimal.apply(value.toJavaBigDecimal(), decimalType.precision(), decimalType.scale());
    }

    private static void append(BytesColumn.Builder bytes, byte[] value) {
        append(bytes, value, Platform.BYTE_ARRAY_OFFSET, value.length);
    }

    private static void append(BytesColumn.Builder bytes, Object base, long offset, int length) {
        int at = bytes.appendValue(length);
        Platform.copyMemory(base, offset, bytes.bytes(), (long) Platform.BYTE_ARRAY_OFFSET + at, length);
    }
}
