package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Shape;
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
public enum Encoding {
    BOOLEAN(Shape.LONG, PhysicalBooleanType.class),
    BYTE(Shape.LONG, PhysicalByteType.class),
    SHORT(Shape.LONG, PhysicalShortType.class),
    INT(Shape.LONG, PhysicalIntegerType.class),
    LONG(Shape.LONG, PhysicalLongType.class),
    FLOAT(Shape.LONG, PhysicalFloatType.class),
    DOUBLE(Shape.LONG, PhysicalDoubleType.class),
    DECIMAL(Shape.LONG, Void.class),
    WIDE_DECIMAL(Shape.BYTES, Void.class),
    STRING(Shape.BYTES, PhysicalStringType.class),
    BINARY(Shape.BYTES, PhysicalBinaryType.class),
    /** Anything else: the bytes of an UnsafeRow with that one field. */
    OPAQUE(Shape.BYTES, Void.class);

    private final Shape shape;
    private final Class<?> physicalType;

    Encoding(Shape shape, Class<?> physicalType) {
        this.shape = shape;
        this.physicalType = physicalType;
    }

    public static Encoding of(DataType type) {
        if (stored(type) instanceof DecimalType decimal) {
            return decimal.precision() <= Decimal.MAX_LONG_DIGITS() ? DECIMAL : WIDE_DECIMAL;
        }
        PhysicalDataType physical = PhysicalDataType.apply(stored(type));
        for (Encoding encoding : values()) {
            if (encoding.physicalType.isInstance(physical)) {
                return encoding;
            }
        }
        return OPAQUE;
    }

    public Shape shape() {
        return shape;
    }

    public static List<Shape> shapes(List<? extends Expression> columns) {
        return columns.stream().map(column -> of(column.dataType()).shape).toList();
    }

    /** The type as Spark holds it in a row. */
    static DataType stored(DataType type) {
        return type instanceof UserDefinedType<?> defined ? stored(defined.sqlType()) : type;
    }
}
