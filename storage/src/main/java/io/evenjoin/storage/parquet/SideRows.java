package io.evenjoin.storage.parquet;

import static io.evenjoin.storage.parquet.RleBitPackingEncoder.endOfRun;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One side of some result rows: the rows to buffer, and how they repeat. */
record SideRows(Selection selection, List<RepeatedRows> rowRanges) {
    static SideRows outer(Selection rows, int innerRows) {
        return new SideRows(rows, Collections.nCopies(rows.rows(), new RepeatedRows(1, innerRows)));
    }

    static SideRows inner(Selection rows, int outerRows) {
        return new SideRows(rows, List.of(new RepeatedRows(rows.rows(), outerRows)));
    }

    /**
     * Rows that are listed one by one. A long run of one position, such as padding or a hot key's match, is buffered
     * once.
     */
    static SideRows listed(Selection rows, int minRunRows) {
        int[] positions = rows.positions();
        int to = rows.to();
        if (nextRun(positions, rows.from(), to, minRunRows) == to) {
            return new SideRows(rows, List.of(new RepeatedRows(rows.rows(), 1)));
        }
        int[] kept = new int[rows.rows()];
        List<RepeatedRows> rowRanges = new ArrayList<>();
        int count = 0;
        int start = rows.from();
        while (start < to) {
            int run = nextRun(positions, start, to, minRunRows);
            int end = endOfRun(positions, run, to);
            System.arraycopy(positions, start, kept, count, run - start);
            count += run - start;
            if (run > start) {
                rowRanges.add(new RepeatedRows(run - start, 1));
            }
            if (run < to) {
                kept[count++] = positions[run];
                rowRanges.add(new RepeatedRows(1, end - run));
            }
            start = end;
        }
        return new SideRows(new Selection(rows.batch(), kept, 0, count), rowRanges);
    }

    /** Where the next long run starts, or {@code to}. */
    private static int nextRun(int[] positions, int from, int to, int minRunRows) {
        for (int start = from; start + minRunRows <= to; start++) {
            if (positions[start] == positions[start + minRunRows - 1]
                    && endOfRun(positions, start, to) - start >= minRunRows) {
                return start;
            }
        }
        return to;
    }
}
