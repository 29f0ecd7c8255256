package io.evenjoin.core.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The shape of ids that are written in hexadecimal, such as UUIDs and hashes: their length, the case of their letters, and
 * their other characters. A value of that shape is fully told by four bits a character, so 16 characters become one number.
 *
 * <pre>
 *   value       3 f a 8 - c 1 0
 *   template    0 0 0 0 - 0 0 0       a zero stands for any digit
 *   number      03 cf 1a 08           its bytes: the first half's digits in their low bits, the second half's in their high bits
 * </pre>
 */
final class HexPattern {
    private static final int MIN_LENGTH = 8;
    private static final int MAX_LENGTH = 64;
    static final int MAX_WRITTEN_BYTES = 2 + MAX_LENGTH;
    private static final int CHARACTERS_PER_NUMBER = 16;
    private static final int SAMPLE_ROWS = 32;
    private static final int CANDIDATES = 4;
    private static final byte ANY_DIGIT = '0';
    private static final long EACH_BYTE = 0x0101010101010101L;

    /** With a word of slack after it. */
    private final byte[] template;

    private final int length;

    /** The letter for ten, less the character that follows '9'. */
    private final int letterGap;

    private HexPattern(byte[] template, int letterGap) {
        this.template = template;
        this.length = template.length - Long.BYTES;
        this.letterGap = letterGap;
    }

    /** Returns a pattern that three quarters of a sample of the values have. */
    static Optional<HexPattern> of(BytesColumn values, int rows) {
        int count = Math.min(rows, SAMPLE_ROWS);
        for (int candidate = 0; candidate < Math.min(count, CANDIDATES); candidate++) {
            int row = candidate * (rows / count);
            if (values.length(row) < MIN_LENGTH || values.length(row) > MAX_LENGTH) {
                continue;
            }
            for (char ten : new char[] {'a', 'A'}) {
                HexPattern pattern = ofValue(values, row, ten);
                int fitting = 0;
                for (int i = 0; i < count; i++) {
                    fitting += pattern.equals(ofValue(values, i * (rows / count), ten)) ? 1 : 0;
                }
                if (4 * fitting >= 3 * count) {
                    return Optional.of(pattern);
                }
            }
        }
        return Optional.empty();
    }

    static HexPattern read(ByteBuffer bytes) {
        byte[] template = new byte[bytes.get() + Long.BYTES];
        bytes.get(template, 0, template.length - Long.BYTES);
        return new HexPattern(template, bytes.get());
    }

    void write(ByteBuffer bytes) {
        bytes.put((byte) length).put(template, 0, length).put((byte) letterGap);
    }

    int length() {
        return length;
    }

    /** How many numbers a value becomes. */
    int numbers() {
        return (length + CHARACTERS_PER_NUMBER - 1) / CHARACTERS_PER_NUMBER;
    }

    /**
     * Computes one of the numbers of each value that is not flagged, and flags those whose characters do not fit. All values of
     * another length must be flagged. Returns whether it has flagged any.
     */
    boolean pack(int number, BytesColumn values, int rows, boolean[] differs, long[] numbers) {
        Half low = half(number, 0);
        Half high = half(number, 1);
        int[] offsets = values.offsets();
        byte[] bytes = values.bytes();
        boolean any = false;
        for (int row = 0; row < rows; row++) {
            long packed = 0;
            if (!differs[row]) {
                long first = Words.get(bytes, offsets[row] + low.from) & low.all;
                long second = Words.get(bytes, offsets[row] + high.from) & high.all;
                long lowDigits = low.digitsOf(first);
                long highDigits = high.digitsOf(second);
                packed = lowDigits | highDigits << 4;
                if (((low.textOf(lowDigits) ^ first) | (high.textOf(highDigits) ^ second)) != 0) {
                    differs[row] = true;
                    any = true;
                }
            }
            numbers[row] = packed;
        }
        return any;
    }

    /**
     * Writes the characters of one of the numbers of each row that is not flagged. It writes whole words, which may reach
     * up to a word beyond a value. So the caller writes the first number last, and the flagged rows after that.
     */
    void unpack(int number, long[] numbers, int rows, boolean[] differs, int[] offsets, byte[] bytes) {
        Half low = half(number, 0);
        Half high = half(number, 1);
        for (int row = 0; row < rows; row++) {
            if (differs == null || !differs[row]) {
                Words.put(bytes, offsets[row] + low.from, low.textOf(numbers[row] & 0x0f * EACH_BYTE));
                Words.put(bytes, offsets[row] + high.from, high.textOf(numbers[row] >>> 4 & 0x0f * EACH_BYTE));
            }
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof HexPattern that
                && letterGap == that.letterGap
                && Arrays.equals(template, that.template);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(template);
    }

    /** A value that is too long is cut, but still longer than any pattern. */
    private static HexPattern ofValue(BytesColumn values, int row, char ten) {
        int length = Math.min(values.length(row), MAX_LENGTH + 1);
        byte[] template = new byte[length + Long.BYTES];
        for (int i = 0; i < length; i++) {
            byte character = values.bytes()[values.offsets()[row] + i];
            boolean isDigit = (character >= '0' && character <= '9') || (character >= ten && character < ten + 6);
            template[i] = isDigit ? ANY_DIGIT : character;
        }
        return new HexPattern(template, ten - ('9' + 1));
    }

    private Half half(int number, int which) {
        int first = number * CHARACTERS_PER_NUMBER;
        int characters = Math.min(CHARACTERS_PER_NUMBER, length - first);
        int from = first + which * ((characters + 1) / 2);
        int count = (characters + 1 - which) / 2;
        long digits = 0;
        for (int i = 0; i < count; i++) {
            digits |= template[from + i] == ANY_DIGIT ? 0x0fL << (i * Byte.SIZE) : 0;
        }
        return new Half(from, Words.mask(count), digits, Words.get(template, from) & Words.mask(count), letterGap);
    }

    /**
     * Up to eight characters, which are converted at once in one word.
     *
     * @param all the bytes of the word that are these characters
     * @param digits the low four bits of each byte that is a digit
     */
    private record Half(int from, long all, long digits, long template, long letterGap) {
        /** A letter has bit 6 set, and its low bits count from 1. Any other character gives a digit whose text differs from it. */
        long digitsOf(long text) {
            return ((text & 0x0f * EACH_BYTE) + 9 * (text >>> 6 & EACH_BYTE)) & digits;
        }

        long textOf(long values) {
            return template + values + letterGap * ((values + 6 * EACH_BYTE) >>> 4 & EACH_BYTE);
        }
    }
}
