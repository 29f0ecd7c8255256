package io.evenjoin.reference.verify;

import static io.evenjoin.reference.verify.TimeWindow.named;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.JoinKind;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;

/**
 * Lets many workers share one key under a {@link TimeWindow}, as a binned range join. The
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

    /** Finds bins if the window has both its ends, and they are not on a side that is padded. */
    static Optional<RangeBins> find(DuckDb duckDb, TimeWindow window, JoinKind how, Map<Side, ReferenceSide> sides)
            throws SQLException {
        Side points = window.points();
        if (window.from().isEmpty()
                || window.to().isEmpty()
                || how == JoinKind.FULL
                || (how != JoinKind.INNER && (how == JoinKind.RIGHT) != (points == Side.RIGHT))) {
            return Optional.empty();
        }
        String point = window.axis().formatted(window.point());
        String from = window.axis().formatted(window.from().get());
        String to = window.axis().formatted(window.to().get());
        long length = duckDb.queryLong("SELECT greatest(1, max(%s - %s)) FROM %s"
                .formatted(to, from, named(sides.get(points.other()).view(), points.other())));
        String toBin = " // " + length + " // " + INTERVALS_PER_BIN;
        return Optional.of(new RangeBins(points, point + toBin, from + toBin, to + toBin));
    }

    /** One side's groups, each with a bin. */
    String withBins(Side side, String groups) {
        String bin = side == points ? point : "unnest(generate_series(" + from + ", " + to + "))";
        return "SELECT *, " + bin + " AS " + BIN + " FROM " + named("(" + groups + ")", side);
    }
}
