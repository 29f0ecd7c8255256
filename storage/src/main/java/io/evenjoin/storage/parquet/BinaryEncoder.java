package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Words;

/**
 * Writes binary values one after another. A stretch of values that is already in the page can become a {@link PageBody}
 * match instead. Stretches are found by the hash of their first value, and not by row, because different rows often
 * have the same value: all rows of a key do.
 */
final class BinaryEncoder {
    private static final int HASH_BITS = 13;

    /**
     * For each hash, the index in {@code rows} of the latest value that had it. An entry may be stale, and is checked.
     */
    private final int[] latestPlaces = new int[1 << HASH_BITS];

    private final IntList pageOffsets = new IntList();
    private Values values;
    private byte[] bytes;
    private int[] offsets;
    private int fixedLength;
    private int[] rows;
    private int lengthBytes;

    /**
     * Writes the values at {@code listed[0 .. count)}.
     *
     * @param withLengths whether each value is preceded by its length
     */
    void write(Values buffered, int[] listed, int count, boolean withLengths, boolean withMatches, PageBody body) {
        values = buffered;
        bytes = values.bytes();
        offsets = values.offsets();
        fixedLength = values.fixedLength();
        rows = listed;
        lengthBytes = withLengths ? Integer.BYTES : 0;
        body.startValues();
        if (fixedLength == BytesColumn.VARIABLE) {
            sumLengths(count);
        }
        int done = 0;
        for (int at = 0; withMatches && at < count; at++) {
            int slot = hash(rows[at]);
            int earlier = latestPlaces[slot];
            latestPlaces[slot] = at;
            int end = earlier < at ? endOfRepeat(at, count, at - earlier) : at;
            if (end > at
                    && bytesOf(at, end) >= PageBody.MIN_MATCH_BYTES
                    && bytesOf(earlier, at) <= PageBody.MAX_DISTANCE) {
                copy(done, at, body.literals());
                body.addMatch(bytesOf(at, end), bytesOf(earlier, at));
                done = end;
            }
            at = Math.max(at, end - 1);
        }
        copy(done, count, body.literals());
        // Drop the references, which could keep a giant value in memory.
        values = null;
        bytes = null;
    }

    private void sumLengths(int count) {
        int[] sums = pageOffsets.scratch(count + 1);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sums[i] = (int) sum;
            sum += lengthBytes + offsets[rows[i] + 1] - offsets[rows[i]];
        }
        sums[count] = Math.toIntExact(sum);
    }

    /** The bytes that the values of {@code rows[from .. to)} take in the page. */
    private int bytesOf(int from, int to) {
        return fixedLength == BytesColumn.VARIABLE
                ? pageOffsets.array()[to] - pageOffsets.array()[from]
                : Math.multiplyExact(to - from, lengthBytes + fixedLength);
    }

    /** Hashes a value's first, middle and last word. */
    private int hash(int row) {
        int start = offsets[row];
        int last = offsets[row + 1] - Long.BYTES;
        long words = last < start
                ? Words.get(bytes, start) & Words.mask(offsets[row + 1] - start)
                : Words.get(bytes, start) + 3 * Words.get(bytes, (start + last) >>> 1) + 5 * Words.get(bytes, last);
        return (int) ((words * Words.GOLDEN_RATIO) >>> (Long.SIZE - HASH_BITS));
    }

    /** Returns the first index in {@code [from, to)} whose value differs from the one {@code distance} before it. */
    private int endOfRepeat(int from, int to, int distance) {
        int at = from;
        while (at < to && (rows[at] == rows[at - distance] || values.areEqual(rows[at], rows[at - distance]))) {
            at++;
        }
        return at;
    }

    private void copy(int from, int to, ByteList out) {
        int at = out.extend(bytesOf(from, to));
        byte[] target = out.array();
        for (int i = from, end = from + 1; i < to; i = end++) {
            // Values that follow each other in the buffer are copied as one.
            while (lengthBytes == 0 && end < to && rows[end] == rows[end - 1] + 1) {
                end++;
            }
            int start = offsets[rows[i]];
            int length = offsets[rows[end - 1] + 1] - start;
            Words.put(target, at, length);
            Words.copyWithSlack(bytes, start, target, at + lengthBytes, length);
            at += lengthBytes + length;
        }
    }
}
