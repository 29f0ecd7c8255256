package io.evenjoin.storage.scan;

/** A range of a byte array, packed into a long. Zero is an empty range, so a null needs no special case. */
final class ByteRange {
    private ByteRange() {}

    static long of(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    static int start(long span) {
        return (int) (span >>> Integer.SIZE);
    }

    static int length(long span) {
        return (int) span;
    }
}
