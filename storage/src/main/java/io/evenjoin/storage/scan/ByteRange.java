package io.evenjoin.storage.scan;

/**
 * A range of a byte array, encoded in a long. Zero is an empty range, so a null needs no special case. A value
 * that is in the job's dictionary has the complement of its id in place of a start.
 */
final class ByteRange {
    private ByteRange() {}

    static long of(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    static long ofId(int id, int length) {
        return of(~id, length);
    }

    /** Returns the value's id, or {@link io.evenjoin.core.batch.Dictionary#ABSENT} if it has a start. */
    static int id(long range) {
        return ~(start(range) & (int) (range >> (Long.SIZE - 1)));
    }

    static int start(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    /** Adds up the lengths of {@code ranges[from .. to)}, as longs so that the compiler vectorises the loop. */
    static long totalLength(long[] ranges, int from, int to) {
        long total = 0;
        for (int i = from; i < to; i++) {
            total += ranges[i] & 0xffffffffL;
        }
        return total;
    }

    static int length(long range) {
        return (int) range;
    }
}
