package io.evenjoin.storage.parquet;

/**
 * The size limits of the writer's buffers, pages, row groups and files.
 *
 * @param bufferBytes the raw values that are buffered before they are encoded
 * @param pageBytes a page before compression
 * @param tilePageBytes the same in a tile's own row group, where each further page costs as much as the first
 * @param groupBytes the compressed pages and the dictionaries of a row group
 * @param minGroupRows the rows that a row group may always have
 * @param maxGroupRows the rows that no row group exceeds
 * @param fileBytes the size after which a file takes no further row group
 */
record WriterLimits(
        int bufferBytes,
        int pageBytes,
        int tilePageBytes,
        int groupBytes,
        int minGroupRows,
        int maxGroupRows,
        long fileBytes) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final int GROUPS_PER_ATTEMPT = 4;
    private static final int GROUPS_PER_FILE = 31;
    private static final int MIN_GROUP_BYTES = MIB;
    private static final int USUAL_GROUP_BYTES = 16 * MIB;

    /**
     * The limits for a schema with that many leaf columns. A wide table gets larger buffers, or its pages would hold
     * only a few rows, and smaller tile pages, because a reader holds one page for each column. A single writer
     * can afford more: each buffer has to fetch all dictionaries into the CPU cache again, and each row group to fill
     * them.
     *
     * @param writers how many may share one {@link WriterPool}
     */
    static WriterLimits forLeaves(int leaves, int writers) {
        int wanted =
                writers == 1 ? clamp((leaves - 8) * 128L * KIB, MIB, 8 * MIB) : clamp(leaves * 64L * KIB, MIB, 4 * MIB);
        int bufferBytes = (int) Math.max(wanted, leaves * 2L * KIB);
        int tilePageBytes = clamp(128 * MIB / Math.max(1, leaves), MIB, 8 * MIB);
        int groupBytes = Math.max(USUAL_GROUP_BYTES, 4 * bufferBytes);
        return new WriterLimits(bufferBytes, MIB, tilePageBytes, groupBytes, 1 << 20, 1 << 26, 512L * MIB);
    }

    /** These limits, with row groups reduced as far as needed and possible to stay within that much memory. */
    WriterLimits within(long bytes) {
        int smaller = groupBytes > USUAL_GROUP_BYTES
                ? Math.max(USUAL_GROUP_BYTES, groupBytes - groupBytes / 8)
                : Math.max(MIN_GROUP_BYTES, groupBytes / 2);
        if (memoryBytes() <= bytes || groupBytes <= MIN_GROUP_BYTES) {
            return this;
        }
        return new WriterLimits(
                        Math.min(bufferBytes, smaller / 4),
                        Math.min(pageBytes, smaller / 8),
                        Math.min(tilePageBytes, smaller / 2),
                        smaller,
                        minGroupRows,
                        maxGroupRows,
                        fileBytes)
                .within(bytes);
    }

    WriterLimits withGroupsOfAtMost(long rows) {
        return new WriterLimits(
                bufferBytes,
                pageBytes,
                tilePageBytes,
                groupBytes,
                (int) Math.min(minGroupRows, rows),
                (int) Math.min(maxGroupRows, rows),
                fileBytes);
    }

    /** The most bytes of raw values on one side of a slice of a tile. */
    int sliceBytes() {
        return groupBytes / 4;
    }

    /**
     * The most rows of a row group, in an attempt that has that many rows so far. Readers divide their work by bytes
     * and row groups, and a tile has few bytes, so its rows are spread over several row groups. But a larger row group
     * stores a tile in fewer bytes, so the limit grows with the attempt.
     */
    int groupRows(long attemptRows) {
        return clamp(attemptRows / GROUPS_PER_ATTEMPT, minGroupRows, maxGroupRows);
    }

    /**
     * A file of products has few bytes, so it may have many rows; but fewer than 2^31, which some readers count in an
     * integer.
     */
    long fileRows() {
        return (long) GROUPS_PER_FILE * maxGroupRows;
    }

    /**
     * The writer's memory: two row groups (see {@link WriterPool}), four buffers and the two sides of a slice with room
     * for their growth, a tile's page before and after compression, and the scratch space of any other page.
     */
    long memoryBytes() {
        return 2L * groupBytes + 6L * bufferBytes + 9L * sliceBytes() / 4 + 2L * tilePageBytes + 4L * pageBytes;
    }

    /** What each further writer of a {@link WriterPool} adds to the memory for open row groups. */
    int furtherGroupBytes() {
        return groupBytes / 4;
    }

    /**
     * All the memory that each further writer adds: {@link #furtherGroupBytes}, and its four buffers with room to grow.
     */
    long furtherWriterBytes() {
        return furtherGroupBytes() + 6L * bufferBytes;
    }

    /** How many writers of one pool fit in that memory; at least one. */
    int writersWithin(long bytes) {
        return clamp(1 + (bytes - memoryBytes()) / furtherWriterBytes(), 1, Integer.MAX_VALUE);
    }

    private static int clamp(long value, int min, int max) {
        return (int) Math.max(min, Math.min(max, value));
    }
}
