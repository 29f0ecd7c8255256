package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads rows that lie far apart in a row group, one column after another. A page is then still in the core's cache when
 * its few values are picked, and the next page reuses its memory. If the columns were read in step, the pages of all of
 * them would be written to main memory and read back.
 */
final class ScatteredRows {
    /** A batch has room for rows that are this many times as wide as the footer suggests. */
    private static final int SAFETY_FACTOR = 2;

    /** After a batch that had too many bytes, the next ones get this many times fewer rows. */
    private static final int BACK_OFF = 4;

    private final ColumnSet set;
    private final List<BatchBuilder> builders;
    private final long maxBytes;
    private int maxRows;

    /** The most memory that a column has had before it was closed. */
    private long peakColumnBytes;

    ScatteredRows(ColumnSet set, List<ScanColumn> columns, int maxRows, long maxBytes) {
        this.set = set;
        this.maxRows = maxRows;
        this.maxBytes = maxBytes;
        builders = columns.stream().map(ScatteredRows::builderFor).toList();
    }

    /**
     * Returns the first few of the rows {@code kept[from .. to)}. The set must be at the first of them. Returns nothing
     * if they prove too large for a batch, and leaves the set where it was.
     *
     * @param areLast whether no later row of the row group will be asked for
     */
    Optional<Batch> read(int[] kept, int from, int to, boolean areLast) {
        long fittingRows = Math.max(1, maxBytes / (SAFETY_FACTOR * set.statedValueBytesPerRow() + 1));
        int end = (int) Math.min(to, from + Math.min(maxRows, fittingRows));
        if (end == from) {
            return Optional.empty();
        }
        List<Column> columns = new ArrayList<>();
        long roomBytes = maxBytes;
        for (BatchBuilder builder : builders) {
            ColumnSet column = set.only(columns.size());
            roomBytes = readColumn(column, kept, from, end, builder, roomBytes);
            if (roomBytes < 0) {
                maxRows = (end - from) / BACK_OFF;
                set.reopenGroup();
                return Optional.empty();
            }
            if (areLast && end == to) {
                peakColumnBytes = Math.max(peakColumnBytes, column.heldBytes());
                column.checkCounts();
                column.close();
            }
            columns.add(builder.build().column(0));
        }
        set.passed(areLast && end == to ? set.rowsLeft() : kept[end - 1] + 1L - kept[from]);
        return Optional.of(new Batch(end - from, columns));
    }

    long heldBytes() {
        long bytes = peakColumnBytes;
        for (BatchBuilder builder : builders) {
            bytes += builder.sizeBytes();
        }
        return bytes;
    }

    /** Returns the room that is left. It stops as soon as that is negative. */
    private static long readColumn(
            ColumnSet column, int[] kept, int from, int to, BatchBuilder builder, long roomBytes) {
        long leftAtZero = column.rowsLeft() + kept[from];
        long room = roomBytes;
        builder.clear();
        while (from + builder.rows() < to) {
            int next = from + builder.rows();
            column.skipUntil(leftAtZero - kept[next]);
            column.decodeAt(kept, next, to);
            room -= column.untakenBytes();
            if (room < 0) {
                break;
            }
            builder.append(column.take(column.untakenRows()));
        }
        return room;
    }

    private static BatchBuilder builderFor(ScanColumn column) {
        return new BatchBuilder(
                List.of(column.holdsBytes() ? ColumnType.BYTES : ColumnType.LONG),
                column.dictionary() == null ? Map.of() : Map.of(0, column.dictionary()),
                0);
    }
}
