package io.evenjoin.storage.parquet;

import java.util.Arrays;

/**
 * A page before compression. Bytes that are known to repeat earlier ones need not be written out: a <i>match</i> says
 * how many they are, and how far back they begin. It may overlap what it repeats. The other bytes are the
 * <i>literals</i>.
 *
 * <pre>
 *   content    a b c a b c a b c d e d e
 *   literals   a b c             d e
 *   matches          6 from 3 back   2 from 2 back
 * </pre>
 */
final class PageBody {
    /** The shortest match. A shorter one takes about as many bytes as it saves. */
    static final int MIN_MATCH_BYTES = 8;

    /** The greatest distance of a match: the window size that every zstd decoder supports. */
    static final int MAX_DISTANCE = 8 << 20;

    /** A longer match is cut, so that each fits in a block of zstd. */
    private static final int MAX_MATCH_BYTES = 120 << 10;

    private final ByteList literals = new ByteList();
    private int[] places = new int[16];
    private int[] lengths = new int[16];
    private int[] distances = new int[16];
    private int matches;
    private int matchedBytes;
    private int valuesStart;
    private int numbersStart;
    private int lowBytes;

    ByteList literals() {
        return literals;
    }

    int size() {
        return Math.addExact(literals.size(), matchedBytes);
    }

    int matches() {
        return matches;
    }

    /** For each match, the number of literals before it. */
    int[] places() {
        return places;
    }

    int[] lengths() {
        return lengths;
    }

    int[] distances() {
        return distances;
    }

    /**
     * The offset at which the levels and lengths end and the values begin, or zero if it was not marked. The two parts
     * have different byte frequencies, and so get different Huffman codes.
     */
    int valuesStart() {
        return valuesStart;
    }

    void startValues() {
        valuesStart = literals.size();
    }

    /** Says that plain 64-bit integers follow, with these {@link HighBytes#lowBytes}. */
    void startNumbers(int low) {
        numbersStart = literals.size();
        lowBytes = low;
    }

    int numbersStart() {
        return numbersStart;
    }

    /** Zero unless the body has numbers whose high bytes are to be matched. */
    int lowBytes() {
        return lowBytes;
    }

    /** Appends a match to the literals so far. */
    void addMatch(int length, int distance) {
        matchedBytes = Math.addExact(matchedBytes, length);
        int left = length;
        for (; left > MAX_MATCH_BYTES + MIN_MATCH_BYTES; left -= MAX_MATCH_BYTES) {
            append(MAX_MATCH_BYTES, distance);
        }
        append(left, distance);
    }

    void clear() {
        literals.truncate(0);
        matches = 0;
        matchedBytes = 0;
        valuesStart = 0;
        lowBytes = 0;
    }

    private void append(int length, int distance) {
        if (matches == places.length) {
            places = Arrays.copyOf(places, 2 * matches);
            lengths = Arrays.copyOf(lengths, 2 * matches);
            distances = Arrays.copyOf(distances, 2 * matches);
        }
        places[matches] = literals.size();
        lengths[matches] = length;
        distances[matches++] = distance;
    }
}
