package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.parquet.IndexList.Repeats;
import java.util.Arrays;

/**
 * The encodings that give every number the same whole bytes. Rows that repeat then give bytes that repeat, so only a
 * stretch's first occurrence is encoded, and the others become matches. Parquet wants a header before each block of
 * values, which cuts a match in two.
 *
 * <pre>
 *   rows       x y z x y z x y | z u v u v
 *   the page   header, x y z, a match of five values, header, z u v, a match of two values
 * </pre>
 */
abstract class WholeByteEncoder {
    private static final int DELTA_BLOCK_BITS = 11;
    private static final int MINIBLOCK_VALUES = 128;
    private static final int MINIBLOCKS = (1 << DELTA_BLOCK_BITS) / MINIBLOCK_VALUES;
    private static final int ID_BLOCK_BITS = 13;
    private static final int ID_GROUP = 8;
    private static final int NO_BLOCKS = 30;

    final int[] rows;
    final int width;
    /**
     * The index of the first row that is stored in a block: 1 for differences, whose header has row 0, and otherwise 0.
     */
    private final int first;

    private final int count;
    private final int blockBits;
    private final PageBody body;
    /** Where the values of each block so far begin in the page. */
    private final int[] blockStarts;

    private int blocks;
    /** How many values of the blocks are in the body. */
    private int done;

    private WholeByteEncoder(int[] rows, int first, int end, int width, int blockBits, PageBody body) {
        this.rows = rows;
        this.first = first;
        this.count = end - first;
        this.width = width;
        this.blockBits = blockBits;
        this.body = body;
        blockStarts = new int[(count >> blockBits) + 1];
    }

    /** Writes the numbers at {@code rows[0 .. count)} as PLAIN. */
    static void writePlain(Values values, int[] rows, int count, Repeats repeats, PageBody body) {
        long[] numbers = values.numbers();
        new WholeByteEncoder(rows, 0, count, values.width(), NO_BLOCKS, body) {
            @Override
            void writeHeader(int blockValues, ByteList out) {}

            @Override
            void put(int from, int to, byte[] target, int start) {
                putNumbers(numbers, rows, from, to, width, target, start);
            }
        }.write(repeats, 1);
    }

    /** Writes the table's ids at {@code rows[0 .. count)} as bit-packed runs. */
    static void writeIds(int[] table, int idBytes, int[] rows, int count, Repeats repeats, PageBody body) {
        new WholeByteEncoder(rows, 0, count, idBytes, ID_BLOCK_BITS, body) {
            @Override
            void writeHeader(int blockValues, ByteList out) {
                out.writeVarint(((blockValues + ID_GROUP - 1L) / ID_GROUP) << 1 | 1);
            }

            @Override
            void put(int from, int to, byte[] target, int start) {
                putIds(table, rows, from, to, width, target, start);
            }
        }.write(repeats, ID_GROUP);
    }

    /**
     * Writes the numbers as DELTA_BINARY_PACKED, with as many bytes for every difference as their range needs. Every
     * block states the same minimum, the least number that those bytes can hold, so equal differences are equal bytes
     * in all blocks. Returns false, and writes nothing, if they need more than {@link DeltaEncoder#MAX_BITS}.
     */
    static boolean writeDifferences(Values values, int[] rows, int count, Repeats repeats, PageBody body) {
        int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(values.max() - values.min());
        int bytes = Math.min(values.width(), rangeBits / Byte.SIZE + 1);
        if (Byte.SIZE * bytes > DeltaEncoder.MAX_BITS) {
            return false;
        }
        long[] numbers = values.numbers();
        long min = -1L << (Byte.SIZE * bytes - 1);
        DeltaEncoder.writeHeader(1 << DELTA_BLOCK_BITS, MINIBLOCKS, count, numbers[rows[0]], body.literals());
        new WholeByteEncoder(rows, 1, count, bytes, DELTA_BLOCK_BITS, body) {
            @Override
            void writeHeader(int blockValues, ByteList out) {
                out.writeVarint(DeltaEncoder.zigzag(min));
                for (int miniblock = 0; miniblock < MINIBLOCKS; miniblock++) {
                    out.write(miniblock * MINIBLOCK_VALUES < blockValues ? Byte.SIZE * width : 0);
                }
            }

            @Override
            void put(int from, int to, byte[] target, int start) {
                putDifferences(numbers, rows, from, to, width, min, target, start);
            }
        }.write(repeats, MINIBLOCK_VALUES);
        return true;
    }

    // These loops take all that they need as arguments: after each store by Unsafe, a field would be read again.

    private static void putNumbers(long[] numbers, int[] rows, int from, int to, int width, byte[] target, int start) {
        for (int i = from, at = start; i < to; i++, at += width) {
            Words.put(target, at, numbers[rows[i]]);
        }
    }

    private static void putIds(int[] table, int[] rows, int from, int to, int width, byte[] target, int start) {
        for (int i = from, at = start; i < to; i++, at += width) {
            Words.put(target, at, table[rows[i]]);
        }
    }

    private static void putDifferences(
            long[] numbers, int[] rows, int from, int to, int width, long min, byte[] target, int start) {
        long previous = numbers[rows[from - 1]];
        for (int i = from, at = start; i < to; i++, at += width) {
            long value = numbers[rows[i]];
            Words.put(target, at, value - previous - min);
            previous = value;
        }
    }

    abstract void writeHeader(int blockValues, ByteList out);

    /**
     * Puts the values of {@code rows[from .. to)}. It writes a whole word for each, whose extra bytes the next one
     * overwrites.
     */
    abstract void put(int from, int to, byte[] target, int start);

    /** @param multiple the values are filled up with zeros to a multiple of this */
    final void write(Repeats repeats, int multiple) {
        for (int repeat = 0; repeat < repeats.count(); repeat++) {
            // Value i of the blocks belongs to row i + first. So for differences this leaves out a repeat's first row,
            // as it must: its difference from the row before is new.
            copy(repeats.start(repeat), repeats.end(repeat) - first, repeats.distance(repeat));
        }
        encodeUpTo(count);
        ByteList out = body.literals();
        int at = out.extend((long) Math.floorMod(-count, multiple) * width);
        Arrays.fill(out.array(), at, out.size(), (byte) 0);
    }

    /** Makes matches of the values {@code [from, to)}, each of which equals the one {@code distance} before it. */
    private void copy(int from, int to, int distance) {
        for (int value = from, values; value < to; value += values) {
            values = Math.min(to - value, Math.min(leftInBlock(value), leftInBlock(value - distance)));
            if (values * width >= PageBody.MIN_MATCH_BYTES) {
                encodeUpTo(value);
                enterBlock();
                int distanceBytes = offsetOf(value) - offsetOf(value - distance);
                if (distanceBytes <= PageBody.MAX_DISTANCE) {
                    body.addMatch(values * width, distanceBytes);
                    done += values;
                }
            }
        }
    }

    private void encodeUpTo(int end) {
        while (done < end) {
            enterBlock();
            int values = Math.min(end - done, leftInBlock(done));
            int at = body.literals().extend((long) values * width);
            put(first + done, first + done + values, body.literals().array(), at);
            done += values;
        }
    }

    /** Writes the header of the next value's block, unless it is written. */
    private void enterBlock() {
        if (done >> blockBits == blocks) {
            writeHeader(Math.min(count - done, leftInBlock(done)), body.literals());
            blockStarts[blocks++] = body.size();
        }
    }

    private int leftInBlock(int value) {
        return (1 << blockBits) - inBlock(value);
    }

    private int inBlock(int value) {
        return value & ((1 << blockBits) - 1);
    }

    private int offsetOf(int value) {
        return blockStarts[value >> blockBits] + inBlock(value) * width;
    }
}
