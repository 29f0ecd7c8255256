package io.evenjoin.core.batch;

import static io.evenjoin.core.batch.BitField.INTEGERS;
import static io.evenjoin.core.batch.BitField.POWERS_OF_TEN;
import static io.evenjoin.core.batch.BitField.bitsFor;
import static io.evenjoin.core.batch.BitField.digitsOf;
import static io.evenjoin.core.batch.BitField.doubleOf;

/** Finds the narrowest {@link BitField} for the values that it is shown. */
final class ValueRange {
    private final Decimals decimals = new Decimals();
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    /** A common divisor of all values, or zero while all are zero. Times in whole milliseconds have 1,000. */
    private long step;

    void add(long from, long to) {
        decimals.giveUp();
        least = Math.min(least, from);
        greatest = Math.max(greatest, to);
        step = 1;
    }

    /** Adds the first values, except for nulls. */
    void add(long[] values, boolean[] nulls, int count) {
        decimals.add(values, count);
        if (step != 1 && !areMultiples(values, count)) {
            narrowStep(values, count);
        }
        boolean mayHoldNulls = nulls == null || (least <= 0 && greatest >= 0);
        if ((least == Long.MIN_VALUE && greatest == Long.MAX_VALUE) || (mayHoldNulls && contains(values, count))) {
            return;
        }
        if (mayHoldNulls) {
            widen(values, count);
        } else {
            widen(values, nulls, count);
        }
        if (step == 1 && least <= greatest && greatest - least < 0) {
            least = Long.MIN_VALUE;
            greatest = Long.MAX_VALUE;
        }
    }

    /** Adds all that a field can hold. */
    void add(BitField field) {
        decimals.add(field);
        if (field.places() != INTEGERS) {
            least = Long.MIN_VALUE;
            greatest = Long.MAX_VALUE;
            step = 1;
            return;
        }
        least = Math.min(least, field.least());
        greatest = Math.max(greatest, field.greatest());
        long divisor = field.bits() == 0 ? field.least() : field.step();
        step = step == divisor || step == 1 ? step : commonDivisor(step, divisor);
    }

    /** Makes a field hold all the values, and begin at this bit or soon after it. */
    void fit(BitField field, int bit) {
        if (least >= greatest) {
            field.set(bit, least == greatest ? least : 0, 0);
            return;
        }
        int bits = bitsFor(greatest / step - least / step);
        if (decimals.areNarrowerThan(bits)) {
            decimals.fit(field, bit);
        } else {
            field.set(bit, step * roundestBase(least / step, greatest / step, bits, Long.MIN_VALUE / step), bits);
            field.scale(step, INTEGERS);
        }
    }

    /**
     * Of all bases from which so many bits reach both ends of a range, returns the one that ends in the most zero bits.
     * Mappers whose values differ a little then choose the same field, and its bits can be copied as they are.
     */
    private static long roundestBase(long from, long to, int bits, long minBase) {
        long spare = (bits == 0 ? 0 : -1L >>> (Long.SIZE - bits)) - (to - from);
        long lowest = Long.compareUnsigned(from - minBase, spare) < 0 ? minBase : from - spare;
        return from & -Long.highestOneBit((lowest - 1) ^ from);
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

    private void widen(long[] values, int count) {
        long low = least;
        long high = greatest;
        for (int i = 0; i < count; i++) {
            low = Math.min(low, values[i]);
            high = Math.max(high, values[i]);
        }
        least = low;
        greatest = high;
    }

    /** Each null counts as the first value that is not null, which takes no branch. */
    private void widen(long[] values, boolean[] nulls, int count) {
        int first = 0;
        while (first < count && nulls[first]) {
            first++;
        }
        long standIn = first < count ? values[first] : 0;
        long low = least;
        long high = greatest;
        for (int i = first; i < count; i++) {
            long value = values[i] ^ ((values[i] ^ standIn) & -Words.getBit(nulls, i));
            low = Math.min(low, value);
            high = Math.max(high, value);
        }
        least = low;
        greatest = high;
    }

    /** Tests divisibility by a multiplication (Granlund and Montgomery), without a branch. */
    private boolean areMultiples(long[] values, int count) {
        if (step == 0) {
            return !Words.any(values, count);
        }
        int evenBits = Long.numberOfTrailingZeros(step);
        long inverse = BitField.inverse(step >>> evenBits);
        long maxQuotient = Long.MAX_VALUE / step;
        long signs = 0;
        for (int i = 0; i < count; i++) {
            long quotient = Long.rotateRight(Math.abs(values[i]) * inverse, evenBits);
            signs |= quotient | (maxQuotient - quotient);
        }
        return signs >= 0;
    }

    /** Reduces the step to a common divisor of these values too. The first few nearly always settle it. */
    private void narrowStep(long[] values, int count) {
        for (int i = 0; i < count && step != 1; i++) {
            step = commonDivisor(step, values[i]);
            if (i == Long.SIZE && areMultiples(values, count)) {
                return;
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
            if (field.places() == INTEGERS) {
                giveUp();
                return;
            }
            places = Math.max(places, field.places());
            least = Math.min(least, (double) field.least() / POWERS_OF_TEN[field.places()]);
            greatest = Math.max(greatest, (double) field.greatest() / POWERS_OF_TEN[field.places()]);
        }

        /** Whether all values are decimals, and their digits take fewer bits than this. */
        boolean areNarrowerThan(int bits) {
            return places < POWERS_OF_TEN.length
                    && Math.max(-least, greatest) * POWERS_OF_TEN[places] < MAX_DIGITS
                    && bitsFor(digits(greatest) - digits(least)) < bits;
        }

        void fit(BitField field, int bit) {
            int bits = bitsFor(digits(greatest) - digits(least));
            field.set(bit, roundestBase(digits(least), digits(greatest), bits, Long.MIN_VALUE), bits);
            field.scale(1, places);
        }

        private long digits(double value) {
            return (long) Math.rint(value * POWERS_OF_TEN[places]);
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
}
