package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.result.RowPairs;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.MutableAny;
import org.apache.spark.sql.catalyst.expressions.MutableBoolean;
import org.apache.spark.sql.catalyst.expressions.MutableByte;
import org.apache.spark.sql.catalyst.expressions.MutableDouble;
import org.apache.spark.sql.catalyst.expressions.MutableFloat;
import org.apache.spark.sql.catalyst.expressions.MutableInt;
import org.apache.spark.sql.catalyst.expressions.MutableLong;
import org.apache.spark.sql.catalyst.expressions.MutableShort;
import org.apache.spark.sql.catalyst.expressions.MutableValue;
import org.apache.spark.sql.catalyst.expressions.SpecificInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** Presents one row of a batch at a time to Spark's expressions. Only the wanted columns are read. */
public final class RowView {
    private final DataType[] types;
    private final ValueEncoding[] encodings;
    private final int[] wanted;
    private final SpecificInternalRow row;
    private final UnsafeRow opaque = new UnsafeRow(1);

    public RowView(List<? extends Expression> columns, Predicate<Expression> isWanted) {
        types = columns.stream()
                .map(column -> ValueEncoding.stored(column.dataType()))
                .toArray(DataType[]::new);
        encodings = Arrays.stream(types).map(ValueEncoding::of).toArray(ValueEncoding[]::new);
        wanted = IntStream.range(0, types.length)
                .filter(column -> isWanted.test(columns.get(column)))
                .toArray();
        row = new SpecificInternalRow(
                Arrays.stream(encodings).map(RowView::cell).toArray(MutableValue[]::new));
    }

    /** A view of those columns that the expressions read. */
    public static RowView of(List<Attribute> columns, List<? extends Expression> expressions) {
        return new RowView(
                columns,
                column ->
                        expressions.stream().anyMatch(each -> each.references().contains((Attribute) column)));
    }

    /** Returns the same mutable row each time. {@link RowPairs#PADDING} gives a row of nulls. */
    public InternalRow at(Batch batch, int position) {
        for (int ordinal : wanted) {
            Column column = batch.column(ordinal);
            if (position == RowPairs.PADDING || column.isNull(position)) {
                row.setNullAt(ordinal);
            } else if (column instanceof LongColumn longs) {
                setLong(ordinal, longs.values()[position]);
            } else if (column instanceof DictionaryColumn encoded) {
                int id = encoded.ids()[position];
                boolean isEntry = id != Dictionary.ABSENT;
                setBytes(ordinal, isEntry ? encoded.dictionary().entries() : encoded.others(), isEntry ? id : position);
            } else {
                setBytes(ordinal, (BytesColumn) column, position);
            }
        }
        return row;
    }

    private void setBytes(int ordinal, BytesColumn column, int position) {
        row.update(ordinal, valueOf(ordinal, column.bytes(), column.offsets()[position], column.length(position)));
    }

    private void setLong(int ordinal, long value) {
        switch (encodings[ordinal]) {
            case BOOLEAN -> row.setBoolean(ordinal, value != 0);
            case BYTE -> row.setByte(ordinal, (byte) value);
            case SHORT -> row.setShort(ordinal, (short) value);
            case INT -> row.setInt(ordinal, (int) value);
            case FLOAT -> row.setFloat(ordinal, Float.intBitsToFloat((int) value));
            case DOUBLE -> row.setDouble(ordinal, Double.longBitsToDouble(value));
            case DECIMAL -> {
                DecimalType type = (DecimalType) types[ordinal];
                row.update(ordinal, Decimal.createUnsafe(value, type.precision(), type.scale()));
            }
            case LONG -> row.setLong(ordinal, value);
            default -> throw new IllegalStateException(encodings[ordinal] + " is not held as a number");
        }
    }

    private Object valueOf(int ordinal, byte[] bytes, int from, int length) {
        return switch (encodings[ordinal]) {
            case STRING -> UTF8String.fromBytes(bytes, from, length);
            case BINARY -> Arrays.copyOfRange(bytes, from, from + length);
            case WIDE_DECIMAL -> {
                DecimalType type = (DecimalType) types[ordinal];
                yield StoredValues.decimal(bytes, from, length, type.precision(), type.scale());
            }
            case NANOS -> StoredValues.time(bytes, from, length);
            case OPAQUE -> {
                opaque.pointTo(bytes, (long) Platform.BYTE_ARRAY_OFFSET + from, length);
                yield opaque.get(0, types[ordinal]);
            }
            default -> throw new IllegalStateException(encodings[ordinal] + " is not held as bytes");
        };
    }

    private static MutableValue cell(ValueEncoding encoding) {
        return switch (encoding) {
            case BOOLEAN -> new MutableBoolean();
            case BYTE -> new MutableByte();
            case SHORT -> new MutableShort();
            case INT -> new MutableInt();
            case LONG -> new MutableLong();
            case FLOAT -> new MutableFloat();
            case DOUBLE -> new MutableDouble();
            case DECIMAL, WIDE_DECIMAL, NANOS, STRING, BINARY, OPAQUE -> new MutableAny();
        };
    }
}
