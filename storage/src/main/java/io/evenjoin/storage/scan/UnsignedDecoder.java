package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.scan.Decoder.ByteRange;

/** Decodes unsigned 64-bit numbers as decimals, as Spark does: a zero byte for the sign, then the big-endian value. */
final class UnsignedDecoder implements Decoder {
    private static final int WIDTH = 1 + Long.BYTES;

    private final Decoder numbers;
    private byte[] bytes = new byte[SLACK_BYTES];

    UnsignedDecoder(Decoder numbers) {
        this.numbers = numbers;
    }

    @Override
    public void read(long[] values, int count) {
        numbers.read(values, count);
        if (bytes.length < count * WIDTH + SLACK_BYTES) {
            bytes = new byte[count * WIDTH + SLACK_BYTES];
        }
        for (int i = 0; i < count; i++) {
            Words.put(bytes, i * WIDTH + 1, Long.reverseBytes(values[i]));
            values[i] = ByteRange.of(i * WIDTH, WIDTH);
        }
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public Decoder keepOnly(int count) {
        return new UnsignedDecoder(numbers.keepOnly(count));
    }
}
