package io.evenjoin.core.batch;

/**
 * Some bits of every record of a {@link RowFormat}, which hold one integer by frame-of-reference encoding.
 *
 * <pre>
 *   value = least + step * (the bits)        5000, 9000, 6000:  least 5000, step 1000, and 0, 4, 1 in three bits
 * </pre>
 *
 * A double differs from another in nearly all its bits. But most doubles in tables are short decimals, such as prices,
 * and the field then holds their digits, as in ALP (Afroozeh, Kuffo and Boncz): 2.5 and 4.99 are 250 and 499.
 *
 * <p>A field is mutable, so that reading the format of a frame allocates nothing.
 */
final class BitField {
    static final int INTEGERS = -1;
    static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

    /** Adding this to a double of less than 2^51 rounds it to an integer, which is then in the low bits. */
    private static final double ROUNDER = 0x1.8p52;

    /**
     * The widest field that may begin inside a byte. A field is read by loading one word, from the byte in which it
     * begins.
     */
    private static final int MAX_UNALIGNED_BITS = Long.SIZE - (Byte.SIZE - 1);

    private long least;
    private long step = 1;
    private int bits;
    private int firstBit;
    private int places = INTEGERS;

    /** Makes this a field of integers that begins at this bit, or as soon after it as it may. */
    void set(int bit, long leastValue, int width) {
        firstBit = width > MAX_UNALIGNED_BITS ? (bit + Byte.SIZE - 1) & -Byte.SIZE : bit;
        least = leastValue;
        bits = width;
        scale(1, INTEGERS);
    }

    void scale(long newStep, int decimalPlaces) {
        step = newStep;
        places = decimalPlaces;
    }

    long least() {
        return least;
    }

    long step() {
        return step;
    }

    int bits() {
        return bits;
    }

    int firstBit() {
        return firstBit;
    }

    /** How many of a decimal's digits follow its point, or {@link #INTEGERS}. */
    int places() {
        return places;
    }

    /** Whether this field's bits fit in the other field, and mean the same value there. */
    boolean isEncodedLike(BitField other) {
        return bits <= other.bits && least == other.least && step == other.step && places == other.places;
    }

    /**
     * Returns an array that begins with the integers to store for {@code values[from .. from + count)}. It is either
     * {@code values} itself or {@code spare}.
     */
    long[] integers(long[] values, int from, int count, long[] spare) {
        if (places != INTEGERS) {
            double power = POWERS_OF_TEN[places];
            for (int i = 0; i < count; i++) {
                spare[i] = digitsOf(values[from + i], power);
            }
        } else if (from > 0) {
            System.arraycopy(values, from, spare, 0, count);
        }
        return places == INTEGERS && from == 0 ? values : spare;
    }

    int endBit() {
        return firstBit + bits;
    }

    /** The greatest integer that the field can hold. */
    long greatest() {
        long room = step == 1 ? Long.MAX_VALUE - least : Long.divideUnsigned(Long.MAX_VALUE - least, step);
        return least + step * (Long.compareUnsigned(mask(), room) < 0 ? mask() : room);
    }

    /** Sets the field's bits, which must be zero. {@code words[w][i]} is word {@code w} of record {@code i}. */
    void pack(long[] integers, int count, long[][] words) {
        for (int word = firstBit / Long.SIZE; bits > 0 && word * Long.SIZE < endBit(); word++) {
            packWord(integers, count, word, words[word]);
        }
    }

    /**
     * Sets the field's bits in one word of each record. The loops use one index for both arrays, so that they are
     * vectorised.
     */
    private void packWord(long[] values, int count, int word, long[] words) {
        long base = least;
        long mask = mask();
        int evenBits = Long.numberOfTrailingZeros(step);
        long inverse = inverse(step >>> evenBits);
        int left = Math.max(0, firstBit - word * Long.SIZE);
        int right = Math.max(0, word * Long.SIZE - firstBit);
        if (step == 1) { // No multiplication, which only the newest processors can vectorise.
            for (int i = 0; i < count; i++) {
                words[i] |= ((values[i] - base) & mask) >>> right << left;
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            words[i] |= (((values[i] - base) >>> evenBits) * inverse & mask) >>> right << left;
        }
    }

    /** Reads the field of consecutive records, the first of which is at {@code bytes[records]}. */
    void unpack(byte[] bytes, int records, int recordBytes, int count, long[] values) {
        if (bits > 0) {
            Words.getStrided(bytes, records + firstBit / Byte.SIZE, recordBytes, count, values);
        }
        long base = least;
        long factor = step;
        long mask = mask();
        int shift = firstBit % Byte.SIZE;
        if (factor != 1) {
            for (int i = 0; i < count; i++) {
                values[i] = base + factor * (values[i] >>> shift & mask);
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = base + (values[i] >>> shift & mask);
            }
        }
        if (places != INTEGERS) {
            double power = POWERS_OF_TEN[places];
            for (int i = 0; i < count; i++) {
                values[i] = doubleOf(values[i], power);
            }
        }
    }

    static long digitsOf(long doubleBits, double power) {
        return Double.doubleToRawLongBits(Double.longBitsToDouble(doubleBits) * power + ROUNDER)
                - Double.doubleToRawLongBits(ROUNDER);
    }

    static long doubleOf(long digits, double power) {
        return Double.doubleToRawLongBits((double) digits / power);
    }

    private long mask() {
        return bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
    }

    /**
     * Returns the inverse of an odd number modulo 2^64, by Newton's method. Multiplying by it divides its multiples.
     */
    static long inverse(long odd) {
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    static int bitsFor(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }
}
