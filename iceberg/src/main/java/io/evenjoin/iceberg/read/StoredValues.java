package io.evenjoin.iceberg.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.MICROS;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;

/**
 * Gives each value of a file the one class that belongs to the table's type. Iceberg's reader chooses a class by the
 * file's type, and a partition's value has that of the manifest. Any form that is not listed here is an error.
 *
 * @param isUnsigned whether the file has the field with this id in 32 unsigned bits, which Iceberg widens with a sign
 */
record StoredValues(String file, FileFormat format, Schema schema, IntPredicate isUnsigned) {
    private static final int UUID_BYTES = 16;

    /** The values of one class that a type can hold, and what they become. */
    private record Form<T>(Class<T> stored, Predicate<T> fits, Function<T, ?> convert) {
        boolean accepts(Object value) {
            return stored.isInstance(value) && fits.test(stored.cast(value));
        }

        Object apply(Object value) {
            return convert.apply(stored.cast(value));
        }
    }

    CloseableIterable<Record> asInTable(CloseableIterable<Record> records) {
        return new Leaves(this::conversion).convert(records, schema);
    }

    private UnaryOperator<Object> conversion(NestedField field) {
        List<Form<?>> forms = formsOf(field);
        return value -> {
            for (Form<?> form : forms) {
                if (form.accepts(value)) {
                    return form.apply(value);
                }
            }
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    "The column '%s' has the type %s, but %s holds a value (%s) that is not of that type."
                            .formatted(
                                    schema.findColumnName(field.fieldId()),
                                    field.type(),
                                    file,
                                    value.getClass().getSimpleName()),
                    "Rewrite that file with the table's types.");
        };
    }

    private List<Form<?>> formsOf(NestedField field) {
        return switch (field.type().typeId()) {
            case BOOLEAN -> List.of(same(Boolean.class));
            // In an older snapshot, a partition's value has the type to which its column was promoted later.
            case INTEGER ->
                List.of(same(Integer.class), new Form<>(Long.class, wide -> wide == wide.intValue(), Long::intValue));
            case FLOAT ->
                List.of(
                        same(Float.class),
                        new Form<>(Double.class, wide -> wide.equals((double) wide.floatValue()), Double::floatValue));
            case LONG ->
                List.of(
                        any(
                                Long.class,
                                number -> isUnsigned.test(field.fieldId())
                                        ? Integer.toUnsignedLong(number.intValue())
                                        : number),
                        any(Integer.class, Integer::longValue));
            case DOUBLE -> List.of(same(Double.class), any(Float.class, Float::doubleValue));
            case DECIMAL -> List.of(decimal((Types.DecimalType) field.type()));
            case DATE -> List.of(same(LocalDate.class));
            case TIME -> List.of(any(LocalTime.class, time -> time.truncatedTo(MICROS)));
            case TIMESTAMP -> timestamps((Types.TimestampType) field.type());
            case STRING ->
                List.of(
                        any(ByteBuffer.class, bytes -> new RawText(ByteBuffers.toByteArray(bytes))),
                        any(String.class, this::encoded));
            case BINARY -> List.of(same(ByteBuffer.class), any(byte[].class, ByteBuffer::wrap));
            case FIXED -> fixed(((Types.FixedType) field.type()).length());
            case UUID ->
                List.of(
                        same(UUID.class),
                        new Form<>(byte[].class, bytes -> bytes.length == UUID_BYTES, UUIDUtil::convert),
                        new Form<>(
                                ByteBuffer.class,
                                bytes -> bytes.remaining() == UUID_BYTES,
                                bytes -> UUIDUtil.convert(ByteBuffers.toByteArray(bytes))));
            default -> List.of();
        };
    }

    private static Form<?> decimal(Types.DecimalType type) {
        return new Form<>(
                BigDecimal.class,
                number -> (number.scale() <= type.scale()
                                || number.stripTrailingZeros().scale() <= type.scale())
                        && number.setScale(type.scale()).precision() <= type.precision(),
                number -> number.setScale(type.scale()));
    }

    /**
     * The table alone says whether a timestamp has a zone: INT96 and Avro's own type cannot. Its type has microseconds,
     * so further digits are dropped, as Spark drops those of INT96.
     */
    private static List<Form<?>> timestamps(Types.TimestampType type) {
        return type.shouldAdjustToUTC()
                ? List.of(
                        any(OffsetDateTime.class, time -> time.truncatedTo(MICROS)),
                        any(
                                LocalDateTime.class,
                                time -> time.truncatedTo(MICROS).atOffset(UTC)))
                : List.of(
                        any(LocalDateTime.class, time -> time.truncatedTo(MICROS)),
                        any(
                                OffsetDateTime.class,
                                time -> LocalDateTime.ofInstant(time.toInstant(), UTC)
                                        .truncatedTo(MICROS)),
                        any(LocalDate.class, day -> day.atStartOfDay()));
    }

    private static List<Form<?>> fixed(int length) {
        return List.of(
                new Form<>(byte[].class, bytes -> bytes.length == length, bytes -> bytes),
                new Form<>(ByteBuffer.class, bytes -> bytes.remaining() == length, ByteBuffers::toByteArray),
                new Form<>(UUID.class, id -> length == UUID_BYTES, UUIDUtil::convert));
    }

    /** Avro's reader always decodes. In Parquet's records, only partition values and defaults are strings. */
    private RawText encoded(String text) {
        if (format != FileFormat.PARQUET && RawText.mayHaveLostBytes(text)) {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    file + " has text with U+FFFD, which may stand for any bytes that are not UTF-8.",
                    "Rewrite the table's files as Parquet.");
        }
        return new RawText(text.getBytes(UTF_8));
    }

    private static <T> Form<T> any(Class<T> stored, Function<T, ?> convert) {
        return new Form<>(stored, value -> true, convert);
    }

    private static <T> Form<T> same(Class<T> stored) {
        return any(stored, value -> value);
    }
}
