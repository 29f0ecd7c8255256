package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import java.util.Arrays;

/**
 * Parquet's hybrid of runs and bit packing, for levels, dictionary ids and booleans. Each stretch of values takes the
 * form that is shorter. A span's bytes have no filler values, so copying them repeats the span.
 */
final class RleBitPackingEncoder {
    private static final int GROUP = 8;
    private static final int STRETCH = 512;
    private static final int PROBE = 64;

    /** Neighbouring stretches that are bit-packed get one header, up to this many values. */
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
            for (int word = 0, start = from; word < words; word++, start += Long.SIZE) {
                int end = Math.min(count, start + Long.SIZE);
                long bits = isOneRow(indexes, start, end)
                        ? (long) -table[indexes[start]] >>> (Long.SIZE - (end - start))
                        : bitsOf(table, indexes, start, end);
                keep(bits, indexes, start, kept, keptCount);
                keptCount += Long.bitCount(bits);
                values[word] = bits;
            }
            writeWords(values, 0, Math.min(count - from, words * Long.SIZE), out);
        }
        ones.truncate(keptCount);
        out.writeLengthAt(lengthAt);
    }

    /** The same for levels that are already the bits of words. */
    static void writeBitsWithLength(long[] words, int count, ByteList out) {
        int lengthAt = out.extend(Integer.BYTES);
        for (int from = 0; from < count; from += STRETCH * Long.SIZE) {
            writeWords(words, from / Long.SIZE, Math.min(count - from, STRETCH * Long.SIZE), out);
        }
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

    /** Returns up to 64 levels of one bit, the first as the lowest. */
    private static long bitsOf(int[] table, int[] indexes, int from, int to) {
        long bits = 0;
        for (int i = to - 1; i >= from; i--) {
            bits = 2 * bits + table[indexes[i]];
        }
        return bits;
    }

    /** Copies those of the indexes from {@code from} on whose bit is set. */
    private static void keep(long bits, int[] indexes, int from, int[] kept, int start) {
        if (bits == -1) {
            System.arraycopy(indexes, from, kept, start, Long.SIZE);
            return;
        }
        int at = start;
        for (long rest = bits; rest != 0; rest &= rest - 1) {
            kept[at++] = indexes[from + Long.numberOfTrailingZeros(rest)];
        }
    }

    /** Writes {@code count} bits, from that word on. */
    private static void writeWords(long[] words, int from, int count, ByteList out) {
        for (int first = 0, end; first * Long.SIZE < count; first = end) {
            long word = words[from + first];
            boolean run = isRun(word);
            for (end = first + 1;
                    end * Long.SIZE < count && (run ? words[from + end] == word : !isRun(words[from + end])); ) {
                end++;
            }
            int bits = Math.min(count, end * Long.SIZE) - first * Long.SIZE;
            if (run) {
                writeRun((int) word & 1, bits, 1, out);
            } else {
                int groups = (bits + GROUP - 1) / GROUP;
                out.writeVarint((long) groups << 1 | 1);
                for (int next = first; next < end; next++, groups -= Long.BYTES) {
                    out.writeNumber(words[from + next], Math.min(Long.BYTES, groups));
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
            // Search the whole stretch for runs only if its first values have some.
            boolean mayPay =
                    count < GROUP || runsPay(countChanges(table, indexes, start, Math.min(count, PROBE)), PROBE, width);
            int runs = mayPay ? findRuns(table, indexes, start, count) : count;
            if (count < GROUP || runsPay(runs, count, width)) {
                writePacked(table, indexes, start - waiting, waiting, width, out);
                writeRuns(table, indexes, start, runs, width, out);
                waiting = 0;
            } else if (waiting + count + STRETCH > MAX_PACKED) {
                writePacked(table, indexes, start - waiting, waiting + count, width, out);
                waiting = 0;
            } else {
                waiting += count;
            }
        }
        writePacked(table, indexes, to - waiting, waiting, width, out);
    }

    private void gather(int[] table, int[] indexes, int from, int count) {
        long[] target = values;
        for (int i = 0; i < count; i++) {
            target[i] = table[indexes[from + i]];
        }
    }

    private static int countChanges(int[] table, int[] indexes, int from, int count) {
        int previous = table[indexes[from]];
        int changes = 0;
        for (int i = from + 1; i < from + count; i++) {
            int value = table[indexes[i]];
            changes += -(value ^ previous) >>> (Integer.SIZE - 1);
            previous = value;
        }
        return changes;
    }

    /** Notes where the runs among that many values end, counted from the first, and returns their number. */
    private int findRuns(int[] table, int[] indexes, int from, int count) {
        int run = 0;
        for (int start = 0; start < count; start += PROBE) {
            int end = Math.min(count, start + PROBE);
            int previous = table[indexes[from + Math.max(0, start - 1)]];
            int first = isOneRow(indexes, from + start, from + end) ? end - 1 : start;
            run = extendRuns(table, indexes, from, first, end, previous, run);
        }
        return run + 1;
    }

    /** Continues the runs over the values {@code [start, end)}, counted from {@code from}, and returns the last run. */
    private int extendRuns(int[] table, int[] indexes, int from, int start, int end, int lastValue, int lastRun) {
        int[] ends = runEnds;
        int previous = lastValue;
        int run = lastRun;
        for (int i = start; i < end; i++) {
            int value = table[indexes[from + i]];
            run += -(value ^ previous) >>> (Integer.SIZE - 1);
            ends[run] = i + 1;
            previous = value;
        }
        return run;
    }

    /** Whether all these indexes are equal, as they are where a row has many partners. */
    private static boolean isOneRow(int[] indexes, int from, int to) {
        return indexes[from] == indexes[to - 1] && Arrays.equals(indexes, from, to - 1, indexes, from + 1, to);
    }

    private static boolean runsPay(int runs, int count, int width) {
        return runs * (1 + valueBytes(width)) < count / GROUP * width;
    }

    private void writePacked(int[] table, int[] indexes, int from, int count, int width, ByteList out) {
        if (count == 0) {
            return;
        }
        out.writeVarint((long) (count / GROUP) << 1 | 1);
        if (width <= BitPacking.MAX_TABLE_BITS) {
            BitPacking.pack(table, indexes, from, from + count, width, out);
        } else {
            gather(table, indexes, from, count);
            BitPacking.pack(values, 0, count, width, out);
        }
    }

    /**
     * Writes the runs that {@link #findRuns} has found. None is longer than a stretch, so a header takes one byte or
     * two.
     */
    private void writeRuns(int[] table, int[] indexes, int first, int runs, int width, ByteList out) {
        int valueBytes = valueBytes(width);
        int at = out.extend((long) runs * (2 + valueBytes));
        byte[] target = out.array();
        for (int run = 0, start = 0; run < runs; start = runEnds[run++]) {
            int header = (runEnds[run] - start) << 1;
            if (header >= 0x80) {
                target[at++] = (byte) (header | 0x80);
                header >>>= 7;
            }
            Words.put(target, at, header | (long) table[indexes[first + start]] << Byte.SIZE);
            at += 1 + valueBytes;
        }
        out.truncate(at);
    }

    static void writeRun(int value, int length, int width, ByteList out) {
        out.writeVarint((long) length << 1);
        out.writeNumber(value, valueBytes(width));
    }

    private static int valueBytes(int width) {
        return (width + Byte.SIZE - 1) / Byte.SIZE;
    }
}
