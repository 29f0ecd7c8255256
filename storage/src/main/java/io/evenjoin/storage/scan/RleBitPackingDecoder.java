package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;

/**
 * Decodes Parquet's hybrid of RLE and bit packing, for levels, dictionary ids and booleans. Each run starts with a
 * varint:
 *
 * <pre>
 *   count  &lt;&lt; 1 | 0    then one value, which is repeated
 *   groups &lt;&lt; 1 | 1    then 8 packed values for each group
 * </pre>
 */
final class RleBitPackingDecoder implements Decoder {
    private static final int MAX_BITS = 56;

    private final ByteCursor input;
    private final int widthBits;
    private long leftInRun;
    private boolean packed;
    private long repeatedValue;
    private long nextBit;

    RleBitPackingDecoder(ByteCursor input, int widthBits) {
        MalformedFileException.check(widthBits <= Integer.SIZE, "packed values are wider than 32 bits");
        this.input = input;
        this.widthBits = widthBits;
    }

    /**
     * Unpacks values of up to {@link #MAX_BITS} bits: four, two or one from each word that it loads, depending on their
     * width.
     */
    static void unpack(byte[] bytes, long firstBit, int widthBits, long[] values, int from, int to) {
        long mask = (1L << widthBits) - 1;
        long bit = firstBit;
        int i = from;
        for (; widthBits <= MAX_BITS / 4 && i < to - 3; i += 4, bit += 4L * widthBits) {
            long word = Words.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            values[i] = word & mask;
            values[i + 1] = (word >>>= widthBits) & mask;
            values[i + 2] = (word >>>= widthBits) & mask;
            values[i + 3] = word >>> widthBits & mask;
        }
        for (; widthBits <= MAX_BITS / 2 && i < to - 1; i += 2, bit += 2L * widthBits) {
            long word = Words.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            values[i] = word & mask;
            values[i + 1] = word >>> widthBits & mask;
        }
        for (; i < to; i++) {
            values[i] = Words.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask;
            bit += widthBits;
        }
    }

    @Override
    public void read(long[] values, int count) {
        int done = 0;
        while (done < count) {
            ensureRun();
            int taken = (int) Math.min(leftInRun, count - done);
            if (packed) {
                unpack(input.bytes(), nextBit, widthBits, values, done, done + taken);
                nextBit += (long) taken * widthBits;
            } else {
                Arrays.fill(values, done, done + taken, repeatedValue);
            }
            leftInRun -= taken;
            done += taken;
        }
    }

    /** Skips the next values if one run says that they all equal this one. */
    boolean skipIfAll(long value, int count) {
        ensureRun();
        boolean all = !packed && repeatedValue == value && leftInRun >= count;
        if (all) {
            leftInRun -= count;
        }
        return all;
    }

    /** Whether a repeated value has not been read to its end. A packed run may be padded, but this kind never is. */
    boolean isInsideRepeatedRun() {
        return !packed && leftInRun > 0;
    }

    private void ensureRun() {
        while (leftInRun == 0) {
            long header = input.readVarint();
            long length = (header & 0xffffffffL) >>> 1;
            packed = (header & 1) == 1;
            if (packed) {
                // Some writers leave out the padding of the last group.
                long bytes = Math.min(length * widthBits, input.remaining());
                nextBit = (long) input.advance(bytes) * Byte.SIZE;
                leftInRun = widthBits == 0 ? length * Byte.SIZE : bytes * Byte.SIZE / widthBits;
            } else {
                repeatedValue = input.readNumber((widthBits + 7) / Byte.SIZE);
                leftInRun = length;
            }
        }
    }
}
