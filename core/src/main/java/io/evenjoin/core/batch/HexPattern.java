package io.evenjoin.core.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The shape of a column's hexadecimal ids, such as UUIDs and hashes: their length, the case of their letters, and their
 * other characters. A value of that shape needs only four bits a character, so 16 characters become one number.
 *
 * <pre>
 *   value       3 f a 8 - c 1 0
 *   template    0 0 0 0 - 0 0 0       a zero stands for any digit
 *   number      03 cf 1a 08           its bytes: the first half's digits in their low bits, the second half's in their high bits
 * </pre>
 */
public final class HexPattern {
    private static final int MIN_LENGTH = 8;
    private static final int MAX_LENGTH = 64;
    static final int MAX_WRITTEN_BYTES = 2 + MAX_LENGTH;
    private static final int CHARACTERS_PER_NUMBER = 16;

    /** Enough that mappers seldom disagree about a column, which makes a bucket pack their rows again. */
    private static final int SAMPLE_ROWS = 512;

    private static final int CANDIDATES = 8;
    private static final byte ANY_DIGIT = '0';
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final int column;

    /** The characters that all values share, with {@link #ANY_DIGIT} for each digit, and then a word of slack. */
    private final byte[] template;

    /** The distance from the character after '9' to the digit ten, which is 'a' or 'A'. */
    private final int letterGap;

    private HexPattern(int column, byte[] template, int letterGap) {
        this.column = column;
        this.template = template;
        this.letterGap = letterGap;
    }

    /** Returns a pattern that three quarters of a sample of a column's values have. */
    static Optional<HexPattern> of(Batch batch, int column) {
        if (!(batch.column(column) instanceof BytesColumn values)) {
            return Optional.empty();
        }
        int count = Math.min(batch.rows(), SAMPLE_ROWS);
        for (int candidate = 0; candidate < Math.min(count, CANDIDATES); candidate++) {
            int stride = batch.rows() / count;
            int row = candidate * stride;
            if (values.length(row) < MIN_LENGTH || values.length(row) > MAX_LENGTH) {
                continue;
            }
            for (char ten : new char[] {'a', 'A'}) {
                HexPattern pattern = ofValue(column, values, row, ten);
                int misfits = 0;
                for (int i = 0; i < count && 4 * misfits <= count; i++) {
                    misfits += pattern.fits(values, i * stride, ten) ? 0 : 1;
                }
                if (4 * misfits <= count) {
                    return Optional.of(pattern);
                }
            }
        }
        return Optional.empty();
    }

    static HexPattern read(int column, ByteBuffer bytes) {
        byte[] template = new byte[bytes.get() + Long.BYTES];
        bytes.get(template, 0, template.length - Long.BYTES);
        return new HexPattern(column, template, bytes.get());
    }

    void write(ByteBuffer bytes) {
        bytes.put((byte) length()).put(template, 0, length()).put((byte) letterGap);
    }

    int column() {
        return column;
    }

    int length() {
        return template.length - Long.BYTES;
    }

    /** How many numbers a value becomes. */
    int numbers() {
        return (length() + CHARACTERS_PER_NUMBER - 1) / CHARACTERS_PER_NUMBER;
    }

    /** Returns the first or the second half of a number's characters. */
    Half half(int number, int which) {
        int first = number * CHARACTERS_PER_NUMBER;
        int characters = Math.min(CHARACTERS_PER_NUMBER, length() - first);
        int from = first + which * ((characters + 1) / 2);
        int count = (characters + 1 - which) / 2;
        long digits = 0;
        for (int i = 0; i < count; i++) {
            digits |= template[from + i] == ANY_DIGIT ? 0x0fL << (i * Byte.SIZE) : 0;
        }
        long all = Words.mask(count);
        return new Half(from, 4 * which, all, digits, Words.get(template, from) & all, letterGap * EACH_BYTE);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof HexPattern that
                && column == that.column
                && letterGap == that.letterGap
                && Arrays.equals(template, that.template);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(template);
    }

    private static HexPattern ofValue(int column, BytesColumn values, int row, char ten) {
        byte[] template = new byte[values.length(row) + Long.BYTES];
        for (int i = 0; i < values.length(row); i++) {
            template[i] = inTemplate(values.bytes()[values.offsets()[row] + i], ten);
        }
        return new HexPattern(column, template, ten - ('9' + 1));
    }

    private boolean fits(BytesColumn values, int row, char ten) {
        boolean fits = values.length(row) == length();
        for (int i = 0; fits && i < length(); i++) {
            fits = template[i] == inTemplate(values.bytes()[values.offsets()[row] + i], ten);
        }
        return fits;
    }

    private static byte inTemplate(byte character, char ten) {
        boolean isDigit = (character >= '0' && character <= '9') || (character >= ten && character < ten + 6);
        return isDigit ? ANY_DIGIT : character;
    }

    /**
     * Up to eight characters of each value, which are converted at once in one word. Its loops are short and have no
     * branch, so the compiler vectorises them.
     *
     * @param from where the characters begin in a value
     * @param shift where their digits are in each byte of the number
     * @param all the bytes of the word that are these characters
     * @param digits the low four bits of each byte that is a digit
     */
    record Half(int from, int shift, long all, long digits, long template, long letterGaps) {
        /**
         * Converts characters to digits, and adds them to the numbers. A letter has bit 6 set, and its low bits count
         * from 1. A character that is no digit gives one that converts back to another character.
         */
        void addDigits(long[] texts, int count, long[] numbers) {
            long mask = digits;
            int left = shift;
            for (int i = 0; i < count; i++) {
                long letters = texts[i] >>> 6 & EACH_BYTE;
                numbers[i] |= (((texts[i] & 0x0f * EACH_BYTE) + 9 * letters) & mask) << left;
            }
        }

        void toText(long[] numbers, int count, long[] texts) {
            long zeros = template;
            long gaps = letterGaps;
            int right = shift;
            for (int i = 0; i < count; i++) {
                long values = numbers[i] >>> right & 0x0f * EACH_BYTE;
                long letters = (values + 0x76 * EACH_BYTE) & (EACH_BYTE << 7);
                texts[i] = zeros + values + ((letters - (letters >>> 7)) & gaps);
            }
        }

        void addDifferences(long[] texts, long[] others, int count, long[] differences) {
            long mask = all;
            for (int i = 0; i < count; i++) {
                differences[i] |= (texts[i] ^ others[i]) & mask;
            }
        }
    }
}
