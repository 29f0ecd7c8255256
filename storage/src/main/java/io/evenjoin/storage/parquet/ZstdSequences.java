package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * Collects and writes the sequences of a zstd block (RFC 8878, section 3.1.1.3.2). Each says how many literals come next, and then
 * how many bytes to copy from how far back. Equal ones in a row are held once.
 */
final class ZstdSequences {
    private static final int MIN_MATCH_BYTES = 3;

    /**
     * The offset that stands for the previous distance, after at least one literal. Any other is its distance plus
     * three.
     */
    private static final int SAME_DISTANCE = 1;

    private static final int OFFSET_BIAS = 3;
    private static final int MAX_SEQUENCE_BYTES = 11;

    // How a block states one of its three codes.
    private static final int PREDEFINED = 0;
    private static final int ONE_SYMBOL = 1;
    private static final int DESCRIBED = 2;

    /** The literal length, the match length less its minimum, the offset, and how often the sequence occurs. */
    private static final int FIELDS = 4;

    private static final Lengths LITERAL_LENGTHS = new Lengths(
            16,
            new int[] {1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
            new FseEncoder(
                    6, 4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1,
                    -1, -1, -1, -1));
    private static final Lengths MATCH_LENGTHS = new Lengths(
            32,
            new int[] {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
            new FseEncoder(
                    6, 1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
                    1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1));
    private static final FseEncoder OFFSETS = new FseEncoder(
            5, 1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1);

    /**
     * The code of literal lengths or of match lengths. A length is a symbol, followed by extra bits unless it is short.
     */
    private static final class Lengths {
        /** From here on, each power of two has one symbol. */
        private static final int LONG_BITS = 7;

        private static final int LONG = 1 << LONG_BITS;

        final FseEncoder symbols;
        final int[] extraBits;
        private final byte[] shortSymbols = new byte[LONG + 1];

        Lengths(int exactSymbols, int[] furtherBits, FseEncoder symbols) {
            this.symbols = symbols;
            extraBits = new int[exactSymbols + furtherBits.length];
            System.arraycopy(furtherBits, 0, extraBits, exactSymbols, furtherBits.length);
            for (int symbol = 0, first = 0; first <= LONG; first += 1 << extraBits[symbol++]) {
                Arrays.fill(shortSymbols, first, LONG + 1, (byte) symbol);
            }
        }

        int symbolOf(int length) {
            return shortSymbols[Math.min(length, LONG)] + ZstdFrames.highestBit(length >>> LONG_BITS | 1);
        }

        /**
         * Returns a length's extra bits. They are its low bits, because each symbol's range begins at a multiple of its
         * size.
         */
        long extraValue(int symbol, int length) {
            return length & ((1 << extraBits[symbol]) - 1);
        }
    }

    private final IntList fields = new IntList();
    private int count;
    private int latestDistance;

    void clear() {
        fields.truncate(0);
        count = 0;
        latestDistance = 0;
    }

    /** Adds a sequence that many times, which may be none. */
    void add(int literals, int length, int distance, int times) {
        if (times > 0) {
            append(literals, length, distance, 1);
        }
        if (times > 1) {
            append(literals, length, distance, times - 1);
        }
    }

    /** Writes them in the format's predefined codes, which suit a few. */
    void write(ByteList out) {
        writeCount(count, out);
        if (count > 0) {
            out.write(PREDEFINED);
            encode(LITERAL_LENGTHS.symbols, OFFSETS, MATCH_LENGTHS.symbols, out);
        }
    }

    /** Writes them in codes of their own, in which a sequence that is nearly always the same takes next to no bits. */
    void writeFitted(ByteList out) {
        writeCount(count, out);
        if (count == 0) {
            return;
        }
        int[] literals = new int[LITERAL_LENGTHS.extraBits.length];
        int[] copied = new int[MATCH_LENGTHS.extraBits.length];
        int[] offsets = new int[Integer.SIZE];
        int[] all = fields.array();
        for (int at = 0; at < fields.size(); at += FIELDS) {
            literals[LITERAL_LENGTHS.symbolOf(all[at])] += all[at + 3];
            copied[MATCH_LENGTHS.symbolOf(all[at + 1])] += all[at + 3];
            offsets[ZstdFrames.highestBit(all[at + 2])] += all[at + 3];
        }
        FseEncoder[] codes = {FseEncoder.fitting(literals), FseEncoder.fitting(offsets), FseEncoder.fitting(copied)};
        int modes = 0;
        for (FseEncoder code : codes) {
            modes = (modes | (code.hasOneSymbol() ? ONE_SYMBOL : DESCRIBED)) << 2;
        }
        out.write(modes);
        for (FseEncoder code : codes) {
            code.describe(out);
        }
        encode(codes[0], codes[1], codes[2], out);
    }

    private void append(int literals, int length, int distance, int times) {
        // Whether a distance is the same is hard to predict, so there is no branch on it.
        int differs = (distance ^ latestDistance) | (literals - 1) >>> 31;
        int at = fields.extend(FIELDS);
        int[] all = fields.array();
        all[at] = literals;
        all[at + 1] = length - MIN_MATCH_BYTES;
        all[at + 2] = SAME_DISTANCE + ((distance + OFFSET_BIAS - SAME_DISTANCE) & -differs >> 31);
        all[at + 3] = times;
        count += times;
        latestDistance = distance;
    }

    private void encode(FseEncoder literalsCode, FseEncoder offsetCode, FseEncoder copiedCode, ByteList out) {
        BitWriter bits = new BitWriter(out, (count + 1L) * MAX_SEQUENCE_BYTES);
        int[] all = fields.array();
        int literalsStep = 0;
        int copiedStep = 0;
        int offsetStep = 0;
        boolean isLast = true;
        for (int at = fields.size() - FIELDS; at >= 0; at -= FIELDS) {
            int literalsSymbol = LITERAL_LENGTHS.symbolOf(all[at]);
            int copiedSymbol = MATCH_LENGTHS.symbolOf(all[at + 1]);
            int offsetSymbol = ZstdFrames.highestBit(all[at + 2]);
            int literalsBits = LITERAL_LENGTHS.extraBits[literalsSymbol];
            int lengthBits = literalsBits + MATCH_LENGTHS.extraBits[copiedSymbol];
            long extra = LITERAL_LENGTHS.extraValue(literalsSymbol, all[at])
                    | MATCH_LENGTHS.extraValue(copiedSymbol, all[at + 1]) << literalsBits
                    | (all[at + 2] - (1L << offsetSymbol)) << lengthBits;
            for (int times = all[at + 3]; times > 0; times--) {
                offsetStep = offsetCode.step(offsetSymbol, offsetStep);
                copiedStep = copiedCode.step(copiedSymbol, copiedStep);
                literalsStep = literalsCode.step(literalsSymbol, literalsStep);
                if (!isLast) {
                    FseEncoder.write(offsetStep, copiedStep, literalsStep, bits);
                }
                if (lengthBits + offsetSymbol > Integer.SIZE) {
                    bits.flush();
                }
                bits.add(extra, lengthBits + offsetSymbol);
                bits.flush();
                isLast = false;
            }
        }
        copiedCode.writeState(copiedStep, bits);
        offsetCode.writeState(offsetStep, bits);
        literalsCode.writeState(literalsStep, bits);
        bits.finish();
    }

    /** Writes the number of sequences in one byte or two. No block has 0x7F00, which would take three. */
    private static void writeCount(int count, ByteList out) {
        if (count >= 0x80) {
            out.write(count >>> Byte.SIZE | 0x80);
        }
        out.write(count);
    }
}
