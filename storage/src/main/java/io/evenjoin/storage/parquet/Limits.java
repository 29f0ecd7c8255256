package io.evenjoin.storage.parquet;

/**
 * How large each unit of the writer may grow.
 *
 * @param stageBytes the raw values that are gathered before they are encoded, few enough to stay in the cache
 * @param pageBytes a page before compression
 * @param tilePageBytes the same in a tile's own row group, where each further page repeats the cost of the first
 * @param groupBytes the compressed pages and the dictionaries of a row group
 * @param minGroupRows the rows that a row group may always have
 * @param maxGroupRows the rows that no row group exceeds
 * @param fileBytes the size after which a file takes no further row group
 */
record Limits(
        int stageBytes,
        int pageBytes,
        int tilePageBytes,
        int groupBytes,
        int minGroupRows,
        int maxGroupRows,
        long fileBytes) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final int GROUPS_PER_ATTEMPT = 16;
    private static final int GROUPS_PER_FILE = 4;

    /** A very wide table gets more memory, or its pages would hold a handful of rows; a reader holds a page a leaf. */
    static Limits forLeaves(int leaves) {
        int stageBytes = Math.max(4 * MIB, leaves * 2 * KIB);
        int tilePageBytes = Math.max(MIB, Math.min(8 * MIB, 128 * MIB / Math.max(1, leaves)));
        return new Limits(stageBytes, MIB, tilePageBytes, 4 * stageBytes, 1 << 20, 1 << 26, 512L * MIB);
    }

    /**
     * The most rows of a row group, in an attempt with so many rows so far. Readers divide their work by bytes, files
     * and row groups, and a tile has hardly any bytes; so its rows are dealt into several files. But the larger a row
     * group, the less a tile's row costs, so the bound grows with the attempt.
     */
    int groupRows(long attemptRows) {
        return (int) Math.max(minGroupRows, Math.min(maxGroupRows, attemptRows / GROUPS_PER_ATTEMPT));
    }

    long fileRows(long attemptRows) {
        return (long) GROUPS_PER_FILE * groupRows(attemptRows);
    }

    /** Three stages (pairs, small tiles, one large block) and a page, in arrays that double; and two row groups. */
    long memoryBytes() {
        return 2 * (3L * stageBytes + tilePageBytes) + 2L * groupBytes;
    }
}
