package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Words;
import java.util.Arrays;

/**
 * Parquet's three delta encodings. Integers are written in blocks of differences, less the block's smallest, and each
 * quarter of a block is packed at its own width. Binaries are one or two such lists of lengths, and then their bytes.
 *
 * <pre>
 *   integers             70  73  71  75      first 70;  differences 3 -2 4;  smallest -2;  packed 5 0 6
 *   lengths, contents    abc  abc  de        3 3 2;  abcabcde
 *   prefixes, suffixes   abc  abc  de        0 3 0;  3 0 2;  abcde
 * </pre>
 */
final class DeltaEncoder {
    /** fastparquet reads wider differences wrongly, and without an error. */
    static final int MAX_BITS = 28;

    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK_VALUES = 128;
    private static final int BLOCK_VALUES = MINIBLOCKS * MINIBLOCK_VALUES;

    private final long[] deltas = new long[BLOCK_VALUES];
    private final IntList prefixLengths = new IntList();
    private final IntList suffixLengths = new IntList();

    /**
     * Writes the numbers at {@code indexes[0 .. count)} as DELTA_BINARY_PACKED. Returns false, and writes nothing, if a
     * difference needs more than {@link #MAX_BITS}.
     */
    boolean writeIntegers(Values values, int[] indexes, int count, ByteList out) {
        int start = out.size();
        long[] numbers = values.numbers();
        writeHeader(BLOCK_VALUES, MINIBLOCKS, count, numbers[indexes[0]], out);
        // An int's differences wrap around in 32 bits.
        int shift = Long.SIZE - Byte.SIZE * values.width();
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int size = Math.min(BLOCK_VALUES, count - from);
            if (writeBlock(size, subtract(numbers, indexes, from, size, shift), out) > MAX_BITS) {
                out.truncate(start);
                return false;
            }
        }
        return true;
    }

    /** Writes the lengths with which DELTA_LENGTH_BYTE_ARRAY begins, of the binaries at {@code indexes[0 .. count)}. */
    void writeLengths(Values values, int[] indexes, int count, ByteList out) {
        int[] offsets = values.offsets();
        int[] lengths = suffixLengths.scratch(count);
        if (values.fixedLength() != BytesColumn.VARIABLE) {
            Arrays.fill(lengths, 0, count, values.fixedLength());
        } else {
            for (int i = 0; i < count; i++) {
                lengths[i] = offsets[indexes[i] + 1] - offsets[indexes[i]];
            }
        }
        writeLengths(lengths, count, out);
    }

    /** Writes the binaries at {@code indexes[0 .. count)} as DELTA_BYTE_ARRAY. */
    void writePrefixesAndSuffixes(Values values, int[] indexes, int count, PageBody body) {
        ByteList out = body.literals();
        int[] offsets = values.offsets();
        byte[] source = values.bytes();
        int[] prefixes = prefixLengths.scratch(count);
        int[] suffixes = suffixLengths.scratch(count);
        int shared = sharedPrefix(source, offsets, indexes, count);
        long bytes = 0;
        for (int i = 0, previous = 0, previousLength = 0; i < count; i++) {
            int from = offsets[indexes[i]];
            int length = offsets[indexes[i] + 1] - from;
            int shorter = Math.min(length, previousLength);
            int prefix = Math.max(Math.min(shared, shorter), commonPrefix(source, previous, from, shorter));
            prefixes[i] = prefix;
            suffixes[i] = length - prefix;
            bytes += length - prefix;
            previous = from;
            previousLength = length;
        }
        writeLengths(prefixes, count, out);
        writeLengths(suffixes, count, out);
        body.startValues();
        int at = out.extend(bytes);
        byte[] target = out.array();
        for (int i = 0; i < count; i++) {
            Words.copyWithSlack(source, offsets[indexes[i]] + prefixes[i], target, at, suffixes[i]);
            at += suffixes[i];
        }
    }

    /**
     * Returns how many bytes of the first word all values have in common, as the ids of one system often do. A value
     * may be shorter than that. Equal lengths take no bits, so even a short prefix of this kind pays.
     */
    private static int sharedPrefix(byte[] bytes, int[] offsets, int[] indexes, int count) {
        long ones = 0;
        long zeros = 0;
        for (int i = 0; i < count; i++) {
            int from = offsets[indexes[i]];
            long mask = Words.mask(Math.min(Long.BYTES, offsets[indexes[i] + 1] - from));
            long word = Words.get(bytes, from);
            ones |= word & mask;
            zeros |= ~word & mask;
        }
        return Long.numberOfTrailingZeros(ones & zeros) / Byte.SIZE;
    }

    /**
     * Returns the length of two values' common prefix, or zero if they differ within the first word: so short a prefix
     * saves less than its length costs.
     */
    private static int commonPrefix(byte[] bytes, int one, int other, int length) {
        if (((Words.get(bytes, one) ^ Words.get(bytes, other)) & Words.mask(Math.min(length, Long.BYTES))) != 0) {
            return 0;
        }
        for (int done = Long.BYTES; done < length; done += Long.BYTES) {
            long difference = Words.get(bytes, one + done) ^ Words.get(bytes, other + done);
            if (difference != 0) {
                return Math.min(length, done + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
            }
        }
        return length;
    }

    private void writeLengths(int[] lengths, int count, ByteList out) {
        writeHeader(BLOCK_VALUES, MINIBLOCKS, count, lengths[0], out);
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int to = Math.min(from + BLOCK_VALUES, count);
            if (Arrays.equals(lengths, from, to, lengths, from - 1, to - 1)) {
                out.writeNumber(0, 1 + MINIBLOCKS); // No difference, and no bits for any.
            } else {
                writeBlock(to - from, subtract(lengths, from, to - from), out);
            }
        }
    }

    static void writeHeader(int blockValues, int miniblocks, int count, long first, ByteList out) {
        out.writeVarint(blockValues);
        out.writeVarint(miniblocks);
        out.writeVarint(count);
        out.writeVarint(zigzag(first));
    }

    /** Stores a block's differences, and returns the smallest. */
    private long subtract(long[] numbers, int[] indexes, int from, int size, int shift) {
        long[] target = deltas;
        long previous = numbers[indexes[from - 1]];
        long min = Long.MAX_VALUE;
        for (int i = 0; i < size; i++) {
            long value = numbers[indexes[from + i]];
            long delta = (value - previous) << shift >> shift;
            target[i] = delta;
            min = Math.min(min, delta);
            previous = value;
        }
        return min;
    }

    private long subtract(int[] lengths, int from, int size) {
        int min = Integer.MAX_VALUE;
        for (int i = 0; i < size; i++) {
            int delta = lengths[from + i] - lengths[from + i - 1];
            deltas[i] = delta;
            min = Math.min(min, delta);
        }
        return min;
    }

    /** Returns the width of its widest miniblock. */
    private int writeBlock(int size, long min, ByteList out) {
        Arrays.fill(deltas, size, BLOCK_VALUES, min);
        out.writeVarint(zigzag(min));
        out.writeNumber(0, MINIBLOCKS);
        int widthAt = out.size() - MINIBLOCKS;
        int widest = 0;
        for (int from = 0; from < size; from += MINIBLOCK_VALUES) {
            int width = Long.SIZE - Long.numberOfLeadingZeros(lessen(from, from + MINIBLOCK_VALUES, min));
            out.array()[widthAt++] = (byte) width;
            BitPacking.pack(deltas, from, from + MINIBLOCK_VALUES, width, out);
            widest = Math.max(widest, width);
        }
        return widest;
    }

    /** Subtracts {@code min} from {@code deltas[from .. to)}, and returns the bitwise OR of the results. */
    private long lessen(int from, int to, long min) {
        long[] block = deltas;
        long bits = 0;
        for (int i = from; i < to; i++) {
            block[i] -= min;
            bits |= block[i];
        }
        return bits;
    }

    static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
