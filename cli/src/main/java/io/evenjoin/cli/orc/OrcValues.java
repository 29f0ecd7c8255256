package io.evenjoin.cli.orc;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hive.ql.exec.vector.BytesColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DecimalColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DoubleColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ListColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.LongColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.MapColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.MultiValuedColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.StructColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.TypeDescription;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.ArrayBasedMapData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** Makes the functions that give a position's value in ORC's vectors, as Spark holds it. */
record OrcValues(Path file) {
    private static final int NANOS_PER_MICRO = 1000;
    private static final int MICROS_PER_MILLI = 1000;

    /** A field that the file lacks is null. */
    IntFunction<InternalRow> fields(ColumnVector[] vectors, TypeDescription stored, StructType wanted) {
        List<String> names = stored.getFieldNames();
        List<IntFunction<Object>> fields = Stream.of(wanted.fields())
                .map(field -> ColumnNames.find(field.name(), names)
                        .map(names::indexOf)
                        .map(i -> nullable(vectors[i], stored.getChildren().get(i), field.dataType()))
                        .orElse(at -> null))
                .toList();
        return at -> {
            Object[] values = new Object[fields.size()];
            Arrays.setAll(values, i -> fields.get(i).apply(at));
            return new GenericInternalRow(values);
        };
    }

    private IntFunction<Object> nullable(ColumnVector vector, TypeDescription stored, DataType wanted) {
        IntFunction<?> present = present(vector, stored, wanted);
        return position -> {
            int at = vector.isRepeating ? 0 : position;
            return vector.noNulls || !vector.isNull[at] ? present.apply(at) : null;
        };
    }

    private IntFunction<?> present(ColumnVector vector, TypeDescription stored, DataType wanted) {
        List<TypeDescription> inner = stored.getChildren();
        return switch (stored.getCategory()) {
            case BOOLEAN -> at -> ((LongColumnVector) vector).vector[at] != 0;
            case BYTE -> at -> (byte) ((LongColumnVector) vector).vector[at];
            case SHORT -> at -> (short) ((LongColumnVector) vector).vector[at];
            case INT, DATE -> at -> (int) ((LongColumnVector) vector).vector[at];
            case LONG -> at -> ((LongColumnVector) vector).vector[at];
            case FLOAT -> at -> (float) ((DoubleColumnVector) vector).vector[at];
            case DOUBLE -> at -> ((DoubleColumnVector) vector).vector[at];
            case STRING, VARCHAR, CHAR -> at -> UTF8String.fromBytes(bytes((BytesColumnVector) vector, at));
            case BINARY -> at -> bytes((BytesColumnVector) vector, at);
            case DECIMAL ->
                at -> Decimal.apply(
                        ((DecimalColumnVector) vector)
                                .vector[at]
                                .getHiveDecimal()
                                .bigDecimalValue(),
                        stored.getPrecision(),
                        stored.getScale());
            case TIMESTAMP, TIMESTAMP_INSTANT -> at -> micros((TimestampColumnVector) vector, at, stored);
            case STRUCT -> fields(((StructColumnVector) vector).fields, stored, (StructType) wanted);
            case LIST -> {
                ListColumnVector lists = (ListColumnVector) vector;
                IntFunction<Object> elements = nullable(lists.child, inner.get(0), ((ArrayType) wanted).elementType());
                yield at -> array(lists, at, elements);
            }
            case MAP -> {
                MapColumnVector maps = (MapColumnVector) vector;
                IntFunction<Object> keys = nullable(maps.keys, inner.get(0), ((MapType) wanted).keyType());
                IntFunction<Object> values = nullable(maps.values, inner.get(1), ((MapType) wanted).valueType());
                yield at -> new ArrayBasedMapData(array(maps, at, keys), array(maps, at, values));
            }
            default -> throw unreadable(stored, "the type " + stored);
        };
    }

    /** The milliseconds include those of the nanoseconds, which Arrow makes negative before 1970. */
    private long micros(TimestampColumnVector times, int at, TypeDescription column) {
        if (times.nanos[at] % NANOS_PER_MICRO != 0) {
            throw unreadable(column, "nanoseconds");
        }
        return Math.addExact(
                Math.multiplyExact(times.time[at], MICROS_PER_MILLI),
                times.nanos[at] / NANOS_PER_MICRO % MICROS_PER_MILLI);
    }

    private static byte[] bytes(BytesColumnVector all, int at) {
        return all.length[at] == 0
                ? new byte[0]
                : Arrays.copyOfRange(all.vector[at], all.start[at], all.start[at] + all.length[at]);
    }

    private static GenericArrayData array(MultiValuedColumnVector all, int at, IntFunction<Object> elements) {
        Object[] values = new Object[(int) all.lengths[at]];
        Arrays.setAll(values, i -> elements.apply((int) all.offsets[at] + i));
        return new GenericArrayData(values);
    }

    private EvenJoinException unreadable(TypeDescription column, String what) {
        return new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                "The column '%s' of %s has %s, which cannot be read from ORC."
                        .formatted(column.getFullFieldName(), file, what),
                "Leave the column out, as with --select, or convert the table to Parquet.");
    }
}
