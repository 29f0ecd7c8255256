package io.evenjoin.spark.band;

import io.evenjoin.core.batch.SortedLongs;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ranks strings of bytes by longs: a greater string never has a lesser rank, and an even rank is that of one string only.
 * That holds for any splitters. Those from a sample also make ties rare, whatever prefixes the strings share.
 *
 * <pre>
 *   lower splitter   2027-01-09T23:58:10      the rank, from its highest bits down:
 *   the string       2027-01-10T00:03:27        the interval between two splitters that holds the string
 *   upper splitter   2027-01-10T00:08:45        which of the two it has more bytes in common with, and how many
 *                    '--- shared --''--'        the next bytes, as digits in the alphabet of the sample
 *                                               1 if those digits are not all of its rest
 * </pre>
 */
final class Splitters implements Serializable {
    private static final long serialVersionUID = 1;

    /** Longer values are cut in a sample. */
    static final int MAX_LENGTH = 2048;

    private static final int MAX_COUNT = 2048;

    /** Every task is sent all the splitters. */
    private static final int MAX_BYTES = 256 << 10;

    private static final int MAX_SHARED = 255;
    private static final int NEIGHBOUR_BITS = 9;
    private static final int DIGIT_BITS = 41;
    private static final int SYMBOLS = 256;

    private final byte[][] splitters;

    /** The length of the prefix that all splitters have, and the eight bytes after it of each. */
    private final int common;

    private final long[] heads;

    /** By interval: how many bytes its two ends have in common. Beyond the splitters, how many we expect to be shared. */
    private final int[] bases;

    /** By byte: how many bytes of the alphabet are at most that one. The digit 0 is left for a string's end. */
    private final int[] digits = new int[SYMBOLS];

    private final boolean[] isInAlphabet = new boolean[SYMBOLS];
    private final int radix;
    private final int places;

    private Splitters(byte[][] splitters, List<byte[]> sample) {
        this.splitters = splitters;
        int count = splitters.length;
        common = count == 0 ? 0 : shared(splitters[0], splitters[count - 1]);
        heads = Arrays.stream(splitters).mapToLong(this::head).toArray();
        bases = IntStream.rangeClosed(0, count)
                .map(i -> i == 0 || i == count
                        ? Math.max(0, common - MAX_SHARED / 2)
                        : shared(splitters[i - 1], splitters[i]))
                .toArray();
        // One value says nothing of the bytes in which others differ from it.
        Arrays.fill(isInAlphabet, count < 2);
        for (byte[] value : sample) {
            for (int i = common; i < value.length; i++) {
                isInAlphabet[value[i] & 0xff] = true;
            }
        }
        int symbols = 0;
        for (int symbol = 0; symbol < SYMBOLS; symbol++) {
            symbols += isInAlphabet[symbol] ? 1 : 0;
            digits[symbol] = symbols;
        }
        radix = symbols + 1;
        int fitting = 0;
        for (long range = radix; range <= 1L << DIGIT_BITS; range *= radix) {
            fitting++;
        }
        places = fitting;
    }

    /** Takes evenly spaced values of the sample, so a frequent value is a splitter, and has an even rank. */
    static Splitters of(List<byte[]> sample) {
        List<byte[]> sorted = sample.stream().sorted(Arrays::compareUnsigned).toList();
        double meanLength =
                sorted.stream().mapToInt(value -> value.length).average().orElse(0);
        int count = (int) Math.min(Math.min(MAX_COUNT, sorted.size()), MAX_BYTES / (meanLength + 1));
        List<byte[]> chosen = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] value = sorted.get((int) ((long) i * (sorted.size() - 1) / Math.max(1, count - 1)));
            if (chosen.isEmpty() || !Arrays.equals(value, chosen.get(chosen.size() - 1))) {
                chosen.add(value);
            }
        }
        return new Splitters(chosen.toArray(byte[][]::new), sorted);
    }

    long rank(byte[] value) {
        int interval = atMost(value);
        int withLower = interval == 0 ? 0 : shared(value, splitters[interval - 1]);
        int withUpper = interval == splitters.length ? 0 : shared(value, splitters[interval]);
        int shared = Math.min(Math.max(withLower, withUpper) - bases[interval], MAX_SHARED);
        if (shared < 0) {
            return interval == 0 ? 1 : Long.MAX_VALUE - 2;
        }
        int nearness = withUpper > withLower ? MAX_SHARED + 1 + shared : MAX_SHARED - shared;
        long place = (long) interval << NEIGHBOUR_BITS | nearness;
        return place << (DIGIT_BITS + 1) | rest(value, bases[interval] + shared);
    }

    /** The digits of the bytes from this one on, and then the bit that says whether other strings have them too. */
    private long rest(byte[] value, int from) {
        long number = 0;
        boolean hasLeftAlphabet = false;
        for (int i = from; i < from + places; i++) {
            int digit = hasLeftAlphabet ? radix - 1 : 0;
            if (i < value.length && !hasLeftAlphabet) {
                digit = digits[value[i] & 0xff];
                hasLeftAlphabet = !isInAlphabet[value[i] & 0xff];
            }
            number = number * radix + digit;
        }
        return 2 * number + (hasLeftAlphabet || value.length > from + places ? 1 : 0);
    }

    /** Counts the splitters that are at most this string. */
    private int atMost(byte[] value) {
        int low = 0;
        int high = splitters.length;
        if (high > 0 && shared(value, splitters[0]) >= common) {
            long head = head(value);
            low = SortedLongs.below(heads, heads.length, head);
            high = low < high && heads[low] == head ? SortedLongs.atMost(heads, heads.length, head) : low;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(splitters[middle], value) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long head(byte[] value) {
        long head = 0;
        for (int i = common; i < common + Long.BYTES; i++) {
            head = head << Byte.SIZE | (i < value.length ? value[i] & 0xff : 0);
        }
        return head ^ Long.MIN_VALUE;
    }

    private static int shared(byte[] one, byte[] other) {
        int mismatch = Arrays.mismatch(one, other);
        return mismatch < 0 ? one.length : mismatch;
    }
}
