package io.evenjoin.spark.projection;

import java.util.Arrays;

/**
 * The rows of a batch that a {@link RowMapper} has evaluated, and where their results are. It is a sparse set: an entry
 * of {@code visitByRow} counts only if that visit names the same row, so clearing takes no time, however long the
 * batch.
 */
final class VisitedRows {
    private int[] visitByRow = {};
    private int[] rows = {};
    private int[] firstResults = {};
    private int[] results = {};
    private int count;

    /** The number of the row's visit, or -1. */
    int find(int row) {
        int visit = row < visitByRow.length ? visitByRow[row] : count;
        return visit < count && rows[visit] == row ? visit : -1;
    }

    void add(int row, int firstResult, int resultCount) {
        if (row >= visitByRow.length) {
            visitByRow = grown(visitByRow, row);
        }
        if (count == rows.length) {
            rows = grown(rows, count);
            firstResults = grown(firstResults, count);
            results = grown(results, count);
        }
        visitByRow[row] = count;
        rows[count] = row;
        firstResults[count] = firstResult;
        results[count++] = resultCount;
    }

    int firstResult(int visit) {
        return firstResults[visit];
    }

    int results(int visit) {
        return results[visit];
    }

    void clear() {
        count = 0;
    }

    private static int[] grown(int[] array, int index) {
        return Arrays.copyOf(array, index + index / 2 + 1);
    }
}
