package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds on a column of one side, by a column of the other plus constants, that follow from a condition. DuckDB can use
 * them for an inequality join, which it cannot do with a difference. It still tests the whole condition, so they add no
 * pair.
 *
 * <pre>
 *   the whole condition                       from              to
 *   p BETWEEN q - 2 AND q + 3                 q - 2             q + 3
 *   p - q BETWEEN 0 AND 3                     q + 0             q + 3
 *   abs(q - p) &lt; 3                            q - 3             q + 3
 *   p &gt;= q AND p - q &lt;= INTERVAL 3 SECOND     q                 q + INTERVAL 3 SECOND
 * </pre>
 *
 * @param points the side of {@code point}
 * @param axis the SQL that maps one of these values to a number in the same order
 */
record TimeWindow(Side points, String point, Optional<String> from, Optional<String> to, String axis) {
    private static final String COLUMN = "\"(?:left|right)\"\\.\\w+";
    private static final String AMOUNT =
            "(?:INTERVAL\\s+'?\\d+'?\\s+(?:DAY|HOUR|MINUTE|(?:MILLI|MICRO)?SECOND)S?|\\d+)";
    private static final String SHIFT = "(?:\\s*[+-]\\s*(?:INTERVAL\\s+'?\\d+'?\\s+\\w+|\\d+))?";
    private static final Pattern BETWEEN = pattern("\\s*(?<point>\"(?<side>left|right)\"\\.\\w+)\\s+BETWEEN\\s+"
            + "(?<from>(?<column>\"(?!\\k<side>)(?:left|right)\"\\.\\w+)" + SHIFT + ")\\s+AND\\s+"
            + "(?<to>\\k<column>" + SHIFT + ")\\s*");

    /** One conjunct, and the AND after it. */
    private static final Pattern CONJUNCT = pattern(("\\G\\s*(?:(?<a>%1$s)\\s*(?<order>[<>])=?\\s*(?<b>%1$s)"
                    + "|(?<abs>abs\\s*\\(\\s*)?(?<minuend>%1$s)\\s*-\\s*(?<subtrahend>%1$s)\\s*(?<end>\\))?\\s*"
                    + "(?:(?<limit>[<>])=?\\s*(?<by>-?%2$s)|BETWEEN\\s+(?<least>-?%2$s)\\s+AND\\s+(?<most>-?%2$s)))"
                    + "(?:\\s+AND\\b|\\s*(?<last>\\z))")
            .formatted(COLUMN, AMOUNT));

    private static final String INTEGERS = "TINYINT|SMALLINT|INTEGER|BIGINT";
    private static final String ZONED = "TIMESTAMP WITH TIME ZONE";
    private static final Map<String, String> AXES = Map.of(
            INTEGERS, "(%s)::BIGINT", "DATE|TIMESTAMP(_S|_MS)?", "epoch_us((%s)::TIMESTAMP)", ZONED, "epoch_us(%s)");

    /** @param preferred the side of the point, if the condition leaves the choice */
    static Optional<TimeWindow> find(DuckDb duckDb, String condition, Side preferred, Map<Side, ReferenceSide> sides)
            throws SQLException {
        Matcher parts = BETWEEN.matcher(condition);
        boolean isBetween = parts.matches();
        Optional<TimeWindow> found = isBetween
                ? Optional.of(new TimeWindow(
                        Side.valueOf(parts.group("side").toUpperCase(Locale.ROOT)),
                        parts.group("point"),
                        Optional.of(parts.group("from")),
                        Optional.of(parts.group("to")),
                        ""))
                : ofDifferences(condition, preferred);
        if (found.isEmpty()) {
            return found;
        }
        TimeWindow window = found.get();
        Collection<String> types = duckDb.describe("SELECT %s AS p, %s AS f, %s AS t FROM %s, %s"
                        .formatted(
                                window.point,
                                window.from.orElse(window.point),
                                window.to.orElse(window.point),
                                named(sides.get(Side.LEFT).view(), Side.LEFT),
                                named(sides.get(Side.RIGHT).view(), Side.RIGHT)))
                .values();
        // Where the clocks change, a difference and a sum need not agree.
        if (!isBetween
                && types.contains(ZONED)
                && duckDb.queryLong("SELECT (current_setting('TimeZone') ~ '(Etc/)?(UTC|GMT)')::INT") == 0) {
            return Optional.empty();
        }
        return AXES.keySet().stream()
                .filter(family -> types.stream().allMatch(type -> type.matches(family)))
                .map(window::ofFamily)
                .findFirst();
    }

    /** Integers are widened, since a sum may overflow where the difference does not. */
    private TimeWindow ofFamily(String types) {
        UnaryOperator<String> widened =
                bound -> types.equals(INTEGERS) ? bound.replaceFirst(COLUMN, "$0::BIGINT") : bound;
        return new TimeWindow(points, point, from.map(widened), to.map(widened), AXES.get(types));
    }

    /** The bounds as conjuncts, each followed by AND. */
    String conjuncts() {
        return Stream.concat(from.map(bound -> " >= " + bound).stream(), to.map(bound -> " <= " + bound).stream())
                .map(comparison -> point + comparison + " AND ")
                .collect(Collectors.joining());
    }

    static String named(String rows, Side side) {
        return rows + " " + DuckDb.identifier(ColumnNames.qualifier(side));
    }

    /** Empty unless all conjuncts compare the same two columns, and one of them is a difference. */
    private static Optional<TimeWindow> ofDifferences(String condition, Side points) {
        Optional<String> point = columnOf(condition, points);
        Optional<String> other = columnOf(condition, points.other());
        // Of the point minus the other column.
        Range range = new Range(null, null);
        boolean subtracts = false;
        for (Matcher part = CONJUNCT.matcher(condition); point.isPresent() && other.isPresent() && part.find(); ) {
            boolean isDifference = part.group("a") == null;
            String first = part.group(isDifference ? "minuend" : "a");
            if (first.equals(part.group(isDifference ? "subtrahend" : "b"))
                    || (part.group("abs") == null) != (part.group("end") == null)) {
                break;
            }
            subtracts |= isDifference;
            range = range.with(
                    first.equals(point.get()) ? rangeOf(part) : rangeOf(part).negated());
            if (part.group("last") != null && subtracts) {
                return Optional.of(new TimeWindow(
                        points, point.get(), plus(other.get(), range.least()), plus(other.get(), range.most()), ""));
            }
        }
        return Optional.empty();
    }

    /** The range that a conjunct allows for its first column minus its second. */
    private static Range rangeOf(Matcher conjunct) {
        if (conjunct.group("a") != null) {
            return conjunct.group("order").equals(">") ? new Range(Range.ZERO, null) : new Range(null, Range.ZERO);
        }
        String least = ">".equals(conjunct.group("limit")) ? conjunct.group("by") : conjunct.group("least");
        String most = "<".equals(conjunct.group("limit")) ? conjunct.group("by") : conjunct.group("most");
        if (conjunct.group("abs") != null) {
            least = most == null ? null : "-" + most.replace("-", "");
        }
        return new Range(least, most);
    }

    /** The SQL of a column plus one end of a {@link Range}, unless that end is open. */
    private static Optional<String> plus(String column, String amount) {
        if (amount == null) {
            return Optional.empty();
        }
        String sign = amount.startsWith("-") ? " - " : " + ";
        return Optional.of(amount.equals(Range.ZERO) ? column : column + sign + amount.replace("-", ""));
    }

    /** The side's column, if the condition names just one. */
    private static Optional<String> columnOf(String condition, Side side) {
        var names = pattern("\"" + ColumnNames.qualifier(side) + "\"\\.\\w+")
                .matcher(condition)
                .results()
                .map(match -> match.group())
                .distinct()
                .toList();
        return names.size() == 1 ? Optional.of(names.get(0)) : Optional.empty();
    }

    private static Pattern pattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    }

    /** The least and the greatest value of a difference, as SQL amounts. An end that is open is null. */
    private record Range(String least, String most) {
        /** A zero that has no type, and so fits a column of any. */
        static final String ZERO = "";

        Range negated() {
            return new Range(negated(most), negated(least));
        }

        /** Takes those ends that the other range has. Either range is true of every pair, so any mixture is too. */
        Range with(Range other) {
            return new Range(other.least == null ? least : other.least, other.most == null ? most : other.most);
        }

        private static String negated(String amount) {
            if (amount == null || amount.equals(ZERO)) {
                return amount;
            }
            return amount.startsWith("-") ? amount.substring(1) : "-" + amount;
        }
    }
}
