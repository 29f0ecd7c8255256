package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.storage.scan.Decoder.ByteRange;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * The dictionary page of one column chunk after another. Each entry is a number, or a {@link ByteRange} of
 * {@link #bytes}.
 */
final class DecodedDictionary {
    /** A usual column chunk has about this many windows. */
    private static final long WINDOWS_PER_CHUNK = 32;

    private final Dictionary job;
    private final PageBuffer buffer = new PageBuffer();
    private long[] entries = {};
    private int size;
    private long valuesRead;
    private boolean translated;

    /** Null unless the arrays are those of several tasks, none of which may change them. */
    private Content shared;

    @SuppressWarnings("ArrayRecordComponent")
    record Content(long[] entries, int size, byte[] bytes) {}

    /** @param job the dictionary that {@link #prepareFor} uses, or null */
    DecodedDictionary(Dictionary job) {
        this.job = job;
    }

    /** Returns room for a page, which the caller fills and passes to {@link #read}. */
    ByteCursor reserve(int pageBytes) {
        stopSharing();
        return buffer.reserve(pageBytes);
    }

    void read(SchemaElement column, ByteCursor page, int count) {
        MalformedFileException.check(
                count >= 0 && count <= (long) page.remaining() * Byte.SIZE,
                "a dictionary is shorter than its header says");
        entries = count <= entries.length ? entries : new long[PageReader.capacityFor(count)];
        new PlainDecoder(column, page).read(entries, count);
        size = count;
        translated = false;
        boolean holdsBytes = column.getType() == Type.BYTE_ARRAY
                || column.getType() == Type.FIXED_LEN_BYTE_ARRAY
                || column.getType() == Type.INT96;
        if (!holdsBytes) {
            buffer.release();
        }
    }

    /** Returns what it has just read, for other tasks. It must then {@link #use} that itself. */
    Content content() {
        return new Content(entries, size, bytes().clone());
    }

    void use(Content content) {
        buffer.release();
        shared = content;
        entries = content.entries();
        size = content.size();
        translated = false;
    }

    private void stopSharing() {
        if (shared != null) {
            shared = null;
            entries = new long[0];
        }
    }

    void clear() {
        stopSharing();
        size = 0;
        valuesRead = 0;
        translated = false;
        buffer.release();
    }

    /**
     * Is called before a window's values are read. Once that pays, it replaces each entry that the job's dictionary has
     * by its id there, and the rows then need no look-up of their own. It does not pay for fewer values than entries.
     */
    void prepareFor(int values) {
        valuesRead += values;
        if (job != null && !translated && valuesRead + values * WINDOWS_PER_CHUNK >= size) {
            translated = true;
            entries = shared == null ? entries : entries.clone();
            translate(job, bytes(), entries, size);
        }
    }

    /** Replaces each of the first ranges whose bytes the job's dictionary has by its id there. */
    static void translate(Dictionary job, byte[] bytes, long[] ranges, int count) {
        for (int i = 0; i < count; i++) {
            int length = ByteRange.length(ranges[i]);
            int id = job.idOf(bytes, ByteRange.start(ranges[i]), length);
            ranges[i] = id == Dictionary.ABSENT ? ranges[i] : ByteRange.ofId(id, length);
        }
    }

    boolean isTranslated() {
        return translated;
    }

    /** The array may be longer than {@link #size}. */
    long[] entries() {
        return entries;
    }

    int size() {
        return size;
    }

    byte[] bytes() {
        return shared == null ? buffer.bytes() : shared.bytes();
    }

    /** Returns a copy of entries of bytes that were not translated, as a batch of one column. */
    Batch values() {
        int[] offsets = new int[size + 1];
        byte[] copied = new byte[bytes().length];
        ColumnReader.copyValues(bytes(), entries, size, copied, offsets);
        return new Batch(size, List.of(new BytesColumn(offsets, copied, null)));
    }

    long heldBytes() {
        return buffer.bytes().length + (shared == null || translated ? (long) Long.BYTES * entries.length : 0);
    }
}
