package io.evenjoin.cli.schema;

import static org.apache.spark.sql.types.DataTypes.ByteType;
import static org.apache.spark.sql.types.DataTypes.DateType;
import static org.apache.spark.sql.types.DataTypes.DoubleType;
import static org.apache.spark.sql.types.DataTypes.FloatType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.NullType;
import static org.apache.spark.sql.types.DataTypes.ShortType;
import static org.apache.spark.sql.types.DataTypes.TimestampNTZType;

import io.evenjoin.spark.shim.CatalystRules;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampLTZNanosType;
import org.apache.spark.sql.types.TimestampNTZNanosType;

/** The widenings of Spark 4's Parquet reader, none of which changes a value. */
final class Widening {
    private static final int NANO_DIGITS = 9;

    /** In each, a type holds all values of those before it. */
    private static final List<List<DataType>> CHAINS = List.of(
            List.of(ByteType, ShortType, IntegerType, LongType),
            List.of(DateType, TimestampNTZType, new TimestampNTZNanosType(NANO_DIGITS)),
            List.of(DataTypes.TimestampType, new TimestampLTZNanosType(NANO_DIGITS)));

    private static final Set<DataType> EXACT_AS_DOUBLE =
            Set.of(ByteType, ShortType, IntegerType, FloatType, DoubleType);

    private Widening() {}

    /** The type that holds every value of these, if there is one. A struct gets the fields of all. */
    static Optional<DataType> commonType(Stream<DataType> all) {
        List<DataType> types =
                all.filter(type -> !type.equals(NullType)).distinct().toList();
        if (types.size() <= 1) {
            return Optional.of(types.isEmpty() ? NullType : types.get(0));
        }
        if (types.stream().allMatch(StructType.class::isInstance)) {
            return ofStructs(types);
        }
        if (types.stream().allMatch(ArrayType.class::isInstance)) {
            return commonType(types.stream().map(type -> ((ArrayType) type).elementType()))
                    .map(DataTypes::createArrayType);
        }
        if (types.stream().allMatch(MapType.class::isInstance)) {
            return commonType(types.stream().map(type -> ((MapType) type).keyType()))
                    .flatMap(key -> commonType(types.stream().map(type -> ((MapType) type).valueType()))
                            .map(value -> DataTypes.createMapType(key, value)));
        }
        if (types.contains(DoubleType) && EXACT_AS_DOUBLE.containsAll(types)) {
            return Optional.of(DoubleType);
        }
        return CHAINS.stream()
                .filter(chain -> chain.containsAll(types))
                .findFirst()
                .flatMap(chain -> types.stream().max(Comparator.comparingInt(chain::indexOf)))
                .or(() -> ofExactNumbers(types));
    }

    private static Optional<DataType> ofStructs(List<DataType> types) {
        StructType merged = new StructType();
        for (List<StructField> fields :
                byName(types.stream().flatMap(type -> Stream.of(((StructType) type).fields())), StructField::name)) {
            Optional<DataType> type = commonType(fields.stream().map(StructField::dataType));
            if (type.isEmpty()) {
                return type;
            }
            merged = merged.add(fields.get(0).name(), type.get());
        }
        return Optional.of(merged);
    }

    private static Optional<DataType> ofExactNumbers(List<DataType> types) {
        int wholeDigits = 0;
        int scale = 0;
        for (DataType type : types) {
            Optional<DecimalType> decimal = CatalystRules.asDecimal(type);
            if (decimal.isEmpty()) {
                return Optional.empty();
            }
            wholeDigits = Math.max(
                    wholeDigits, decimal.get().precision() - decimal.get().scale());
            scale = Math.max(scale, decimal.get().scale());
        }
        return wholeDigits + scale <= DecimalType.MAX_PRECISION()
                ? Optional.of(new DecimalType(wholeDigits + scale, scale))
                : Optional.empty();
    }

    /** Groups fields by name, ignoring case, in the order of first appearance. */
    static <T> Collection<List<T>> byName(Stream<T> fields, Function<T, String> name) {
        return fields.collect(Collectors.groupingBy(
                        field -> name.apply(field).toLowerCase(Locale.ROOT), LinkedHashMap::new, Collectors.toList()))
                .values();
    }
}
