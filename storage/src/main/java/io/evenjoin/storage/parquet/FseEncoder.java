package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * A finite state entropy code as zstd has them (RFC 8878, section 4.1). A reader's state
 * gives a symbol, and with some further bits the next state. So a writer goes from the last symbol to the first, and
 * looks up which of a symbol's states leads to the state that it has already chosen.
 */
final class FseEncoder {
    /** The count that stands for the format's probability "less than 1". Such a symbol gets one state. */
    private static final int RARE = -1;

    /** The most that a step has room for, and that the format allows for offsets. */
    private static final int FITTED_STATE_BITS = 8;

    private static final int MIN_DESCRIBED_STATE_BITS = 5;

    private final int stateBits;
    private final int[] counts;
    /**
     * The steps, indexed by symbol and next state. A step's lowest byte is the symbol's state, its second the number of
     * bits that a reader takes to reach the next state, and the rest is the value of those bits.
     */
    private final int[] steps;

    /** @param counts how many of the states each symbol has */
    FseEncoder(int stateBits, int... counts) {
        this.stateBits = stateBits;
        this.counts = counts;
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

    /** Returns a code for symbols that occur this often. A sole symbol takes no bits. */
    static FseEncoder fitting(int[] occurrences) {
        int used = 0;
        int total = 0;
        int commonest = 0;
        int last = 0;
        for (int symbol = 0; symbol < occurrences.length; symbol++) {
            if (occurrences[symbol] > 0) {
                used++;
                total += occurrences[symbol];
                commonest = occurrences[symbol] > occurrences[commonest] ? symbol : commonest;
                last = symbol;
            }
        }
        int stateBits = used == 1 ? 0 : FITTED_STATE_BITS;
        int[] counts = new int[last + 1];
        int left = 1 << stateBits;
        for (int symbol = 0, spare = left - used; symbol <= last; symbol++) {
            counts[symbol] = Integer.signum(occurrences[symbol]) + occurrences[symbol] * spare / total;
            left -= counts[symbol];
        }
        counts[commonest] += left;
        return new FseEncoder(stateBits, counts);
    }

    boolean hasOneSymbol() {
        return stateBits == 0;
    }

    /** Writes the sole symbol or the distribution of a code from {@link #fitting} (section 4.1.1). */
    void describe(ByteList out) {
        if (hasOneSymbol()) {
            out.write(counts.length - 1);
            return;
        }
        BitWriter bits = new BitWriter(out, 2L * counts.length + 1);
        bits.add(stateBits - MIN_DESCRIBED_STATE_BITS, 4);
        for (int symbol = 0, most = (1 << stateBits) + 1; symbol < counts.length; ) {
            // The values that cannot occur any more save as many small ones a bit.
            int count = counts[symbol++];
            int width = ZstdFrames.highestBit(most);
            int impossible = (2 << width) - 1 - most;
            int value = count + 1;
            bits.add(value < 1 << width ? value : value + impossible, value < impossible ? width : width + 1);
            most -= count;
            for (int zeros = 3; count == 0 && zeros == 3; ) {
                for (zeros = 0; zeros < 3 && counts[symbol] == 0; symbol++) {
                    zeros++;
                }
                bits.add(zeros, 2);
                bits.flush();
            }
            bits.flush();
        }
        out.truncate(bits.at + Integer.signum(bits.pendingBits));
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

    static void write(int first, int second, int third, BitWriter out) {
        int firstBits = first >>> 8 & 0xFF;
        int secondBits = second >>> 8 & 0xFF;
        out.add(
                (third >>> 16 << secondBits | second >>> 16) << firstBits | first >>> 16,
                firstBits + secondBits + (third >>> 8 & 0xFF));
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
