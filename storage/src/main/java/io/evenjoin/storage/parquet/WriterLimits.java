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
record WriterLimits(
        int stageBytes,
        int pageBytes,
        int tilePageBytes,
        int groupBytes,
        int minGroupRows,
        int maxGroupRows,
        long fileBytes) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final int GROUPS_PER_ATTEMPT = 4;
    private static final int GROUPS_PER_FILE = 4;
    private static final int MIN_GROUP_BYTES = MIB;
    private static final int TYPICAL_STAGES_PER_GROUP = 32;

    /** A wide table gets more memory, or its pages would hold a handful of rows; a reader holds a page a leaf. */
    static WriterLimits forLeaves(int leaves) {
        int stageBytes = (int) Math.max(clamp(leaves * 64L * KIB, MIB, 4 * MIB), leaves * 2L * KIB);
        int tilePageBytes = clamp(128 * MIB / Math.max(1, leaves), MIB, 8 * MIB);
        int groupBytes = Math.max(16 * MIB, 4 * stageBytes);
        return new WriterLimits(stageBytes, MIB, tilePageBytes, groupBytes, 1 << 20, 1 << 26, 512L * MIB);
    }

    /** These limits, with smaller row groups as far as that helps to stay within so much memory. */
    WriterLimits within(long bytes) {
        int half = Math.max(MIN_GROUP_BYTES, groupBytes / 2);
        if (memoryBytes() <= bytes || groupBytes <= MIN_GROUP_BYTES) {
            return this;
        }
        int page = Math.min(tilePageBytes, half);
        return new WriterLimits(
                        Math.min(stageBytes, half / 4), pageBytes, page, half, minGroupRows, maxGroupRows, fileBytes)
                .within(bytes);
    }

    /** The raw values of one side of a tile's block. */
    int blockBytes() {
        return groupBytes / 4;
    }

    /**
     * The most rows of a row group, in an attempt with so many rows so far. Readers divide their work by bytes and row
     * groups, and a tile has hardly any bytes; so its rows are dealt into several. But the larger a row group, the less
     * a tile's row costs, so the bound grows with the attempt.
     */
    int groupRows(long attemptRows) {
        return clamp(attemptRows / GROUPS_PER_ATTEMPT, minGroupRows, maxGroupRows);
    }

    ColumnChunkSpec sharedChunk() {
        return new ColumnChunkSpec(TYPICAL_STAGES_PER_GROUP, pageBytes);
    }

    ColumnChunkSpec blockChunk() {
        return new ColumnChunkSpec(1, tilePageBytes);
    }

    long fileRows() {
        return (long) GROUPS_PER_FILE * maxGroupRows;
    }

    /** Two row groups, of pairs and of small tiles; and, in arrays that double, their stages, a block and a page. */
    long memoryBytes() {
        return 2L * groupBytes + 2 * (2L * stageBytes + 2L * blockBytes() + tilePageBytes);
    }

    private static int clamp(long value, int min, int max) {
        return (int) Math.max(min, Math.min(max, value));
    }
}
