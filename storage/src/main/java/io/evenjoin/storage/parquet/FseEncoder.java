package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * A finite state entropy code with a fixed distribution, as zstd has them (RFC 8878, section 4.1). A reader's state
 * gives a symbol, and with some further bits the next state. So a writer goes from the last symbol to the first, and
 * looks up which of a symbol's states leads to the state that it has already chosen.
 */
final class FseEncoder {
    /** The count that stands for the format's probability "less than 1". Such a symbol gets one state. */
    private static final int RARE = -1;

    private final int stateBits;
    /**
     * The steps, indexed by symbol and next state. A step's lowest byte is the symbol's state, its second the number of
     * bits that a reader takes to reach the next state, and the rest is the value of those bits.
     */
    private final int[] steps;

    /** @param counts how many of the states each symbol has */
    FseEncoder(int stateBits, int... counts) {
        this.stateBits = stateBits;
        int states = 1 << stateBits;
        steps = new int[counts.length * states];
        int[] symbols = spread(counts, states);
        int[] ranks = Arrays.stream(counts).map(Math::abs).toArray();
        for (int state = 0; state < states; state++) {
            int rank = ranks[symbols[state]]++;
            int bits = stateBits - ZstdFrames.highestBit(rank);
            int firstNext = (rank << bits) - states;
            for (int value = 0; value < 1 << bits; value++) {
                steps[symbols[state] * states + firstNext + value] = value << 16 | bits << 8 | state;
            }
        }
    }

    /**
     * Returns the step from that symbol to the next one's.
     *
     * @param nextStep zero for the last symbol, whose step is not written
     */
    int step(int symbol, int nextStep) {
        return steps[symbol << stateBits | (nextStep & 0xFF)];
    }

    static void write(int step, BitWriter out) {
        out.add(step >>> 16, step >>> 8 & 0xFF);
    }

    /** Writes the state in which the first symbol's step begins. */
    void writeState(int firstStep, BitWriter out) {
        out.add(firstStep & 0xFF, stateBits);
    }

    /** Returns the symbol of each state, in the order that the format prescribes. */
    private static int[] spread(int[] counts, int states) {
        int[] symbols = new int[states];
        int firstRare = states;
        for (int symbol = 0; symbol < counts.length; symbol++) {
            if (counts[symbol] == RARE) {
                symbols[--firstRare] = symbol;
            }
        }
        for (int symbol = 0, state = 0; symbol < counts.length; symbol++) {
            for (int i = 0; i < counts[symbol]; i++) {
                symbols[state] = symbol;
                do {
                    state = (state + states / 2 + states / 8 + 3) % states;
                } while (state >= firstRare);
            }
        }
        return symbols;
    }
}
