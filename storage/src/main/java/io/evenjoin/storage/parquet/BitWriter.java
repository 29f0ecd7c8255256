package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/**
 * Writes a zstd bit stream, which a decoder reads backwards. At most 56 bits may be added between two calls of
 * {@link #flush}.
 */
final class BitWriter {
    private final ByteList out;
    final byte[] target;
    /** The offset in {@link #target} of the pending bits. */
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

    /** Ends the stream with a 1 bit, from which the decoder starts. */
    void finish() {
        flush();
        add(1, 1);
        Words.put(target, at, pending);
        out.truncate(at + 1);
    }
}
