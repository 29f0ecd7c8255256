package io.evenjoin.storage.scan;

/** What a column chunk has been told by {@link Pages#wantOnly}. A row of which it knows nothing is wanted. */
final class WantedRows {
    /** If more than one row in this many is wanted, it is faster to take them all than to tell them apart. */
    private static final int MIN_SPARSENESS = 4;

    private long firstRow;
    private int[] positions;
    private int count;
    private int passed;

    void set(long firstRow, int[] positions, int kept) {
        this.firstRow = firstRow;
        this.positions = positions;
        count = kept > 0 && (long) (kept - 1) * MIN_SPARSENESS <= positions[kept - 1] ? kept : 0;
        passed = 0;
    }

    /** How many rows it knows of, from this one on. */
    long knownFrom(long row) {
        return count == 0 ? 0 : Math.max(0, firstRow + positions[count - 1] + 1 - row);
    }

    /** The first wanted row from this one on. No call asks for an earlier row than the one before. */
    long firstFrom(long row) {
        while (passed < count && firstRow + positions[passed] < row) {
            passed++;
        }
        return passed < count ? firstRow + positions[passed] : row;
    }
}
