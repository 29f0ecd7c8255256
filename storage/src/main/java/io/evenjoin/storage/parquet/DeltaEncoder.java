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
    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK_VALUES = 128;
    private static final int BLOCK_VALUES = MINIBLOCKS * MINIBLOCK_VALUES;

    private final long[] deltas = new long[BLOCK_VALUES];
    private final IntList prefixLengths = new IntList();
    private final IntList suffixLengths = new IntList();

    /** Writes the numbers at {@code indexes[0 .. count)} as DELTA_BINARY_PACKED. */
    void writeIntegers(Values values, int[] indexes, int count, ByteList out) {
        long[] numbers = values.numbers();
        writeHeader(count, numbers[indexes[0]], out);
        // An int's differences wrap around in 32 bits.
        int shift = Long.SIZE - Byte.SIZE * values.width();
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int size = Math.min(BLOCK_VALUES, count - from);
            writeBlock(size, subtract(numbers, indexes, from, size, shift), out);
        }
    }

    /**
     * Writes them with as many bytes for every difference as their range needs. For the smallest difference it takes the
     * least that those can hold, so
     * equal differences are equal bytes in all blocks.
     */
    static void writeIntegersInBytes(Values values, int[] indexes, int count, ByteList out) {
        int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(values.max() - values.min());
        int bytes = Math.min(values.width(), rangeBits / Byte.SIZE + 1);
        long[] numbers = values.numbers();
        writeHeader(count, numbers[indexes[0]], out);
        long min = -1L << (Byte.SIZE * bytes - 1);
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int size = Math.min(BLOCK_VALUES, count - from);
            int miniblocks = (size + MINIBLOCK_VALUES - 1) / MINIBLOCK_VALUES;
            out.writeVarint(zigzag(min));
            out.writeNumber(0x01010101L * Byte.SIZE * bytes & Words.mask(miniblocks), MINIBLOCKS);
            int at = out.extend((long) miniblocks * MINIBLOCK_VALUES * bytes);
            putDifferences(numbers, indexes, from, from + size, min, bytes, out.array(), at);
            Arrays.fill(out.array(), at + size * bytes, out.size(), (byte) 0);
        }
    }

    /** Writes a whole word for each, whose extra bytes the next one overwrites. */
    private static void putDifferences(
            long[] numbers, int[] indexes, int from, int to, long min, int bytes, byte[] target, int start) {
        long previous = numbers[indexes[from - 1]];
        for (int i = from, at = start; i < to; i++, at += bytes) {
            long value = numbers[indexes[i]];
            Words.put(target, at, value - previous - min);
            previous = value;
        }
    }

    /** Writes the binaries at {@code indexes[0 .. count)} as DELTA_LENGTH_BYTE_ARRAY. */
    void writeLengthsAndContents(Values values, int[] indexes, int count, ByteList out) {
        int[] offsets = values.offsets();
        int[] lengths = suffixLengths.scratch(count);
        long bytes = 0;
        if (values.fixedLength() != BytesColumn.VARIABLE) {
            Arrays.fill(lengths, 0, count, values.fixedLength());
            bytes = (long) count * values.fixedLength();
        } else {
            for (int i = 0; i < count; i++) {
                lengths[i] = offsets[indexes[i] + 1] - offsets[indexes[i]];
                bytes += lengths[i];
            }
        }
        writeLengths(lengths, count, out);
        int at = out.extend(bytes);
        // Values that follow each other in the buffer are copied as one.
        for (int i = 0, end = 1; i < count; i = end++) {
            while (end < count && indexes[end] == indexes[end - 1] + 1) {
                end++;
            }
            int length = offsets[indexes[end - 1] + 1] - offsets[indexes[i]];
            Words.copyWithSlack(values.bytes(), offsets[indexes[i]], out.array(), at, length);
            at += length;
        }
    }

    /** Writes the binaries at {@code indexes[0 .. count)} as DELTA_BYTE_ARRAY. */
    void writePrefixesAndSuffixes(Values values, int[] indexes, int count, ByteList out) {
        int[] offsets = values.offsets();
        byte[] source = values.bytes();
        int[] prefixes = prefixLengths.scratch(count);
        int[] suffixes = suffixLengths.scratch(count);
        long bytes = 0;
        for (int i = 0, previous = 0, previousLength = 0; i < count; i++) {
            int from = offsets[indexes[i]];
            int length = offsets[indexes[i] + 1] - from;
            int prefix = commonPrefix(source, previous, from, Math.min(length, previousLength));
            prefixes[i] = prefix;
            suffixes[i] = length - prefix;
            bytes += length - prefix;
            previous = from;
            previousLength = length;
        }
        writeLengths(prefixes, count, out);
        writeLengths(suffixes, count, out);
        int at = out.extend(bytes);
        byte[] target = out.array();
        for (int i = 0; i < count; i++) {
            Words.copyWithSlack(source, offsets[indexes[i]] + prefixes[i], target, at, suffixes[i]);
            at += suffixes[i];
        }
    }

    /** Counts nothing if the first words differ: a short prefix by chance saves less than its length costs. */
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
        writeHeader(count, lengths[0], out);
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int to = Math.min(from + BLOCK_VALUES, count);
            if (Arrays.equals(lengths, from, to, lengths, from - 1, to - 1)) {
                out.writeNumber(0, 1 + MINIBLOCKS); // No difference, and no bits for any.
            } else {
                writeBlock(to - from, subtract(lengths, from, to - from), out);
            }
        }
    }

    private static void writeHeader(int count, long first, ByteList out) {
        out.writeVarint(BLOCK_VALUES);
        out.writeVarint(MINIBLOCKS);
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

    private void writeBlock(int size, long min, ByteList out) {
        Arrays.fill(deltas, size, BLOCK_VALUES, min);
        out.writeVarint(zigzag(min));
        out.writeNumber(0, MINIBLOCKS);
        int widthAt = out.size() - MINIBLOCKS;
        for (int from = 0; from < size; from += MINIBLOCK_VALUES) {
            int width = Long.SIZE - Long.numberOfLeadingZeros(lessen(from, from + MINIBLOCK_VALUES, min));
            out.array()[widthAt++] = (byte) width;
            BitPacking.pack(deltas, from, from + MINIBLOCK_VALUES, width, out);
        }
    }

    /** Subtracts the smallest difference from these, and returns all their bits. */
    private long lessen(int from, int to, long min) {
        long[] block = deltas;
        long bits = 0;
        for (int i = from; i < to; i++) {
            block[i] -= min;
            bits |= block[i];
        }
        return bits;
    }

    private static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
