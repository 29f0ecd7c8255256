package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.scan.Decoder.ByteRange;

/** Converts a decoded Parquet value to the form that a column batch holds. */
enum Conversion {
    NONE,
    UNSIGNED_INT,
    UNSIGNED_LONG,
    MILLIS_TO_MICROS,
    /** To {@link io.evenjoin.core.batch.NanoBytes}. */
    NANOS,
    /** Eight bytes of nanoseconds in the day, then four of the Julian day. */
    INT96_TO_MICROS,
    BIG_ENDIAN_TO_LONG,
    /** Drops the leading bytes that only repeat the sign. */
    BIG_ENDIAN_TO_SHORTEST;

    private static final long JULIAN_DAY_OF_1970 = 2_440_588;
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    Decoder decoder(Decoder stored) {
        return switch (this) {
            case UNSIGNED_LONG -> new BigEndianDecoder(stored, 1 + Long.BYTES);
            case NANOS -> new BigEndianDecoder(stored, Long.BYTES);
            default -> stored;
        };
    }

    void apply(long[] values, int count, Decoder source) {
        if (this != NONE && this != NANOS) {
            for (int i = 0; i < count; i++) {
                values[i] = convert(values[i], source);
            }
        }
    }

    private long convert(long value, Decoder source) {
        return switch (this) {
            case NONE, NANOS -> value;
            case UNSIGNED_INT -> value & 0xffffffffL;
            case MILLIS_TO_MICROS -> Math.multiplyExact(value, 1000);
            case INT96_TO_MICROS -> micros(source.bytes(), ByteRange.start(value));
            case BIG_ENDIAN_TO_LONG -> bigEndian(source.bytes(), shortest(source.bytes(), value));
            case BIG_ENDIAN_TO_SHORTEST, UNSIGNED_LONG -> shortest(source.bytes(), value);
        };
    }

    private static long micros(byte[] bytes, int at) {
        int julianDay = (int) Words.get(bytes, at + Long.BYTES);
        return (julianDay - JULIAN_DAY_OF_1970) * MICROS_PER_DAY + Words.get(bytes, at) / 1000;
    }

    private static long bigEndian(byte[] bytes, long range) {
        MalformedFileException.check(ByteRange.length(range) <= Long.BYTES, "a decimal has more digits than its type");
        return Long.reverseBytes(Words.get(bytes, ByteRange.start(range)))
                >> (Long.SIZE - Byte.SIZE * ByteRange.length(range));
    }

    private static long shortest(byte[] bytes, long range) {
        MalformedFileException.check(ByteRange.length(range) > 0, "a decimal has no bytes");
        int start = ByteRange.start(range);
        int end = start + ByteRange.length(range);
        while (end - start > 1 && bytes[start] == bytes[start + 1] >> 7) {
            start++;
        }
        return ByteRange.of(start, end - start);
    }

    /**
     * Decodes 64-bit numbers as big-endian bytes. An unsigned one, which Spark reads as a decimal, first has a zero byte
     * for its sign.
     */
    private static final class BigEndianDecoder implements Decoder {
        private final Decoder numbers;
        private final int width;
        private byte[] bytes = new byte[SLACK_BYTES];

        BigEndianDecoder(Decoder numbers, int width) {
            this.width = width;
            this.numbers = numbers;
        }

        @Override
        public void read(long[] values, int count) {
            numbers.read(values, count);
            if (bytes.length < count * width + SLACK_BYTES) {
                bytes = new byte[count * width + SLACK_BYTES];
            }
            for (int i = 0; i < count; i++) {
                Words.put(bytes, (i + 1) * width - Long.BYTES, Long.reverseBytes(values[i]));
                values[i] = ByteRange.of(i * width, width);
            }
        }

        @Override
        public byte[] bytes() {
            return bytes;
        }

        @Override
        public Decoder keepOnly(int count) {
            Decoder fewer = numbers.keepOnly(count);
            return fewer.equals(numbers) ? this : new BigEndianDecoder(fewer, width);
        }
    }
}
