package io.evenjoin.storage.scan;

/**
 * Tells the reads of an HDFS file that go through its stream from those that ask for just their range.
 *
 * <p>A stream has the data node send the rest of the block, which then arrives while the reader decodes. But a seek
 * throws away the megabytes that are under way, and the connection with them, so the next read must connect and log in
 * again. A request for a range wastes nothing, and its connection serves the next one.
 *
 * <pre>
 *   reads    [ ]    [ ]    [ ][ ][ ][ ][ ][ ][ ][ ]     [ ][ ][ ][ ][ ][ ][ ][ ]
 *   stream                             +++++++++++++xxxx
 * </pre>
 *
 * So only a long run of consecutive reads takes the stream, and after a break only a much longer one.
 */
final class ReadPattern {
    private static final long MIN_RUN_BYTES = 8 << 20;

    /** HDFS skips this much without leaving its connection. */
    private static final long MAX_GAP_BYTES = 64 << 10;

    private long neededBytes = MIN_RUN_BYTES;
    private long runStart;
    private long runEnd;

    /** Takes note of a read, and returns whether the stream should serve it. */
    boolean continuesLongRun(long position, int length) {
        if (position < runEnd || position > runEnd + MAX_GAP_BYTES) {
            neededBytes = Math.max(neededBytes, 2 * (runEnd - runStart));
            runStart = position;
        }
        runEnd = position + length;
        return position - runStart >= neededBytes;
    }
}
