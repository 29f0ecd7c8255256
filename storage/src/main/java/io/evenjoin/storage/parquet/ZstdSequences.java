package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * Writes the sequences of a zstd block (RFC 8878, section 3.1.1.3.2). Each says how many literals come next, and then
 * how many bytes to copy from how far back. They are few, so the format's predefined distributions will do.
 */
final class ZstdSequences {
    private static final int MIN_MATCH_BYTES = 3;

    /**
     * The offset that stands for the previous distance, after at least one literal. Any other is its distance plus
     * three.
     */
    private static final int SAME_DISTANCE = 1;

    private static final int OFFSET_BIAS = 3;
    private static final int MAX_SEQUENCE_BYTES = 10;
    private static final int PREDEFINED = 0;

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

    private ZstdSequences() {}

    /** Writes the body's matches {@code [first, end)}, for a block that begins at that literal. */
    static void write(PageBody body, int first, int end, int fromLiteral, ByteList out) {
        write(body.places(), body.lengths(), body.distances(), first, end, fromLiteral, out);
    }

    /** Writes one match without literals. */
    static void writeOne(int length, int distance, ByteList out) {
        write(new int[1], new int[] {length}, new int[] {distance}, 0, 1, 0, out);
    }

    private static void write(
            int[] places, int[] lengths, int[] distances, int from, int to, int fromLiteral, ByteList out) {
        writeCount(to - from, out);
        if (to == from) {
            return;
        }
        out.write(PREDEFINED);
        BitWriter bits = new BitWriter(out, (to - from + 1L) * MAX_SEQUENCE_BYTES);
        int literalsStep = 0;
        int copiedStep = 0;
        int offsetStep = 0;
        for (int i = to - 1; i >= from; i--) {
            int literals = places[i] - (i == from ? fromLiteral : places[i - 1]);
            int copied = lengths[i] - MIN_MATCH_BYTES;
            // Whether a distance is the same is hard to predict, so there is no branch on it.
            int differs = i == from ? 1 : (distances[i] ^ distances[i - 1]) | (literals - 1) >>> 31;
            int offset = SAME_DISTANCE + ((distances[i] + OFFSET_BIAS - SAME_DISTANCE) & -differs >> 31);
            int literalsSymbol = LITERAL_LENGTHS.symbolOf(literals);
            int copiedSymbol = MATCH_LENGTHS.symbolOf(copied);
            int offsetSymbol = ZstdFrames.highestBit(offset);
            offsetStep = OFFSETS.step(offsetSymbol, offsetStep);
            copiedStep = MATCH_LENGTHS.symbols.step(copiedSymbol, copiedStep);
            literalsStep = LITERAL_LENGTHS.symbols.step(literalsSymbol, literalsStep);
            if (i < to - 1) {
                FseEncoder.write(offsetStep, bits);
                FseEncoder.write(copiedStep, bits);
                FseEncoder.write(literalsStep, bits);
                bits.flush();
            }
            bits.add(LITERAL_LENGTHS.extraValue(literalsSymbol, literals), LITERAL_LENGTHS.extraBits[literalsSymbol]);
            bits.add(MATCH_LENGTHS.extraValue(copiedSymbol, copied), MATCH_LENGTHS.extraBits[copiedSymbol]);
            bits.add(offset - (1 << offsetSymbol), offsetSymbol);
            bits.flush();
        }
        MATCH_LENGTHS.symbols.writeState(copiedStep, bits);
        OFFSETS.writeState(offsetStep, bits);
        LITERAL_LENGTHS.symbols.writeState(literalsStep, bits);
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
