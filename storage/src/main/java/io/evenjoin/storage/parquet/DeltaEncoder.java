package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Encodes integers as DELTA_BINARY_PACKED. That is very small for nearly sorted values, and fast for random values in a
 * narrow range.
 */
final class DeltaEncoder extends ExpandingEncoder {
    private static final int MINIBLOCK_VALUES = 32;
    private static final int MINIBLOCKS = 4;
    private static final int BLOCK_VALUES = MINIBLOCK_VALUES * MINIBLOCKS;

    private final long[] deltas = new long[BLOCK_VALUES];

    @Override
    public Encoding encoding() {
        return Encoding.DELTA_BINARY_PACKED;
    }

    @Override
    public void write(List<RepeatedEntries> page, ByteList out) {
        long count = page.stream()
                .mapToLong(range -> (long) range.values() * range.repeats())
                .sum();
        // A range without values still points at the next range's first value.
        long previous = count == 0 ? 0 : values.number(page.get(0).firstValue());
        out.writeVarint(BLOCK_VALUES);
        out.writeVarint(MINIBLOCKS);
        out.writeVarint(count);
        out.writeVarint(zigzag(previous));
        // The first value is in the header, so its delta is dropped.
        int filled = -1;
        for (RepeatedEntries range : page) {
            int end = range.firstValue() + range.values();
            for (int repeat = 0; range.values() > 0 && repeat < range.repeats(); repeat++) {
                filled = addDeltas(previous, range.firstValue(), end, filled, out);
                previous = values.number(end - 1);
            }
        }
        if (filled > 0) {
            writeBlock(filled, out);
        }
    }

    private int addDeltas(long before, int from, int to, int filledBefore, ByteList out) {
        // An int's differences wrap around in 32 bits.
        int shift = values.type().getPrimitiveTypeName() == PrimitiveTypeName.INT32 ? Integer.SIZE : 0;
        long previous = before;
        int filled = filledBefore;
        for (int i = from; i < to; i++) {
            long value = values.number(i);
            deltas[filled & (BLOCK_VALUES - 1)] = (value - previous) << shift >> shift;
            previous = value;
            if (++filled == BLOCK_VALUES) {
                writeBlock(filled, out);
                filled = 0;
            }
        }
        return filled;
    }

    private void writeBlock(int count, ByteList out) {
        long min = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            min = Math.min(min, deltas[i]);
        }
        Arrays.fill(deltas, count, BLOCK_VALUES, min);
        out.writeVarint(zigzag(min));
        int widthsAt = out.extend(MINIBLOCKS);
        for (int miniblock = 0; miniblock < MINIBLOCKS; miniblock++) {
            int bitWidth = writeMiniblock(miniblock * MINIBLOCK_VALUES, min, out);
            out.array()[widthsAt + miniblock] = (byte) bitWidth;
        }
    }

    private int writeMiniblock(int from, long min, ByteList out) {
        long allBits = 0;
        for (int i = from; i < from + MINIBLOCK_VALUES; i++) {
            allBits |= deltas[i] - min;
        }
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(allBits);
        int at = out.extend((long) bitWidth * MINIBLOCK_VALUES / Byte.SIZE);
        byte[] target = out.array();
        long pending = 0;
        int pendingBits = 0;
        for (int i = from; i < from + MINIBLOCK_VALUES; i++) {
            long delta = deltas[i] - min;
            pending |= delta << pendingBits;
            pendingBits += bitWidth;
            if (pendingBits >= Long.SIZE) {
                Words.put(target, at, pending);
                at += Long.BYTES;
                pendingBits -= Long.SIZE;
                pending = pendingBits == 0 ? 0 : delta >>> (bitWidth - pendingBits);
            }
        }
        Words.put(target, at, pending);
        return bitWidth;
    }

    private static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
