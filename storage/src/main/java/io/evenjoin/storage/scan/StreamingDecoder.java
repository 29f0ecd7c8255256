package io.evenjoin.storage.scan;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.evenjoin.core.batch.Words;
import java.io.IOException;
import java.io.InputStream;
import org.apache.parquet.format.SchemaElement;

/**
 * Decodes a giant page of PLAIN byte arrays while it fetches and decompresses it, about a megabyte at a time. DuckDB
 * writes long values in pages of up to 100 MB. To allocate, clear and collect an array of that size takes longer than
 * to fill it, and a task that wants only the page's first rows need not decompress the rest.
 *
 * <pre>
 *   the column chunk --> zstd --> [ decoded | value | value | val ]    limit() says how many values are whole,
 *                                           [ value | value | value | va ]    and first moves them up if it needs more
 * </pre>
 */
final class StreamingDecoder implements Decoder, AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final SchemaElement column;
    private final ColumnChunkInput input;
    private final InputStream zstd;
    private final PageBuffer memory = new PageBuffer();
    private int unfetchedBytes;
    private int undecompressedBytes;
    private ByteCursor buffer = memory.reserve(0);

    /** @param input at the start of the page's body */
    StreamingDecoder(SchemaElement column, ColumnChunkInput input, int compressedBytes, int bytes) {
        this.column = column;
        this.input = input;
        unfetchedBytes = compressedBytes;
        undecompressedBytes = bytes;
        try {
            zstd = new ZstdInputStreamNoFinalizer(new Body());
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
    }

    /**
     * Returns the definition levels with which a version 1 page begins. They are stored like a value, after their
     * length.
     */
    ByteCursor levels() {
        limit(1);
        return buffer.copy(buffer.readInt());
    }

    @Override
    public int limit(int count) {
        int whole = wholeValues(count);
        while (undecompressedBytes > 0 && (whole == 0 || (whole < count && buffer.position() >= BUFFER_BYTES / 2))) {
            fill();
            whole = wholeValues(count);
        }
        // The page may have more rows than values, since some are null.
        return undecompressedBytes == 0 ? count : whole;
    }

    @Override
    public void read(long[] values, int count) {
        new PlainDecoder(column, buffer).read(values, count);
    }

    @Override
    public byte[] bytes() {
        return buffer.bytes();
    }

    /** Decompresses whatever follows the values, and checks that the page ends where its header says. */
    void checkRest() {
        try {
            zstd.skipNBytes(undecompressedBytes);
            MalformedFileException.check(zstd.read() < 0, "a page is not as long as its header says");
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
    }

    /** Moves the input to the end of the page. */
    void skipRest() {
        input.skip(unfetchedBytes);
        unfetchedBytes = 0;
    }

    @Override
    public void close() {
        memory.release();
        try {
            zstd.close();
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
    }

    private int wholeValues(int most) {
        long end = (long) buffer.position() + buffer.remaining();
        long at = buffer.position();
        int whole = 0;
        for (; whole < most && at + Integer.BYTES <= end; whole++) {
            at += storedBytes((int) at);
            if (at > end) {
                break;
            }
        }
        return whole;
    }

    private long storedBytes(int at) {
        return Integer.BYTES + Integer.toUnsignedLong((int) Words.get(buffer.bytes(), at));
    }

    /**
     * Moves what is left to the start of the buffer, which grows if the next value needs that, and decompresses more
     * behind it.
     */
    private void fill() {
        int kept = buffer.remaining();
        long wanted = Math.max(BUFFER_BYTES, kept < Integer.BYTES ? 0 : storedBytes(buffer.position()));
        int more = (int) Math.min(undecompressedBytes, Math.max(0, wanted - kept));
        memory.reserve(kept + more, buffer.position(), kept);
        byte[] target = memory.bytes();
        try {
            MalformedFileException.check(
                    zstd.readNBytes(target, kept, more) == more, "a page is not as long as its header says");
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
        undecompressedBytes -= more;
        buffer = new ByteCursor(target, 0, kept + more);
    }

    /** The page's compressed bytes. */
    private final class Body extends InputStream {
        @Override
        public int read() {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] target, int from, int most) {
            if (unfetchedBytes == 0) {
                return -1;
            }
            ByteCursor taken = input.take(Math.min(most, unfetchedBytes));
            System.arraycopy(taken.bytes(), taken.position(), target, from, taken.remaining());
            unfetchedBytes -= taken.remaining();
            return taken.remaining();
        }
    }
}
