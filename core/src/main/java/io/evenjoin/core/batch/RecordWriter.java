package io.evenjoin.core.batch;

import java.util.Arrays;

/**
 * Assembles some hundred records at a time, field by field, and then stores each in its place. While they are
 * assembled, each of their words is a column of its own, so that the loops over a field are vectorised.
 */
final class RecordWriter {
    /** The most rows of a step: so few that a field's values and its words stay in the first-level cache. */
    private static final int MAX_STEP_ROWS = 1024;

    /** The most words of a step, unless a single record has more. */
    private static final int MAX_STEP_WORDS = 1 << 16;

    /** The words of a record that are stored at once. */
    private static final int GROUP_WORDS = 4;

    /** Storing a record may overwrite up to this many bytes after it. */
    static final int OVERRUN_BYTES = GROUP_WORDS * Long.BYTES;

    /** The records whose places are prefetched together, before they are stored. */
    private static final int PREFETCH_ROWS = 128;

    private static final int CACHE_LINE_BYTES = 64;

    private long[][] words = {};
    private long[] integers = {};
    private int[] places = {};
    private int recordWords;
    private int count;

    @SuppressWarnings("UnusedVariable") // See Words.prefetch.
    private int prefetched;

    /** Begins a step with records whose bits are all zero. Returns how many of the remaining rows it has. */
    int begin(RowFormat format, int remainingRows) {
        recordWords = (format.recordBytes() + Long.BYTES - 1) / Long.BYTES;
        int wholeGroups = (recordWords + GROUP_WORDS - 1) & -GROUP_WORDS;
        int maxRows = Math.max(1, Math.min(MAX_STEP_ROWS, MAX_STEP_WORDS / Math.max(1, wholeGroups)));
        count = Math.min(remainingRows, maxRows);
        if (places.length < count || words.length < wholeGroups) {
            places = new int[Math.min(maxRows, 2 * count)];
            integers = new long[places.length];
            words = new long[wholeGroups][places.length];
        }
        for (int word = 0; word < recordWords; word++) {
            Arrays.fill(words[word], 0, count, 0);
        }
        return count;
    }

    /** An array with room for one field of this step. */
    long[] scratch() {
        return integers;
    }

    /** The array in which the caller says where {@link #store} must put each record. */
    int[] places() {
        return places;
    }

    /** Sets a field to the values from this index on. */
    void set(BitField field, long[] values, int from) {
        if (field.bits() > 0) {
            field.pack(field.integers(values, from, count, integers), count, words);
        }
    }

    /** Copies bits {@code [fromBit, endBit)} of the source's records, from this row on, to {@code toBit}. */
    void copyBits(RecordReader source, int row, int fromBit, int endBit, int toBit) {
        int stride = source.format().recordBytes();
        for (int from = fromBit, to = toBit; from < endBit; ) {
            int right = from % Byte.SIZE;
            int left = to % Long.SIZE;
            int bits = Math.min(endBit - from, Long.SIZE - Math.max(left, right));
            long mask = -1L >>> (Long.SIZE - bits) << left;
            int first = source.recordAt(row) + from / Byte.SIZE;
            Words.orStrided(source.bytes(), first, stride, count, left - right, mask, words[to / Long.SIZE]);
            from += bits;
            to += bits;
        }
    }

    /**
     * Stores the records. It goes from the last words to the first, because a record's last group may overrun the
     * following record, whose first words must then be written over it.
     */
    void store(byte[] target) {
        int lastGroup = (recordWords - 1) & -GROUP_WORDS;
        for (int row = 0; row < count; row += PREFETCH_ROWS) {
            int end = Math.min(count, row + PREFETCH_ROWS);
            for (int at = (lastGroup + GROUP_WORDS) * Long.BYTES - 1; at >= 0; at -= CACHE_LINE_BYTES) {
                prefetched += Words.prefetch(places, row, end, at, target);
            }
            for (int word = lastGroup; word >= 0; word -= GROUP_WORDS) {
                Words.scatter(words, word, places, row, end, target);
            }
        }
    }
}
