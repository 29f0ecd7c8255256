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
 * Lets many workers share one key under the condition {@code point BETWEEN from AND to}. The axis is cut into cells, and
 * the cell becomes one more key:
 *
 * <pre>
 *   cells       |    7    |    8    |    9    |
 *   points         .   .    .    .      .         each lies in one cell, and all of its partners come there
 *   intervals     [--]   [--]      [--]           each goes to every cell that it touches
 * </pre>
 *
 * DuckDB still tests the whole condition, so a cell can add no pair. An interval may be in two cells, and so must not be
 * of a side that is padded.
 *
 * @param points the side of the point
 * @param point like {@code from} and {@code to}, the SQL of its cell's number
 */
record RangeBins(Side points, String point, String from, String to) {
    static final String CELL = "\"#cell\"";

    /** Wider cells copy fewer intervals, and have more pairs to test. */
    private static final int INTERVALS_PER_CELL = 8;

    private static final String SHIFT = "(?:\\s*[+-]\\s*(?:INTERVAL\\s+'?\\d+'?\\s+\\w+|\\d+))?";
    private static final Pattern BETWEEN = Pattern.compile(
            "\\s*(?<point>\"(?<side>left|right)\"\\.\\w+)\\s+BETWEEN\\s+"
                    + "(?<from>(?<column>\"(?!\\k<side>)(?:left|right)\"\\.\\w+)" + SHIFT + ")\\s+AND\\s+"
                    + "(?<to>\\k<column>" + SHIFT + ")\\s*",
            Pattern.CASE_INSENSITIVE);

    /** Within each of these families, DuckDB compares values in the order of the numbers that the SQL beside it gives. */
    private static final Map<String, String> AXES = Map.of(
            "TINYINT|SMALLINT|INTEGER|BIGINT", "(%s)::BIGINT",
            "DATE|TIMESTAMP(_S|_MS)?", "epoch_us((%s)::TIMESTAMP)",
            "TIMESTAMP WITH TIME ZONE", "epoch_us(%s)");

    /** Only if that is the whole condition, and both ends are the same column give or take a constant. */
    static Optional<RangeBins> find(
            DuckDb duckDb, DuckDbCondition condition, JoinKind how, Map<Side, ReferenceSide> sides)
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
        String toCell = " // " + length + " // " + INTERVALS_PER_CELL;
        return Optional.of(new RangeBins(points, positions[0] + toCell, positions[1] + toCell, positions[2] + toCell));
    }

    /** One side's groups, each with a cell. */
    String inCells(Side side, String groups) {
        String cell = side == points ? point : "unnest(generate_series(" + from + ", " + to + "))";
        return "SELECT *, " + cell + " AS " + CELL + " FROM " + named("(" + groups + ")", side);
    }

    private static String named(String rows, Side side) {
        return rows + " " + DuckDb.identifier(ColumnNames.qualifier(side));
    }
}
