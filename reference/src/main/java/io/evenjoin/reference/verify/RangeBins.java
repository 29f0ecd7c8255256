package io.evenjoin.reference.verify;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.JoinKind;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Lets many workers share one key under the condition {@code point BETWEEN from AND to}, as a binned range join. The
 * axis is cut into bins, and the bin becomes one more key:
 *
 * <pre>
 *   bins        |    7    |    8    |    9    |
 *   points         .   .    .    .      .         each lies in one bin, and its partners all go there
 *   intervals     [--]   [--]      [--]           each goes to every bin that it touches
 * </pre>
 *
 * DuckDB still tests the whole condition, so binning adds no pair. An interval may be in two bins, so its side
 * must not be one that is padded.
 *
 * @param points the side of the point
 * @param point like {@code from} and {@code to}, the SQL of its bin's number
 */
record RangeBins(Side points, String point, String from, String to) {
    static final String BIN = "\"#bin\"";

    /** A bin's width, in intervals. Wider bins copy fewer intervals, and have more pairs to test. */
    private static final int INTERVALS_PER_BIN = 8;

    private static final String SHIFT = "(?:\\s*[+-]\\s*(?:INTERVAL\\s+'?\\d+'?\\s+\\w+|\\d+))?";
    private static final Pattern BETWEEN = Pattern.compile(
            "\\s*(?<point>\"(?<side>left|right)\"\\.\\w+)\\s+BETWEEN\\s+"
                    + "(?<from>(?<column>\"(?!\\k<side>)(?:left|right)\"\\.\\w+)" + SHIFT + ")\\s+AND\\s+"
                    + "(?<to>\\k<column>" + SHIFT + ")\\s*",
            Pattern.CASE_INSENSITIVE);

    /** For each family of types, the SQL that maps a value to a number in the same order. */
    private static final Map<String, String> AXES = Map.of(
            "TINYINT|SMALLINT|INTEGER|BIGINT", "(%s)::BIGINT",
            "DATE|TIMESTAMP(_S|_MS)?", "epoch_us((%s)::TIMESTAMP)",
            "TIMESTAMP WITH TIME ZONE", "epoch_us(%s)");

    /**
     * Finds bins if BETWEEN is the whole condition, and both its bounds are the same column plus or minus a constant.
     */
    static Optional<RangeBins> find(
            DuckDb duckDb, DuckDbExpression condition, JoinKind how, Map<Side, ReferenceSide> sides)
            throws SQLException {
        Matcher parts = BETWEEN.matcher(condition.sql());
        if (!parts.matches()) {
            return Optional.empty();
        }
        Side points = Side.valueOf(parts.group("side").toUpperCase(Locale.ROOT));
        if (how == JoinKind.FULL || (how != JoinKind.INNER && (how == JoinKind.RIGHT) != (points == Side.RIGHT))) {
            return Optional.empty();
        }
        Collection<String> types = duckDb.describe("SELECT %s AS p, %s AS f, %s AS t FROM %s, %s"
                        .formatted(
                                parts.group("point"),
                                parts.group("from"),
                                parts.group("to"),
                                named(sides.get(Side.LEFT).view(), Side.LEFT),
                                named(sides.get(Side.RIGHT).view(), Side.RIGHT)))
                .values();
        Optional<String> axis = AXES.keySet().stream()
                .filter(family -> types.stream().allMatch(type -> type.matches(family)))
                .map(AXES::get)
                .findFirst();
        if (axis.isEmpty()) {
            return Optional.empty();
        }
        String[] positions = Stream.of("point", "from", "to")
                .map(part -> axis.get().formatted(parts.group(part)))
                .toArray(String[]::new);
        long length = duckDb.queryLong("SELECT greatest(1, max(%s - %s)) FROM %s"
                .formatted(
                        positions[2],
                        positions[1],
                        named(sides.get(points.other()).view(), points.other())));
        String toBin = " // " + length + " // " + INTERVALS_PER_BIN;
        return Optional.of(new RangeBins(points, positions[0] + toBin, positions[1] + toBin, positions[2] + toBin));
    }

    /** One side's groups, each with a bin. */
    String withBins(Side side, String groups) {
        String bin = side == points ? point : "unnest(generate_series(" + from + ", " + to + "))";
        return "SELECT *, " + bin + " AS " + BIN + " FROM " + named("(" + groups + ")", side);
    }

    private static String named(String rows, Side side) {
        return rows + " " + DuckDb.identifier(ColumnNames.qualifier(side));
    }
}
