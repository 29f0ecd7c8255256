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
        lengths.read(values, count);
        long at = page.position();
        int lengthBits = 0;
        for (int i = 0; i < count; i++) {
            int length = (int) values[i];
            values[i] = ByteRange.of((int) at, length);
            at += length;
            lengthBits |= length;
        }
        MalformedFileException.check(lengthBits >= 0, "a value has a negative length");
        page.advance(at - page.position());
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
