package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.NanoBytes;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.spark.shim.NanoTimes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Presents the join's output to Spark's operators as columnar batches. No value is copied: a vector looks each up in
 * its side's batch when Spark's generated code asks for it. For use in one task.
 */
public final class OutputVectors {
    private OutputVectors() {}

    /** Returns the same batch each time, which is valid until the next is asked for. */
    public static Iterator<ColumnarBatch> of(OutputBatches outputs, Both<SideLayout> layouts, List<Attribute> columns) {
        Vector[] vectors =
                columns.stream().map(column -> new Vector(column, layouts)).toArray(Vector[]::new);
        ColumnarBatch batch = new ColumnarBatch(vectors);
        return Iterators.map(new ListedPairs(outputs), pairs -> {
            for (Vector vector : vectors) {
                vector.pointAt(pairs);
            }
            batch.setNumRows(pairs.count());
            return batch;
        });
    }

    /** Nested values are opaque to the join, and can be handed on only in rows. */
    public static boolean supports(DataType type) {
        return !(type instanceof UserDefinedType<?>) && ValueEncoding.of(type) != ValueEncoding.OPAQUE;
    }

    /** One column of one side, at some positions. */
    private static class Vector extends ColumnVector {
        private final Side side;
        private final int ordinal;
        private int[] positions;
        private int rows;
        private boolean padded;
        private boolean[] nulls;
        private Column column;
        private long[] longs;
        private final Vector timeParts;

        Vector(Attribute attribute, Both<SideLayout> layouts) {
            super(attribute.dataType());
            side = ordinalIn(layouts.left(), attribute) >= 0 ? Side.LEFT : Side.RIGHT;
            ordinal = ordinalIn(layouts.on(side), attribute);
            timeParts = NanoTimes.is(attribute.dataType()) ? new TimeParts(this) : null;
        }

        private Vector(Vector parent) {
            super(parent.dataType());
            side = parent.side;
            ordinal = parent.ordinal;
            timeParts = null;
        }

        private static int ordinalIn(SideLayout layout, Attribute attribute) {
            return layout.scanned().stream().map(Attribute::exprId).toList().indexOf(attribute.exprId());
        }

        void pointAt(RowPairs pairs) {
            positions = pairs.positions(side);
            rows = pairs.count();
            padded = rows == 0 || positions[0] == RowPairs.PADDING;
            if (!padded) {
                column = pairs.batch(side).column(ordinal);
                nulls = column.nulls();
                longs = column instanceof LongColumn values ? values.values() : null;
            }
        }

        @Override
        public boolean isNullAt(int row) {
            return padded || (nulls != null && nulls[positions[row]]);
        }

        @Override
        public boolean hasNull() {
            return numNulls() > 0;
        }

        @Override
        public int numNulls() {
            return (int) IntStream.range(0, rows).filter(this::isNullAt).count();
        }

        @Override
        public long getLong(int row) {
            return padded ? 0 : longs[positions[row]];
        }

        @Override
        public boolean getBoolean(int row) {
            return getLong(row) != 0;
        }

        @Override
        public byte getByte(int row) {
            return (byte) getLong(row);
        }

        @Override
        public short getShort(int row) {
            return (short) getLong(row);
        }

        @Override
        public int getInt(int row) {
            return (int) getLong(row);
        }

        @Override
        public float getFloat(int row) {
            return Float.intBitsToFloat(getInt(row));
        }

        @Override
        public double getDouble(int row) {
            return Double.longBitsToDouble(getLong(row));
        }

        @Override
        public Decimal getDecimal(int row, int precision, int scale) {
            if (isNullAt(row)) {
                return null;
            }
            return longs != null
                    ? Decimal.createUnsafe(getLong(row), precision, scale)
                    : Decimal.apply(new BigDecimal(new BigInteger(getBinary(row)), scale), precision, scale);
        }

        @Override
        public UTF8String getUTF8String(int row) {
            if (isNullAt(row)) {
                return null;
            }
            if (column instanceof DictionaryColumn encoded) {
                int id = encoded.ids()[positions[row]];
                return id == Dictionary.ABSENT
                        ? string(encoded.others(), positions[row])
                        : string(encoded.dictionary().entries(), id);
            }
            return string((BytesColumn) column, positions[row]);
        }

        private static UTF8String string(BytesColumn values, int position) {
            return UTF8String.fromBytes(values.bytes(), values.offsets()[position], values.length(position));
        }

        @Override
        public byte[] getBinary(int row) {
            return isNullAt(row) ? null : getUTF8String(row).copy().getBytes();
        }

        @Override
        public ColumnarArray getArray(int row) {
            throw new UnsupportedOperationException("not nested");
        }

        @Override
        public ColumnarMap getMap(int row) {
            throw new UnsupportedOperationException("not nested");
        }

        @Override
        public ColumnVector getChild(int child) {
            return Objects.requireNonNull(timeParts, "not nested");
        }

        @Override
        public void close() {}
    }

    /** Both children through which Spark reads a time in nanoseconds: a long of microseconds, and a short of the rest. */
    private static final class TimeParts extends Vector {
        private final Vector times;

        TimeParts(Vector times) {
            super(times);
            this.times = times;
        }

        @Override
        public long getLong(int row) {
            BytesColumn values = (BytesColumn) times.column;
            int position = times.positions[row];
            return NanoBytes.micros(values.bytes(), values.offsets()[position], values.length(position));
        }

        @Override
        public short getShort(int row) {
            BytesColumn values = (BytesColumn) times.column;
            int position = times.positions[row];
            return (short) NanoBytes.nanos(values.bytes(), values.offsets()[position], values.length(position));
        }
    }
}
