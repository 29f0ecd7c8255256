package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import java.io.Serializable;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One job's hash function for keys: a polynomial hash modulo the prime 2^61 - 1 (Carter and Wegman), then
 * {@link Key#mix}. Keys come from outside, so no two of them may collide under every seed.
 *
 * <pre>
 *   key      ( 'abcdefghijk',                7,       null             )
 *   words      'abcdefgh'   'ijk'            7        0       0
 *   tags       NO_TAG       LAST_WORD + 3    NO_TAG   NO_TAG  NULL
 *
 *   for each word:   h = h * point + (its low 60 bits) + (its tag and its high 4 bits) * tagWeight
 * </pre>
 *
 * The tags make the words of different keys differ, so their hashes are different polynomials in {@code point} and
 * {@code tagWeight}. With those two drawn at random, keys of n words collide with a probability of at most n / 2^52.
 */
public record KeyHash(long seed, long point, long tagWeight) implements Serializable {
    private static final int PRIME_BITS = 61;

    /** These two widths keep every sum below 2^63. */
    private static final int LOW_BITS = 60;

    private static final int TAG_WEIGHT_BITS = 52;

    private static final int MAX_SHORT_BYTES = 64;

    private static final int NO_TAG = 0;
    private static final int NULL = 1;
    private static final int LAST_WORD = 2;

    public static KeyHash of(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new KeyHash(seed, random.nextLong(1L << LOW_BITS), random.nextLong(1L << TAG_WEIGHT_BITS));
    }

    /**
     * Returns a function with a random seed, which is positive and small enough for readers that take every JSON number
     * as a double.
     */
    public static KeyHash random() {
        return of(new SecureRandom().nextLong(1, 1L << 53));
    }

    public long[] hash(Key key, Batch batch) {
        long[] hashes = new long[batch.rows()];
        hash(key, batch, hashes);
        return hashes;
    }

    /** Hashes every row of the batch into {@code hashes}. */
    public void hash(Key key, Batch batch, long[] hashes) {
        Arrays.fill(hashes, 0, batch.rows(), 1);
        for (Key.Part part : key.parts()) {
            Column column = batch.column(part.column());
            if (column instanceof BytesColumn values
                    && values.fixedLength() >= 0
                    && values.fixedLength() <= MAX_SHORT_BYTES) {
                addFixedLength(values, batch.rows(), hashes);
            } else if (column instanceof BytesColumn values) {
                addBytes(values, batch.rows(), hashes);
            } else {
                addLongs(((LongColumn) column).values(), batch.rows(), hashes);
            }
            if (part.nullsEqual() && column.nulls() != null) {
                addNulls(column.nulls(), batch.rows(), hashes);
            }
        }
        finish(batch.rows(), hashes);
    }

    /** Hashes the binary value at {@code bytes[from .. to)}, after which the array must have slack. */
    public long hash(byte[] bytes, int from, int to) {
        return add(1, bytes, from, to);
    }

    private void addLongs(long[] values, int rows, long[] hashes) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = add(hashes[i], values[i], NO_TAG);
        }
    }

    private void addBytes(BytesColumn column, int rows, long[] hashes) {
        int[] offsets = column.offsets();
        byte[] bytes = column.bytes();
        for (int i = 0; i < rows; i++) {
            hashes[i] = add(hashes[i], bytes, offsets[i], offsets[i + 1]);
        }
    }

    /**
     * Adds short values of one length. It takes the first word of every row, then the second, and so on, so that the
     * processor can overlap the rows' multiplications.
     */
    private void addFixedLength(BytesColumn column, int rows, long[] hashes) {
        int length = column.fixedLength();
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            addWords(column.bytes(), column.offsets()[0] + done, length, Long.BYTES, NO_TAG, rows, hashes);
        }
        addWords(
                column.bytes(),
                column.offsets()[0] + done,
                length,
                length - done,
                LAST_WORD + length - done,
                rows,
                hashes);
    }

    private void addWords(byte[] bytes, int first, int stride, int length, int tag, int rows, long[] hashes) {
        long point = this.point;
        long tagWeight = this.tagWeight;
        long mask = Words.mask(length);
        for (int i = 0, at = first; i < rows; i++, at += stride) {
            hashes[i] = add(hashes[i], Words.get(bytes, at) & mask, tag, point, tagWeight);
        }
    }

    private void addNulls(boolean[] nulls, int rows, long[] hashes) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = nulls[i] ? add(hashes[i], 0, NULL) : hashes[i];
        }
    }

    private void finish(int rows, long[] hashes) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = Key.mix(hashes[i] + seed);
        }
    }

    private long add(long before, byte[] bytes, int from, int to) {
        long hash = before;
        int at = from;
        for (; to - at > Long.BYTES; at += Long.BYTES) {
            hash = add(hash, Words.get(bytes, at), NO_TAG);
        }
        return add(hash, Words.get(bytes, at) & Words.mask(to - at), LAST_WORD + to - at);
    }

    private long add(long hash, long word, long tag) {
        return add(hash, word, tag, point, tagWeight);
    }

    /** Adds one word. 2^61 is 1 modulo the prime, so the product's upper bits are simply added to its lower ones. */
    private static long add(long hash, long word, long tag, long point, long tagWeight) {
        long shifted = point << (Long.SIZE - PRIME_BITS);
        long product = Math.multiplyHigh(hash, shifted) + ((hash * shifted) >>> (Long.SIZE - PRIME_BITS));
        long tagged = tag << (Long.SIZE - LOW_BITS) | word >>> LOW_BITS;
        return product + (word & ((1L << LOW_BITS) - 1)) + tagged * tagWeight;
    }
}
