package io.evenjoin.cli.join;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.CatalystRules;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;

/** One key column of one side. */
record KeyColumn(String name, Column column, DataType type) {
    void requireComparableWith(KeyColumn right) {
        if (!comparable(type, right.type)) {
            throw new EvenJoinException(
                    ErrorCode.INCOMPARABLE_KEYS,
                    "The left key '%s' (%s) cannot be compared with the right key '%s' (%s)."
                            .formatted(name, type.simpleString(), right.name, right.type.simpleString()),
                    "Choose other keys, or convert one of them to the other's type. For a CSV or JSON, give the type, as in --left-option 'schema=id STRING'.");
        }
    }

    /** For a column of text that has only nulls. */
    KeyColumn withTypeOf(KeyColumn other) {
        return Cast.canAnsiCast(type, other.type) && !comparable(type, other.type)
                ? new KeyColumn(name, column.cast(other.type), other.type)
                : this;
    }

    /** The column to compare. Without ANSI mode, Spark would round an integer beside a float to a float. */
    Column comparedWith(KeyColumn other) {
        DataType widened = widened(type, other.type);
        return widened.equals(type) ? column : column.cast(widened);
    }

    private static DataType widened(DataType one, DataType other) {
        if (one instanceof ArrayType ones && other instanceof ArrayType others) {
            return new ArrayType(widened(ones.elementType(), others.elementType()), ones.containsNull());
        }
        if (one instanceof StructType ones && other instanceof StructType others) {
            StructField[] fields = ones.fields().clone();
            Arrays.setAll(
                    fields,
                    i -> new StructField(
                            fields[i].name(),
                            widened(fields[i].dataType(), others.fields()[i].dataType()),
                            fields[i].nullable(),
                            fields[i].metadata()));
            return new StructType(fields);
        }
        return one instanceof FloatType && other instanceof NumericType && !(other instanceof FloatType)
                ? DataTypes.DoubleType
                : one;
    }

    /**
     * Whether two key types may be compared. Spark would also compare text with a number, and fail on the first row
     * that is not numeric.
     */
    private static boolean comparable(DataType one, DataType other) {
        if (one instanceof ArrayType ones && other instanceof ArrayType others) {
            return comparable(ones.elementType(), others.elementType());
        }
        if (one instanceof StructType ones && other instanceof StructType others) {
            return Arrays.equals(ones.names(), others.names(), String.CASE_INSENSITIVE_ORDER)
                    && IntStream.range(0, ones.length())
                            .allMatch(i -> comparable(ones.fields()[i].dataType(), others.fields()[i].dataType()));
        }
        Optional<DecimalType> oneNumber = CatalystRules.asDecimal(one);
        Optional<DecimalType> otherNumber = CatalystRules.asDecimal(other);
        if (oneNumber.isPresent() && otherNumber.isPresent()) {
            return fitOneDecimal(oneNumber.get(), otherNumber.get());
        }
        return RowOrdering.isOrderable(one)
                && RowOrdering.isOrderable(other)
                && (one instanceof NullType || other instanceof NullType || family(one) == family(other));
    }

    /** Whether one decimal type holds the values of both. If not, Spark rounds the finer one, and 0.4 would match 0. */
    private static boolean fitOneDecimal(DecimalType one, DecimalType other) {
        int wholeDigits = Math.max(one.precision() - one.scale(), other.precision() - other.scale());
        return wholeDigits + Math.max(one.scale(), other.scale()) <= DecimalType.MAX_PRECISION();
    }

    private static Class<?> family(DataType type) {
        if (type instanceof NumericType) {
            return NumericType.class;
        }
        if (type instanceof StringType) {
            return StringType.class;
        }
        return CatalystRules.isDatetime(type) ? TimestampType.class : type.getClass();
    }
}
