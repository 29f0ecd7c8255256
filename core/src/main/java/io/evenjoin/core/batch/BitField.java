package io.evenjoin.core.batch;

/**
 * Some bits of every record of a {@link RowFormat}, which hold one integer by frame-of-reference encoding.
 *
 * <pre>
 *   value = least + step * (the bits)        5000, 9000, 6000:  least 5000, step 1000, and 0, 4, 1 in three bits
 * </pre>
 */
record BitField(long least, long step, int bits, int firstBit) {
    /** A field is read by one load of a word, from the byte that it begins in. A wider one must begin at that byte. */
    private static final int MAX_UNALIGNED_BITS = Long.SIZE - (Byte.SIZE - 1);

    /** Returns a field that begins at this bit, or as soon after it as it may. */
    static BitField at(int bit, long least, long step, int bits) {
        return new BitField(least, step, bits, bits > MAX_UNALIGNED_BITS ? (bit + Byte.SIZE - 1) & -Byte.SIZE : bit);
    }

    int endBit() {
        return firstBit + bits;
    }

    /** The greatest value that the field can hold. */
    long greatest() {
        long room = step == 1 ? Long.MAX_VALUE - least : Long.divideUnsigned(Long.MAX_VALUE - least, step);
        return least + step * (Long.compareUnsigned(mask(), room) < 0 ? mask() : room);
    }

    /** Sets the field's bits in each record, as far as they are in the given words: {@code words[0]} is that word of each. */
    void pack(long[] values, int count, int firstWord, long[][] words) {
        int end = Math.min(endBit(), (firstWord + words.length) * Long.SIZE);
        for (int word = Math.max(firstWord, firstBit / Long.SIZE); bits > 0 && word * Long.SIZE < end; word++) {
            packWord(values, count, word, words[word - firstWord]);
        }
    }

    /** The arrays have one index, or the loop would not be vectorised. */
    private void packWord(long[] values, int count, int word, long[] words) {
        long base = least;
        long mask = mask();
        int evenBits = Long.numberOfTrailingZeros(step);
        long inverse = inverse(step >>> evenBits);
        int left = Math.max(0, firstBit - word * Long.SIZE);
        int right = Math.max(0, word * Long.SIZE - firstBit);
        if (step == 1) { // Only the newest processors multiply vectors of longs.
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
    }

    private long mask() {
        return bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
    }

    /** Returns the inverse of an odd number modulo 2^64, by Newton's method. Multiplying by it divides its multiples. */
    private static long inverse(long odd) {
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    /** Finds the narrowest field for the integers that it is shown. */
    static final class Range {
        private long least = Long.MAX_VALUE;
        private long greatest = Long.MIN_VALUE;

        /** A common divisor of all values, or zero while all are zero. Times in whole milliseconds have 1,000. */
        private long step;

        void add(long from, long to) {
            least = Math.min(least, from);
            greatest = Math.max(greatest, to);
            step = 1;
        }

        /** Adds the first values, except for nulls. */
        void add(long[] values, boolean[] nulls, int count) {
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
            least = Math.min(least, field.least);
            greatest = Math.max(greatest, field.greatest());
            step = step == field.step ? step : commonDivisor(step, field.step);
        }

        BitField at(int bit) {
            if (least > greatest) {
                return BitField.at(bit, 0, 1, 0);
            }
            long positiveStep = Math.max(1, step);
            long steps = Long.divideUnsigned(greatest - least, positiveStep);
            return BitField.at(bit, least, positiveStep, Long.SIZE - Long.numberOfLeadingZeros(steps));
        }

        /** A quick test that the compiler vectorises, which it does not for a minimum. It fails on a range of 64 bits. */
        private boolean contains(long[] values, int count) {
            long low = least;
            long high = greatest;
            long signs = low > high ? -1 : high - low;
            for (int i = 0; i < count; i++) {
                signs |= (values[i] - low) | (high - values[i]);
            }
            return signs >= 0;
        }

        /** A multiple of an odd number is told from other values without a division (Granlund and Montgomery). */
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
