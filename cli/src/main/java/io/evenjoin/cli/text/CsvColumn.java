package io.evenjoin.cli.text;

import io.evenjoin.cli.schema.EmptyColumns;
import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.cli.schema.TextMark;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;

/** Infers the type of a CSV's column. It is text unless another type keeps every value, so 007 and 1,5 are text. */
public final class CsvColumn {
    /** An exponent needs a fraction or a sign, since 12E3 is more likely a code. */
    private static final Pattern NUMBER =
            Pattern.compile("-?(0|[1-9]\\d{0,99})(\\.\\d{1,99}([eE][-+]?\\d{1,3})?|[eE][-+]\\d{1,3})?");

    private static final Pattern TIME = Pattern.compile(
            "(?<day>(?!0000)\\d{4}-\\d\\d-\\d\\d)"
                    + "(?<time>[T ]([01]\\d|2[0-3])(:[0-5]\\d){2}(\\.\\d{1,6}0{0,3})?(?<zone>Z|[-+](0\\d|1[0-4])(:[0-5]\\d)?)?)?");

    private static final Pattern MIDNIGHT = Pattern.compile(".{11}00:00:00(\\.0+)?([-+Z].*)?");
    private static final Map<DataType, Set<String>> TYPES_THAT_KEEP = Map.of(
            DataTypes.DateType, Set.of("DATE", "TIMESTAMP_NTZ", "TIMESTAMP"),
            DataTypes.TimestampNTZType, Set.of("TIMESTAMP_NTZ", "TIMESTAMP"),
            DataTypes.TimestampType, Set.of("TIMESTAMP"));

    private final Matcher number = NUMBER.matcher("");
    private final NumberRange numbers = new NumberRange();

    /** DOUBLE stands for any number. */
    private DataType kind = DataTypes.NullType;

    private boolean hasEmptyText;
    private boolean hasDigit;
    private boolean hasMidnight;

    /** Up to two forms of its ISO times. */
    private final Set<String> spellings = new HashSet<>();

    private final Set<String> timeForms = new HashSet<>();

    /** The type of a date or timestamp in ISO 8601, and STRING for any other text. */
    static DataType timeType(String value) {
        Matcher parts = TIME.matcher(value);
        if (!parts.matches() || day(parts.group("day")).isEmpty()) {
            return DataTypes.StringType;
        }
        if (parts.group("time") == null) {
            return DataTypes.DateType;
        }
        return parts.group("zone") == null ? DataTypes.TimestampNTZType : DataTypes.TimestampType;
    }

    /** The mark of these values as text. If all are midnights, a DATE keeps them too. */
    public static Optional<TextMark> markOf(List<String> values) {
        CsvColumn column = new CsvColumn();
        values.forEach(column::add);
        Set<String> exactTypes = new HashSet<>(TYPES_THAT_KEEP.getOrDefault(column.kind, Set.of()));
        if (!exactTypes.isEmpty() && values.stream().allMatch(MIDNIGHT.asMatchPredicate())) {
            exactTypes.add("DATE");
        }
        return column.mark(exactTypes);
    }

    void add(String value) {
        hasDigit = hasDigit || value.chars().anyMatch(Character::isDigit);
        if (timeForms.size() < 2 && TextMark.looksLikeATime(value)) {
            timeForms.add(TextMark.spellingOf(value));
        }
        hasEmptyText |= value.isEmpty();
        if (kind instanceof StringType || value.isEmpty()) {
            return;
        }
        if (isWholeNumber(value) || number.reset(value).matches()) {
            numbers.add(value);
            include(DataTypes.DoubleType);
        } else {
            include(timeType(value));
            hasMidnight = hasMidnight
                    || (value.startsWith("00:00:00", 11)
                            && MIDNIGHT.matcher(value).matches());
            if (spellings.size() < 2) {
                spellings.add(TextMark.spellingOf(value));
            }
        }
    }

    void add(CsvColumn other) {
        numbers.add(other.numbers);
        include(other.kind);
        hasDigit |= other.hasDigit;
        other.timeForms.stream().filter(any -> timeForms.size() < 2).forEach(timeForms::add);
        other.spellings.stream().filter(any -> spellings.size() < 2).forEach(spellings::add);
        hasMidnight |= other.hasMidnight;
        hasEmptyText |= other.hasEmptyText;
    }

    StructField field(String name) {
        if (kind instanceof NullType && !hasEmptyText) {
            return EmptyColumns.field(name);
        }
        return NumbersAsText.field(name, type(), markAsText().filter(any -> type() instanceof StringType));
    }

    /** Its mark if it is read as text, whatever type would keep its values. */
    Optional<TextMark> markAsText() {
        return mark(TYPES_THAT_KEEP.getOrDefault(kind, Set.of()));
    }

    private Optional<TextMark> mark(Set<String> exactTypes) {
        Optional<String> spelling =
                spellings.stream().findAny().filter(any -> spellings.size() == 1 && !(kind instanceof StringType));
        // The manifest records the mark, which must not depend on the forms that came first.
        Set<String> forms = timeForms.size() < 2 ? Set.copyOf(timeForms) : Set.of("one", "another");
        return hasDigit
                ? Optional.of(new TextMark(type().sql(), exactTypes, spelling, hasMidnight, forms, Map.of()))
                : Optional.empty();
    }

    private DataType type() {
        if (kind.equals(DataTypes.DoubleType)) {
            return numbers.type().filter(any -> !numbers.mayNeedItsZeros()).orElse(DataTypes.StringType);
        }
        return kind instanceof NullType ? DataTypes.StringType : kind;
    }

    private void include(DataType other) {
        if (!kind.equals(other) && !(other instanceof NullType)) {
            kind = kind instanceof NullType ? other : DataTypes.StringType;
        }
    }

    /** The commonest case of {@link #NUMBER}, at a fraction of its cost. */
    private static boolean isWholeNumber(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (value.charAt(i) < (i == 0 ? '1' : '0') || value.charAt(i) > '9') {
                return false;
            }
        }
        return !value.isEmpty() && value.length() <= 100;
    }

    private static Optional<LocalDate> day(String text) {
        try {
            return Optional.of(LocalDate.of(
                    Integer.parseInt(text, 0, 4, 10),
                    Integer.parseInt(text, 5, 7, 10),
                    Integer.parseInt(text, 8, 10, 10)));
        } catch (DateTimeException noSuchDay) {
            return Optional.empty();
        }
    }
}
