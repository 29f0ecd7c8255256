package io.evenjoin.storage.scan;

/** A range of a byte array, encoded in a long. Zero is an empty range, so a null needs no special case. */
final class ByteRange {
    private ByteRange() {}

    static long of(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    static int start(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    static int length(long range) {
        return (int) range;
    }
}
