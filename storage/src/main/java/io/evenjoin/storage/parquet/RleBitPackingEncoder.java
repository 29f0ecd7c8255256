package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/**
 * Parquet's hybrid of runs and bit packing, for levels, dictionary ids and booleans. Each stretch of values takes the
 * form that is shorter. A span's bytes have no filler values, so copying them repeats the span.
 */
final class RleBitPackingEncoder {
    private static final int GROUP = 8;
    private static final int STRETCH = 512;
    private static final int PROBE = 64;

    /** Bit-packed values wait here, so that neighbouring stretches get one header. */
    private static final int MAX_PACKED = 16 * STRETCH;

    private final long[] values = new long[MAX_PACKED];
    private final int[] runEnds = new int[STRETCH];

    /** The bits that hold every value up to this one. Some readers reject a width of zero. */
    static int bitWidth(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue | 1);
    }

    /** Writes levels that all have the highest value. */
    static void writeRunWithLength(int maxValue, int length, ByteList out) {
        int lengthAt = out.extend(Integer.BYTES);
        writeRun(maxValue, length, bitWidth(maxValue), out);
        out.writeLengthAt(lengthAt);
    }

    /** Writes levels or booleans, which follow their length in bytes. */
    void writeWithLength(int[] table, IndexList order, int maxValue, ByteList out) {
        int lengthAt = out.extend(Integer.BYTES);
        write(table, order, bitWidth(maxValue), out);
        out.writeLengthAt(lengthAt);
    }

    /**
     * Writes levels of one bit, after their length in bytes. In the same pass it stores in {@code ones} those of
     * {@code indexes[0 .. count)} whose level is one. It takes 64 levels at a time, and makes a run only of words that
     * are all zeros or all ones.
     */
    void writeBitsWithLength(int[] table, int[] indexes, int count, IntList ones, ByteList out) {
        int lengthAt = out.extend(Integer.BYTES);
        int[] kept = ones.scratch(count);
        int keptCount = 0;
        for (int from = 0, words; from < count; from += words * Long.SIZE) {
            words = Math.min(STRETCH, (count - from + Long.SIZE - 1) / Long.SIZE);
            for (int word = 0, i = from; word < words; word++) {
                long bits = 0;
                for (int end = Math.min(count, i + Long.SIZE); i < end; i++) {
                    int level = table[indexes[i]];
                    bits |= (long) level << i;
                    kept[keptCount] = indexes[i];
                    keptCount += level;
                }
                values[word] = bits;
            }
            writeWords(Math.min(count - from, words * Long.SIZE), out);
        }
        ones.truncate(keptCount);
        out.writeLengthAt(lengthAt);
    }

    /** Writes the table's value for each index of the list. */
    void write(int[] table, IndexList order, int width, ByteList out) {
        int cycleBytes = writeUpToLastCycle(table, order, width, out);
        if (cycleBytes > 0) {
            out.repeatFrom(out.size() - cycleBytes, order.times(order.spans() - 1));
        }
    }

    /**
     * Like {@link #write}, but writes the last span only once. Returns that span's size in bytes, for the caller to
     * repeat, or zero if the span is a single run and so is complete.
     */
    int writeUpToLastCycle(int[] table, IndexList order, int width, ByteList out) {
        int[] indexes = order.indexes().array();
        for (int span = 0; span < order.spans(); span++) {
            int from = order.from(span);
            int to = order.to(span);
            if (isOneRun(table, indexes, from, to)) {
                writeRun(table[indexes[from]], (to - from) * order.times(span), width, out);
                continue;
            }
            int start = out.size();
            writeOnce(table, indexes, from, to, width, out);
            if (span == order.spans() - 1) {
                return out.size() - start;
            }
            out.repeatFrom(start, order.times(span));
        }
        return 0;
    }

    /** Writes the first {@code count} bits of {@link #values}. */
    private void writeWords(int count, ByteList out) {
        for (int first = 0, end; first * Long.SIZE < count; first = end) {
            boolean run = isRun(values[first]);
            for (end = first + 1;
                    end * Long.SIZE < count && (run ? values[end] == values[first] : !isRun(values[end])); ) {
                end++;
            }
            int bits = Math.min(count, end * Long.SIZE) - first * Long.SIZE;
            if (run) {
                writeRun((int) values[first] & 1, bits, 1, out);
            } else {
                int groups = (bits + GROUP - 1) / GROUP;
                out.writeVarint((long) groups << 1 | 1);
                for (int word = first; word < end; word++, groups -= Long.BYTES) {
                    out.writeNumber(values[word], Math.min(Long.BYTES, groups));
                }
            }
        }
    }

    private static boolean isRun(long word) {
        return word == 0 || word == -1;
    }

    private static boolean isOneRun(int[] table, int[] indexes, int from, int to) {
        int end = from + 1;
        while (end < to && table[indexes[end]] == table[indexes[from]]) {
            end++;
        }
        return end == to;
    }

    private void writeOnce(int[] table, int[] indexes, int from, int to, int width, ByteList out) {
        int waiting = 0;
        for (int start = from, count; start < to; start += count) {
            // The last few values cannot be packed without filler.
            count = to - start < GROUP ? to - start : Math.min(STRETCH, (to - start) & -GROUP);
            gather(table, indexes, start, count, waiting);
            // Search the whole stretch for runs only if its first values have some.
            boolean mayPay = count < GROUP || runsPay(findRuns(waiting, Math.min(count, PROBE)) - 1, PROBE, width);
            int runs = mayPay ? findRuns(waiting, count) : count;
            if (count < GROUP || runsPay(runs, count, width)) {
                writePacked(waiting, width, out);
                writeRuns(waiting, runs, width, out);
                waiting = 0;
            } else if (waiting + count + STRETCH > MAX_PACKED) {
                writePacked(waiting + count, width, out);
                waiting = 0;
            } else {
                waiting += count;
            }
        }
        writePacked(waiting, width, out);
    }

    private void gather(int[] table, int[] indexes, int from, int count, int at) {
        long[] target = values;
        for (int i = 0; i < count; i++) {
            target[at + i] = table[indexes[from + i]];
        }
    }

    /** Notes where the runs among {@code values[at .. at + count)} end, and returns their number. */
    private int findRuns(int at, int count) {
        long[] stretch = values;
        int[] ends = runEnds;
        long previous = stretch[at];
        int run = 0;
        for (int i = 0; i < count; i++) {
            run += (int) (-(stretch[at + i] ^ previous) >>> (Long.SIZE - 1));
            ends[run] = i + 1;
            previous = stretch[at + i];
        }
        return run + 1;
    }

    private static boolean runsPay(int runs, int count, int width) {
        return runs * (1 + valueBytes(width)) < count / GROUP * width;
    }

    private void writePacked(int count, int width, ByteList out) {
        if (count > 0) {
            out.writeVarint((long) (count / GROUP) << 1 | 1);
            BitPacking.pack(values, 0, count, width, out);
        }
    }

    /**
     * Writes the runs that {@link #findRuns} has found. None is longer than a stretch, so a header takes one byte or
     * two.
     */
    private void writeRuns(int first, int runs, int width, ByteList out) {
        int valueBytes = valueBytes(width);
        int at = out.extend((long) runs * (2 + valueBytes));
        byte[] target = out.array();
        for (int run = 0, start = 0; run < runs; start = runEnds[run++]) {
            int header = (runEnds[run] - start) << 1;
            if (header >= 0x80) {
                target[at++] = (byte) (header | 0x80);
                header >>>= 7;
            }
            Words.put(target, at, header | values[first + start] << Byte.SIZE);
            at += 1 + valueBytes;
        }
        out.truncate(at);
    }

    private static void writeRun(int value, int length, int width, ByteList out) {
        out.writeVarint((long) length << 1);
        out.writeNumber(value, valueBytes(width));
    }

    private static int valueBytes(int width) {
        return (width + Byte.SIZE - 1) / Byte.SIZE;
    }
}
