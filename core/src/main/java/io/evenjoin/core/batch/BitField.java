package io.evenjoin.core.batch;

import java.util.Optional;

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
 * @param places how many of those digits follow the decimal point, or {@link #INTEGERS}
 */
record BitField(long least, long step, int bits, int firstBit, int places) {
    static final int INTEGERS = -1;

    /** Adding this to a double of less than 2^51 rounds it to an integer, which is then in the low bits. */
    private static final double ROUNDER = 0x1.8p52;

    private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

    /**
     * The widest field that may begin inside a byte. A field is read by loading one word, from the byte in which it
     * begins.
     */
    private static final int MAX_UNALIGNED_BITS = Long.SIZE - (Byte.SIZE - 1);

    /** Returns a field that begins at this bit, or as soon after it as it may. */
    static BitField at(int bit, long least, long step, int bits, int places) {
        return new BitField(
                least, step, bits, bits > MAX_UNALIGNED_BITS ? (bit + Byte.SIZE - 1) & -Byte.SIZE : bit, places);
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

    /**
     * Sets those of the field's bits that lie in the given words. {@code words[w][i]} is word {@code firstWord + w} of
     * record {@code i}.
     */
    void pack(long[] values, int count, int firstWord, long[][] words) {
        int end = Math.min(endBit(), (firstWord + words.length) * Long.SIZE);
        for (int word = Math.max(firstWord, firstBit / Long.SIZE); bits > 0 && word * Long.SIZE < end; word++) {
            packWord(values, count, word, words[word - firstWord]);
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
        Words.getStrided(bytes, records + firstBit / Byte.SIZE, recordBytes, count, values);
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

    private static long digitsOf(long doubleBits, double power) {
        return Double.doubleToRawLongBits(Double.longBitsToDouble(doubleBits) * power + ROUNDER)
                - Double.doubleToRawLongBits(ROUNDER);
    }

    private static long doubleOf(long digits, double power) {
        return Double.doubleToRawLongBits((double) digits / power);
    }

    private long mask() {
        return bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
    }

    /**
     * Returns the inverse of an odd number modulo 2^64, by Newton's method. Multiplying by it divides its multiples.
     */
    private static long inverse(long odd) {
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    private static int bitsFor(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    /**
     * Finds out whether all values are the bits of short decimals. It knows no types: a value is one if its digits give
     * the same bits back. Nearly every integer fails at once.
     */
    private static final class Decimals {
        /**
         * The limit on a decimal's digits. Below it, scaling by a power of ten never rounds wrongly, so a value that is
         * exact with some decimal places is exact with more.
         */
        private static final double MAX_DIGITS = 0x1p50;

        private int places;
        private double least = Double.POSITIVE_INFINITY;
        private double greatest = Double.NEGATIVE_INFINITY;

        void giveUp() {
            places = POWERS_OF_TEN.length;
        }

        void add(long[] values, int count) {
            for (int done = 0; places < POWERS_OF_TEN.length; places++) {
                done = addWhileExact(values, done, count);
                if (done == count) {
                    return;
                }
            }
        }

        void add(BitField field) {
            if (field.places == INTEGERS) {
                giveUp();
                return;
            }
            places = Math.max(places, field.places);
            least = Math.min(least, (double) field.least / POWERS_OF_TEN[field.places]);
            greatest = Math.max(greatest, (double) field.greatest() / POWERS_OF_TEN[field.places]);
        }

        Optional<BitField> at(int bit) {
            if (places == POWERS_OF_TEN.length || Math.max(-least, greatest) * POWERS_OF_TEN[places] >= MAX_DIGITS) {
                return Optional.empty();
            }
            long from = (long) Math.rint(least * POWERS_OF_TEN[places]);
            long to = (long) Math.rint(greatest * POWERS_OF_TEN[places]);
            return Optional.of(BitField.at(bit, from, 1, bitsFor(to - from), places));
        }

        private int addWhileExact(long[] values, int from, int to) {
            double power = POWERS_OF_TEN[places];
            double low = least;
            double high = greatest;
            int i = from;
            for (; i < to && doubleOf(digitsOf(values[i], power), power) == values[i]; i++) {
                double value = Double.longBitsToDouble(values[i]);
                if (value < low || value > high) {
                    low = Math.min(low, value);
                    high = Math.max(high, value);
                }
            }
            least = low;
            greatest = high;
            return i;
        }
    }

    /** Finds the narrowest field for the values that it is shown. */
    static final class Range {
        private long least = Long.MAX_VALUE;
        private long greatest = Long.MIN_VALUE;

        /** A common divisor of all values, or zero while all are zero. Times in whole milliseconds have 1,000. */
        private long step;

        private final Decimals decimals = new Decimals();

        void add(long from, long to) {
            decimals.giveUp();
            least = Math.min(least, from);
            greatest = Math.max(greatest, to);
            step = 1;
        }

        /** Adds the first values, except for nulls. */
        void add(long[] values, boolean[] nulls, int count) {
            decimals.add(values, count);
            narrowStep(values, count);
            if ((least == Long.MIN_VALUE && greatest == Long.MAX_VALUE) || (nulls == null && contains(values, count))) {
                return;
            }
            long low = least;
            long high = greatest;
            for (int i = 0; i < count; i++) {
                long value = values[i];
                if ((value < low || value > high) && (nulls == null || !nulls[i])) {
                    low = Math.min(low, value);
                    high = Math.max(high, value);
                }
            }
            boolean needsAllBits = step == 1 && low <= high && high - low < 0;
            least = needsAllBits ? Long.MIN_VALUE : low;
            greatest = needsAllBits ? Long.MAX_VALUE : high;
        }

        /** Adds all that a field can hold. */
        void add(BitField field) {
            decimals.add(field);
            if (field.places != INTEGERS) {
                least = Long.MIN_VALUE;
                greatest = Long.MAX_VALUE;
                step = 1;
                return;
            }
            least = Math.min(least, field.least);
            greatest = Math.max(greatest, field.greatest());
            step = step == field.step ? step : commonDivisor(step, field.step);
        }

        BitField at(int bit) {
            if (least > greatest) {
                return BitField.at(bit, 0, 1, 0, INTEGERS);
            }
            long positiveStep = Math.max(1, step);
            long steps = Long.divideUnsigned(greatest - least, positiveStep);
            BitField integers = BitField.at(bit, least, positiveStep, bitsFor(steps), INTEGERS);
            return decimals.at(bit)
                    .filter(digits -> digits.bits < integers.bits)
                    .orElse(integers);
        }

        /**
         * Whether the range already holds all these values. The compiler vectorises this loop, but not one that finds a
         * minimum. It is always false for a range of 64 bits.
         */
        private boolean contains(long[] values, int count) {
            long low = least;
            long high = greatest;
            long signs = low > high ? -1 : high - low;
            for (int i = 0; i < count; i++) {
                signs |= (values[i] - low) | (high - values[i]);
            }
            return signs >= 0;
        }

        /**
         * Reduces the step to a common divisor of these values too. The inner loop tests divisibility by a
         * multiplication (Granlund and Montgomery).
         */
        private void narrowStep(long[] values, int count) {
            for (int i = 0; i < count && step != 1; i++) {
                step = commonDivisor(step, values[i]);
                if (step > 1) {
                    int evenBits = Long.numberOfTrailingZeros(step);
                    long inverse = inverse(step >>> evenBits);
                    long maxQuotient = Long.MAX_VALUE / step;
                    while (i + 1 < count) {
                        long quotient = Long.rotateRight(Math.abs(values[i + 1]) * inverse, evenBits);
                        if (quotient < 0 || quotient > maxQuotient) {
                            break;
                        }
                        i++;
                    }
                }
            }
        }

        private static long commonDivisor(long divisor, long value) {
            if (value == Long.MIN_VALUE) {
                return 1;
            }
            long a = Math.abs(value);
            for (long b = divisor; b != 0; ) {
                long rest = a % b;
                a = b;
                b = rest;
            }
            return a;
        }
    }
}
