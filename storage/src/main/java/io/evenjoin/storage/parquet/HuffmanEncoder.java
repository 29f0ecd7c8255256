package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/**
 * Writes bytes in a {@link HuffmanCode}, from the last to the first. It looks up two bytes at once, and writes eight at
 * once if all are frequent and their codes fit in a word. That is nearly always so for text.
 * The bytes of numbers are too many for that, and are looked up one by one.
 */
final class HuffmanEncoder {
    /**
     * The table of byte pairs gets one entry for this many bytes to encode, so that filling it costs far less than it
     * saves.
     */
    private static final int MIN_BYTES_PER_PAIR = 16;

    /** If the paired bytes are less than this share of all, most groups have another. */
    private static final double MIN_PAIRED_SHARE = 0.92;

    private static final int MAX_GROUP_BITS = Long.SIZE - Byte.SIZE;
    /**
     * From the high bits down, a pair's entry has its two codes, this flag, and their total length. So the sum of four
     * entries gives their length, and also shows whether any is missing.
     */
    private static final int PRESENT = 1 << 7;

    private static final int CODE_SHIFT = 10;

    private final int[] pairs = new int[1 << Short.SIZE];

    /** Each byte's code and length, like a pair's. It is negative if the byte has none. */
    private final int[] singles = new int[HuffmanCode.SYMBOLS];

    private int[] paired = new int[0];

    /** Switches to another code, in which about {@code bytes} bytes will be written. */
    void use(HuffmanCode code, int bytes) {
        for (int second : paired) {
            for (int first : paired) {
                pairs[second << Byte.SIZE | first] = 0;
            }
        }
        for (int symbol = 0; symbol < singles.length; symbol++) {
            singles[symbol] = code.length(symbol) == 0
                    ? Integer.MIN_VALUE
                    : code.bits(symbol) << CODE_SHIFT | code.length(symbol);
        }
        int[] frequent = code.mostFrequent((int) Math.sqrt((double) bytes / MIN_BYTES_PER_PAIR));
        double share = 0;
        for (int symbol : frequent) {
            share += 1.0 / (1 << code.length(symbol));
        }
        paired = share >= MIN_PAIRED_SHARE ? frequent : new int[0];
        for (int second : paired) {
            for (int first : paired) {
                int both = code.bits(first) << code.length(second) | code.bits(second);
                pairs[second << Byte.SIZE | first] =
                        both << CODE_SHIFT | PRESENT | (code.length(first) + code.length(second));
            }
        }
    }

    /** Writes one stream. Returns false if it meets a byte that has no code. */
    boolean write(byte[] bytes, int from, int to, ByteList out) {
        BitWriter stream = new BitWriter(out, (long) (to - from) * HuffmanCode.MAX_BITS / Byte.SIZE + Long.BYTES);
        for (int end = to, start; end > from; end = start) {
            end = writeGroups(bytes, from, end, stream);
            start = paired.length == 0 ? from : Math.max(from, end - Long.BYTES);
            if (!writeSingles(bytes, start, end, stream)) {
                return false;
            }
        }
        stream.finish();
        return true;
    }

    private boolean writeSingles(byte[] bytes, int from, int to, BitWriter stream) {
        int[] table = singles;
        byte[] target = stream.target;
        int at = stream.at;
        long pending = stream.pending;
        int bits = stream.pendingBits;
        int missing = 0;
        int end = to;
        for (; end - Integer.BYTES >= from; end -= Integer.BYTES) {
            int a = table[bytes[end - 4] & 0xFF];
            int b = table[bytes[end - 3] & 0xFF];
            int c = table[bytes[end - 2] & 0xFF];
            int d = table[bytes[end - 1] & 0xFF];
            missing |= a | b | c | d;
            pending |= joined(a, b, c, d) << bits;
            Words.put(target, at, pending);
            bits += (a + b + c + d) & (PRESENT - 1);
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
        stream.at = at;
        stream.pending = pending;
        stream.pendingBits = bits;
        for (; end > from; end--) {
            int entry = table[bytes[end - 1] & 0xFF];
            missing |= entry;
            stream.add(entry >>> CODE_SHIFT, entry & (PRESENT - 1));
            stream.flush();
        }
        return missing >= 0;
    }

    /** Returns the codes of four entries. A shift takes only the lowest six bits of an entry, which are its length. */
    private static long joined(int a, int b, int c, int d) {
        return (((long) (a >>> CODE_SHIFT) << b | b >>> CODE_SHIFT) << c | c >>> CODE_SHIFT) << d | d >>> CODE_SHIFT;
    }

    /**
     * Writes groups of eight bytes for as long as it can, and returns where it stopped. It keeps the stream's state in
     * registers.
     */
    private int writeGroups(byte[] bytes, int from, int to, BitWriter stream) {
        int[] table = pairs;
        byte[] target = stream.target;
        int at = stream.at;
        long pending = stream.pending;
        int bits = stream.pendingBits;
        int end = to;
        for (; end - Long.BYTES >= from; end -= Long.BYTES) {
            long word = Words.get(bytes, end - Long.BYTES);
            int a = table[(char) word];
            int b = table[(char) (word >>> 16)];
            int c = table[(char) (word >>> 32)];
            int d = table[(char) (word >>> 48)];
            int length = (a + b + c + d - 4 * PRESENT) & ((1 << CODE_SHIFT) - 1);
            if (length > MAX_GROUP_BITS) {
                break;
            }
            pending |= joined(a, b, c, d) << bits;
            Words.put(target, at, pending);
            bits += length;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
        stream.at = at;
        stream.pending = pending;
        stream.pendingBits = bits;
        return end;
    }
}
