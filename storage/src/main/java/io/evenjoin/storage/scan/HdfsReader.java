package io.evenjoin.storage.scan;

import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;

/**
 * Reads an HDFS file by requests for ranges, or through its stream.
 *
 * <p>A stream has the data node send the rest of the block, which then arrives while the reader decodes. But a seek
 * throws away the megabytes that are under way, and the connection with them, so the next read must connect and log in
 * again. A request for a range wastes nothing and keeps its connection, but takes a round trip.
 *
 * <pre>
 *   reads       [ ]    [ ]    [][][][][][][][][][][][][][][][][][][][][]
 *   requests    [ ]    [ ]    [][][][][      ][              ][ the stream ...
 * </pre>
 *
 * So the small reads of a <em>run</em> of consecutive ones share their requests, and only a long run takes the stream.
 */
final class HdfsReader {
    private static final int READS_BEFORE_FETCHING_AHEAD = 4;

    /** Fetching ahead stops at a multiple of this. So it enters no further block, which may be lost and not needed. */
    private static final int AHEAD_BYTES = 1 << 20;

    private static final long MIN_BYTES_BEFORE_STREAM = 8 << 20;

    /** Some writers leave metadata between their column chunks. */
    private static final long MAX_GAP_BYTES = 4 << 10;

    private final FSDataInputStream stream;

    /** Twice the longest run so far, since a file's runs tend to be alike. */
    private long bytesBeforeStream = MIN_BYTES_BEFORE_STREAM;

    private ByteSpan run = new ByteSpan(0, 0);
    private long readsInRun;
    private byte[] ahead = {};
    private ByteSpan fetched = new ByteSpan(0, 0);

    HdfsReader(FSDataInputStream stream) {
        this.stream = stream;
    }

    void read(long position, byte[] target, int offset, int length) throws IOException {
        if (position < run.end() || position > run.end() + MAX_GAP_BYTES) {
            bytesBeforeStream = Math.max(bytesBeforeStream, 2 * run.length());
            run = new ByteSpan(position, position);
            readsInRun = 0;
        }
        int copied = copyFetched(position, target, offset, length);
        if (copied < length) {
            fetch(position + copied, target, offset + copied, length - copied);
        }
        run = new ByteSpan(run.start(), position + length);
        readsInRun++;
    }

    private void fetch(long position, byte[] target, int offset, int length) throws IOException {
        if (run.length() >= bytesBeforeStream) {
            stream.seek(position);
            stream.readFully(target, offset, length);
            return;
        }
        int wanted = (int) Math.min(run.length(), AHEAD_BYTES - position % AHEAD_BYTES);
        if (readsInRun >= READS_BEFORE_FETCHING_AHEAD && wanted > length) {
            fetched = new ByteSpan(0, 0);
            ahead = wanted <= ahead.length ? ahead : new byte[Math.min(AHEAD_BYTES, 2 * wanted)];
            fetched = new ByteSpan(position, position + Math.max(0, stream.read(position, ahead, 0, wanted)));
        }
        int copied = copyFetched(position, target, offset, length);
        if (copied < length) {
            stream.readFully(position + copied, target, offset + copied, length - copied);
        }
    }

    /** Copies as many of the first bytes as have been fetched ahead, and returns their number. */
    private int copyFetched(long position, byte[] target, int offset, int length) {
        if (!fetched.contains(position)) {
            return 0;
        }
        int count = (int) Math.min(length, fetched.end() - position);
        System.arraycopy(ahead, (int) (position - fetched.start()), target, offset, count);
        return count;
    }
}
