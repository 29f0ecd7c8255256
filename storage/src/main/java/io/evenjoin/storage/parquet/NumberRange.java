package io.evenjoin.storage.parquet;

import java.util.Optional;

/**
 * Evenly spaced numbers, each of which has a position. Most values of a column often lie in a short range of this kind:
 * codes and counts in steps of one, or whole cents that are stored as micros in steps of 10,000.
 *
 * <pre>
 *   first 300, step 100, size 4      number     300  400  500  600  200  450
 *                                    position     0    1    2    3   -1   -1
 * </pre>
 *
 * A multiple of the step is divided by multiplying it with the inverse of the step's odd part, modulo 2^64, and then
 * rotating it. Both can be undone, so no other number gets the same position.
 */
record NumberRange(long first, long inverse, int rotation, int size) {
    private static final int MAX_SIZE = 1 << 16;

    /** A few values do not pay for clearing a large array. */
    private static final int MAX_POSITIONS_PER_VALUE = 8;

    private static final int SAMPLE_VALUES = 64;

    /** The fewest positions on each side of the values, for those that come later. */
    private static final int MIN_MARGIN = 32;

    /** Returns a range that has most of the numbers at {@code indexes[0 .. count)}, if it finds one. */
    static Optional<NumberRange> of(Values values, int[] indexes, int count) {
        if (!values.areNumbers() || count == 0 || values.areAllEqual()) {
            return Optional.empty();
        }
        long[] numbers = values.numbers();
        int stride = 1 + count / SAMPLE_VALUES;
        long step = values.max() - values.min();
        for (int i = 0; i < count && step > 1; i += stride) {
            step = greatestCommonDivisor(numbers[indexes[i]] - values.min(), step);
        }
        if (step < 0) {
            return Optional.empty();
        }
        long maxSteps = Math.min(MAX_SIZE, (long) MAX_POSITIONS_PER_VALUE * count);
        int steps = (int) Math.min(maxSteps, (values.max() - values.min()) / step);
        int margin = MIN_MARGIN + steps / 16;
        int rotation = Long.numberOfTrailingZeros(step);
        NumberRange range = new NumberRange(
                values.min() - margin * step, inverseOf(step >> rotation), rotation, steps + 2 * margin);
        int outside = 0;
        for (int i = 0; i < count; i += stride) {
            outside += range.positionOf(numbers[indexes[i]]) < 0 ? stride : 0;
        }
        return outside <= count / 4 ? Optional.of(range) : Optional.empty();
    }

    /** Returns -1 for a number that is not in the range. It has no branch. */
    int positionOf(long number) {
        long position = Long.rotateRight((number - first) * inverse, rotation);
        return (int) (position | (position | (size - 1 - position)) >> (Long.SIZE - 1));
    }

    /** Whether its step is one, and it has every number from the least to the greatest. */
    boolean hasAll(long least, long greatest) {
        return inverse == 1 && rotation == 0 && positionOf(least) >= 0 && positionOf(greatest) >= positionOf(least);
    }

    private static long greatestCommonDivisor(long one, long other) {
        return other == 0 ? one : greatestCommonDivisor(other, one % other);
    }

    /** Newton's method, in which each step doubles the number of correct bits. */
    private static long inverseOf(long odd) {
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }
}
