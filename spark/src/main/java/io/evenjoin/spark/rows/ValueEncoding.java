package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.spark.shim.NanoTimes;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.types.PhysicalBinaryType;
import org.apache.spark.sql.catalyst.types.PhysicalBooleanType;
import org.apache.spark.sql.catalyst.types.PhysicalByteType;
import org.apache.spark.sql.catalyst.types.PhysicalDataType;
import org.apache.spark.sql.catalyst.types.PhysicalDoubleType;
import org.apache.spark.sql.catalyst.types.PhysicalFloatType;
import org.apache.spark.sql.catalyst.types.PhysicalIntegerType;
import org.apache.spark.sql.catalyst.types.PhysicalLongType;
import org.apache.spark.sql.catalyst.types.PhysicalShortType;
import org.apache.spark.sql.catalyst.types.PhysicalStringType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.UserDefinedType;

/** How the values of a Spark type are held in a column of a batch. */
public enum ValueEncoding {
    BOOLEAN(ColumnType.LONG, PhysicalBooleanType.class),
    BYTE(ColumnType.LONG, PhysicalByteType.class),
    SHORT(ColumnType.LONG, PhysicalShortType.class),
    INT(ColumnType.LONG, PhysicalIntegerType.class),
    LONG(ColumnType.LONG, PhysicalLongType.class),
    FLOAT(ColumnType.LONG, PhysicalFloatType.class),
    DOUBLE(ColumnType.LONG, PhysicalDoubleType.class),
    DECIMAL(ColumnType.LONG, Void.class),
    WIDE_DECIMAL(ColumnType.BYTES, Void.class),
    /** See {@link io.evenjoin.core.batch.NanoBytes}. */
    NANOS(ColumnType.BYTES, Void.class),
    STRING(ColumnType.BYTES, PhysicalStringType.class),
    BINARY(ColumnType.BYTES, PhysicalBinaryType.class),
    /** Anything else: the bytes of an UnsafeRow with that one field. */
    OPAQUE(ColumnType.BYTES, Void.class);

    private final ColumnType columnType;
    private final Class<?> physicalType;

    ValueEncoding(ColumnType columnType, Class<?> physicalType) {
        this.columnType = columnType;
        this.physicalType = physicalType;
    }

    public static ValueEncoding of(DataType type) {
        if (stored(type) instanceof DecimalType decimal) {
            return decimal.precision() <= Decimal.MAX_LONG_DIGITS() ? DECIMAL : WIDE_DECIMAL;
        }
        if (NanoTimes.is(stored(type))) {
            return NANOS;
        }
        PhysicalDataType physical = PhysicalDataType.apply(stored(type));
        for (ValueEncoding encoding : values()) {
            if (encoding.physicalType.isInstance(physical)) {
                return encoding;
            }
        }
        return OPAQUE;
    }

    public ColumnType columnType() {
        return columnType;
    }

    public static List<ColumnType> columnTypes(List<? extends Expression> columns) {
        return columns.stream().map(column -> of(column.dataType()).columnType).toList();
    }

    /** The type as Spark holds it in a row. */
    public static DataType stored(DataType type) {
        return type instanceof UserDefinedType<?> defined ? stored(defined.sqlType()) : type;
    }
}
