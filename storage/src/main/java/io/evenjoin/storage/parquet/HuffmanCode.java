package io.evenjoin.storage.parquet;

import java.util.Arrays;

/** A Huffman code for bytes, in the canonical form of zstd (RFC 8878, section 4.2.1). */
final class HuffmanCode {
    static final int SYMBOLS = 256;
    static final int MAX_BITS = 11;

    /**
     * Up to this many weights can be written uncompressed, at four bits each. That form is used whenever possible,
     * because Trino's reader misreads some compressed weights.
     */
    private static final int MAX_LISTED_WEIGHTS = 128;

    /**
     * The fixed distribution by which weights are compressed. Only low weights can occur often, so the result always
     * fits in the 127 bytes that the format allows.
     */
    private static final FseEncoder WEIGHTS = new FseEncoder(6, 16, 8, 8, 8, 8, 5, 4, 3, 1, 1, 1, 1);
    /** That distribution, as the format describes it. */
    private static final long WEIGHTS_HEADER = 0x03A5159294A511L;

    private static final int WEIGHTS_HEADER_BYTES = 7;

    private final long[] sorted;
    private final int[] codes = new int[SYMBOLS];
    private final int[] codeLengths = new int[SYMBOLS];
    /** Zero for a byte without a code, 1 for the longest codes, and one more for each bit less. */
    private final int[] weights = new int[SYMBOLS];

    private int lastSymbol;

    /** @param counts how often each byte occurs; at least one does */
    HuffmanCode(int[] counts) {
        sorted = sortedByCount(counts);
        int[] lengths = lengths(sorted, 1);
        for (int leastCount = 2; lengths[0] > MAX_BITS; leastCount *= 2) {
            lengths = lengths(sorted, leastCount);
        }
        int[] next = new int[MAX_BITS + 2];
        for (int i = 0; i < sorted.length; i++) {
            int weight = lengths[0] + 1 - lengths[i];
            weights[(int) sorted[i]] = weight;
            next[weight + 1] += 1 << (weight - 1);
        }
        for (int weight = 1; weight < next.length; weight++) {
            next[weight] += next[weight - 1];
        }
        for (int symbol = 0; symbol < SYMBOLS; symbol++) {
            int weight = weights[symbol];
            if (weight > 0) {
                codes[symbol] = next[weight] >>> (weight - 1);
                codeLengths[symbol] = lengths[0] + 1 - weight;
                next[weight] += 1 << (weight - 1);
                lastSymbol = symbol;
            }
        }
    }

    int bits(int symbol) {
        return codes[symbol];
    }

    /** Zero for a byte without a code. */
    int length(int symbol) {
        return codeLengths[symbol];
    }

    int[] mostFrequent(int atMost) {
        int[] symbols = new int[Math.min(atMost, sorted.length)];
        Arrays.setAll(symbols, rank -> (int) sorted[sorted.length - 1 - rank]);
        return symbols;
    }

    /** Writes the weights of all bytes before the last that has a code. */
    void describe(ByteList out) {
        if (lastSymbol > MAX_LISTED_WEIGHTS) {
            compressWeights(out);
            return;
        }
        out.write(MAX_LISTED_WEIGHTS - 1 + lastSymbol);
        for (int symbol = 0; symbol < lastSymbol; symbol += 2) {
            out.write(weights[symbol] << 4 | (symbol + 1 < lastSymbol ? weights[symbol + 1] : 0));
        }
    }

    /** Writes the weights in an FSE code with two interleaved states, as the format requires. */
    private void compressWeights(ByteList out) {
        int sizeAt = out.extend(1);
        out.writeNumber(WEIGHTS_HEADER, WEIGHTS_HEADER_BYTES);
        BitWriter bits = new BitWriter(out, SYMBOLS);
        int[] steps = new int[2];
        for (int symbol = lastSymbol - 1; symbol >= 0; symbol--) {
            steps[symbol & 1] = WEIGHTS.step(weights[symbol], steps[symbol & 1]);
            if (symbol < lastSymbol - 2) {
                FseEncoder.write(steps[symbol & 1], bits);
                bits.flush();
            }
        }
        WEIGHTS.writeState(steps[1], bits);
        WEIGHTS.writeState(steps[0], bits);
        bits.finish();
        out.array()[sizeAt] = (byte) (out.size() - sizeAt - 1);
    }

    /**
     * Returns the bytes that occur, rarest first, each with its count in the high half. If only one occurs it adds a
     * second, because the format needs two.
     */
    private static long[] sortedByCount(int[] counts) {
        long[] found = new long[SYMBOLS];
        int size = 0;
        for (int symbol = 0; symbol < SYMBOLS; symbol++) {
            found[size] = (long) counts[symbol] << Integer.SIZE | symbol;
            size += Integer.signum(counts[symbol]);
        }
        if (size == 1) {
            found[size++] = (int) found[0] ^ 1;
        }
        Arrays.sort(found, 0, size);
        return Arrays.copyOf(found, size);
    }

    /**
     * Builds the tree from two queues, of leaves and of inner nodes, and returns each node's depth. The first leaf is
     * the deepest.
     *
     * @param leastCount what a rarer byte is counted as, which shortens the longest codes
     */
    private static int[] lengths(long[] sorted, int leastCount) {
        int leaves = sorted.length;
        int[] counts = new int[2 * leaves - 1];
        int[] parents = new int[counts.length];
        for (int leaf = 0; leaf < leaves; leaf++) {
            counts[leaf] = Math.max(leastCount, (int) (sorted[leaf] >>> Integer.SIZE));
        }
        for (int node = leaves, leaf = 0, inner = leaves; node < counts.length; node++) {
            for (int children = 0; children < 2; children++) {
                int child = leaf < leaves && (inner == node || counts[leaf] <= counts[inner]) ? leaf++ : inner++;
                counts[node] += counts[child];
                parents[child] = node;
            }
        }
        int[] depths = new int[counts.length];
        for (int node = counts.length - 2; node >= 0; node--) {
            depths[node] = depths[parents[node]] + 1;
        }
        return depths;
    }
}
