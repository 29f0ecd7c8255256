package io.evenjoin.storage.scan;

import io.evenjoin.storage.scan.Decoder.ByteRange;

/** Decodes DELTA_LENGTH_BYTE_ARRAY: all values' lengths, delta-encoded, and then all their bytes. */
final class DeltaLengthDecoder implements Decoder {
    private final DeltaDecoder lengths;
    private final ByteCursor page;

    DeltaLengthDecoder(ByteCursor page) {
        lengths = DeltaDecoder.take(page);
        this.page = page;
    }

    @Override
    public void read(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = next();
        }
    }

    long next() {
        int length = (int) lengths.next();
        return ByteRange.of(page.advance(length), length);
    }

    @Override
    public byte[] bytes() {
        return page.bytes();
    }
}
