package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/** Appends a stream of bits that zstd reads from its end. At most 56 may be added between two calls of {@link #flush}. */
final class BitWriter {
    private final ByteList out;
    final byte[] target;
    /** Where the pending bits go. */
    int at;

    long pending;
    int pendingBits;

    BitWriter(ByteList out, long maxBytes) {
        this.out = out;
        at = out.extend(maxBytes);
        target = out.array();
    }

    void add(long value, int bits) {
        pending |= value << pendingBits;
        pendingBits += bits;
    }

    void flush() {
        Words.put(target, at, pending);
        at += pendingBits >>> 3;
        pending >>>= pendingBits & ~7;
        pendingBits &= 7;
    }

    /** A one marks the end. */
    void finish() {
        flush();
        add(1, 1);
        Words.put(target, at, pending);
        out.truncate(at + 1);
    }
}
