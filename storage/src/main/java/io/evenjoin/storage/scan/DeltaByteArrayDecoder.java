package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.storage.scan.Decoder.ByteRange;
import java.util.Arrays;

/**
 * Decodes DELTA_BYTE_ARRAY: for each value, the length of the prefix that it shares with the previous one, and its
 * suffix.
 */
final class DeltaByteArrayDecoder implements Decoder {
    /** Bounds one read, because a small page can expand to many copies of a very long prefix. */
    private static final int MAX_PREFIX_BYTES_AT_ONCE = 16 << 20;

    private final DeltaDecoder prefixLengths;
    private final DeltaLengthDecoder suffixes;
    private final long longestPrefixBytes;
    private byte[] bytes = new byte[SLACK_BYTES];
    private long previous;

    DeltaByteArrayDecoder(ByteCursor page, int rows) {
        longestPrefixBytes = new DeltaDecoder(page.fork(), Integer.SIZE).largest(rows);
        prefixLengths = DeltaDecoder.take(page);
        suffixes = new DeltaLengthDecoder(page);
    }

    @Override
    public void read(long[] values, int count) {
        int end = 0;
        for (int i = 0; i < count; i++) {
            int prefix = (int) prefixLengths.next();
            long suffix = suffixes.next();
            MalformedFileException.check(
                    prefix <= ByteRange.length(previous), "a prefix is longer than the value before it");
            int length = prefix + ByteRange.length(suffix);
            if (end + length + SLACK_BYTES > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(end + length + SLACK_BYTES, bytes.length + bytes.length / 2));
            }
            System.arraycopy(bytes, ByteRange.start(previous), bytes, end, prefix);
            System.arraycopy(suffixes.bytes(), ByteRange.start(suffix), bytes, end + prefix, ByteRange.length(suffix));
            previous = ByteRange.of(end, length);
            values[i] = previous;
            end += length;
        }
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int limit(int count) {
        return (int) Math.min(count, 1 + MAX_PREFIX_BYTES_AT_ONCE / (1 + longestPrefixBytes));
    }
}
