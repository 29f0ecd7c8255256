package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/**
 * Parquet's hybrid of RLE and bit packing, for levels, dictionary ids and booleans. Each call's output ends on a byte
 * boundary and has no filler values, so copying its bytes repeats its values.
 */
final class RleBitPackingEncoder {
    private static final int GROUP = 8;

    /** Shorter runs compress better when left among their bit-packed neighbours. */
    private static final int MIN_RUN = 32;

    private final ByteList out;
    private final int bitWidth;

    RleBitPackingEncoder(ByteList out, int bitWidth) {
        this.out = out;
        this.bitWidth = bitWidth;
    }

    /** The bits that hold every value up to this one. Some readers reject a width of zero. */
    static int bitWidth(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue | 1);
    }

    /** Writes {@code values[from .. from + count)}, {@code repeats} times. */
    void write(int[] values, int from, int count, int repeats) {
        int to = from + count;
        if (count > 0 && endOfRun(values, from, to) == to) {
            writeRun(values[from], count * repeats);
        } else {
            int start = out.size();
            writeOnce(values, from, to);
            out.repeatFrom(start, repeats);
        }
    }

    void writeRun(int value, int length) {
        out.writeVarint((long) length << 1);
        out.writeNumber(value, (bitWidth + 7) / 8);
    }

    private void writeOnce(int[] values, int from, int to) {
        int start = from;
        while (start < to) {
            int run = nextRun(values, start, to);
            if (run > start) {
                writePacked(values, start, run);
            }
            start = endOfRun(values, run, to);
            if (run < to) {
                writeRun(values[run], start - run);
            }
        }
    }

    /** Skips whole groups, up to a long run or to the last few values. */
    private static int nextRun(int[] values, int from, int to) {
        int start = from;
        while (start + GROUP <= to && !startsLongRun(values, start, to)) {
            start += GROUP;
        }
        return start;
    }

    private static boolean startsLongRun(int[] values, int start, int to) {
        int end = start + MIN_RUN;
        return end <= to && values[start] == values[end - 1] && endOfRun(values, start, end) == end;
    }

    /** The index after the run of equal values that begins at {@code start}. */
    static int endOfRun(int[] values, int start, int to) {
        int end = start;
        while (end < to && values[end] == values[start]) {
            end++;
        }
        return end;
    }

    private void writePacked(int[] values, int from, int to) {
        int groups = (to - from) / GROUP;
        out.writeVarint((long) groups << 1 | 1);
        int at = out.extend((long) groups * bitWidth);
        if (bitWidth <= Byte.SIZE) {
            packNarrow(values, from, to, at);
        } else {
            packWide(values, from, to, at);
        }
    }

    /** Packs values of up to 8 bits, for which a whole group fits in one word. */
    private void packNarrow(int[] values, int from, int to, int start) {
        byte[] target = out.array();
        for (int group = from, at = start; group < to; group += GROUP, at += bitWidth) {
            long word = 0;
            for (int i = 0; i < GROUP; i++) {
                word |= (long) values[group + i] << (i * bitWidth);
            }
            Words.put(target, at, word);
        }
    }

    private void packWide(int[] values, int from, int to, int start) {
        byte[] target = out.array();
        int at = start;
        long pending = 0;
        int pendingBits = 0;
        for (int i = from; i < to; i++) {
            pending |= (long) values[i] << pendingBits;
            pendingBits += bitWidth;
            Words.put(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
    }
}
