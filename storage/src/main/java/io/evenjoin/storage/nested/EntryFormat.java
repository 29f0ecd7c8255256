package io.evenjoin.storage.nested;

import io.evenjoin.core.batch.Words;
import org.apache.commons.lang3.Validate;
import org.apache.parquet.bytes.BytesUtils;

/**
 * The bytes of a leaf within a list or a map. A row is its Parquet entries, one after another, and has at least one.
 * Each is a header byte and then its value, if it has one.
 *
 * <pre>
 *   header   | definition level + the value's length | repetition level |
 *   number   the low bytes of its zigzag form, as many as are not zero
 *   bytes    themselves; if the header has no room for their length, it is full, and four bytes of length come first
 * </pre>
 *
 * Only the greatest definition level has a value, so one field holds both. The rows of a column can be read as one
 * stream, without a branch at the end of each, since a repetition level of zero begins a row. The arrays need the slack
 * that {@link Words} asks for.
 */
public final class EntryFormat {
    /** The most bytes of an entry, besides the content of a byte array. */
    public static final int MAX_OWN_BYTES = 1 + Long.BYTES;

    /** The whole of a row whose top-level field is null. */
    public static final byte NULL_ROW = 0;

    private final int repetitionBits;
    private final int maxDefinition;

    /** A header that gives this length is followed by the real one. */
    private final int escape;

    public EntryFormat(int maxRepetition, int maxDefinition) {
        Validate.isTrue(
                fits(maxRepetition, maxDefinition), "No room for the levels %d and %d", maxRepetition, maxDefinition);
        repetitionBits = BytesUtils.getWidthFromMaxInt(maxRepetition);
        this.maxDefinition = maxDefinition;
        escape = escape(maxRepetition, maxDefinition);
    }

    /** Whether a header has room for such levels. It has for seven lists within one another. */
    public static boolean fits(int maxRepetition, int maxDefinition) {
        return escape(maxRepetition, maxDefinition) > Long.BYTES;
    }

    /** The header of an entry, as yet without a length. */
    public int header(int repetition, int definition) {
        return definition << repetitionBits | repetition;
    }

    public int repetition(int header) {
        return header & ~(-1 << repetitionBits);
    }

    public int definition(int header) {
        return Math.min(header >>> repetitionBits, maxDefinition);
    }

    /** One if the entry has a value, and otherwise zero. */
    public int values(int header) {
        return (maxDefinition - 1 - (header >>> repetitionBits)) >>> (Integer.SIZE - 1);
    }

    /** Writes an entry, and returns its end. A null's number must be zero. */
    public int putNumber(int header, long number, byte[] target, int at) {
        long zigzag = number << 1 ^ number >> (Long.SIZE - 1);
        int length = (Long.SIZE + Byte.SIZE - 1 - Long.numberOfLeadingZeros(zigzag)) / Byte.SIZE;
        target[at] = (byte) (header + (length << repetitionBits));
        Words.put(target, at + 1, zigzag);
        return at + 1 + length;
    }

    /** Writes an entry, and returns its end. A null's length must be zero. */
    public int putBytes(int header, byte[] source, int from, int length, byte[] target, int at) {
        int start = at + 1;
        target[at] = (byte) (header + (Math.min(length, escape) << repetitionBits));
        if (length >= escape) {
            Words.put(target, start, length);
            start += Integer.BYTES;
        }
        Words.copyWithSlack(source, from, target, start, length);
        return start + length;
    }

    /** The number of the entry whose header is at that place; zero for a null. */
    public long number(int header, byte[] bytes, int at) {
        long zigzag = Words.get(bytes, at + 1) & Words.mask(shortLength(header));
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    /** Where the value begins, of the entry whose header is at that place. */
    public int start(int header, int at) {
        return at + 1 + (shortLength(header) == escape ? Integer.BYTES : 0);
    }

    /** The length of that value. The next entry follows it. */
    public int length(int header, byte[] bytes, int at) {
        int length = shortLength(header);
        return length == escape ? (int) Words.get(bytes, at + 1) : length;
    }

    private int shortLength(int header) {
        return Math.max(0, (header >>> repetitionBits) - maxDefinition);
    }

    private static int escape(int maxRepetition, int maxDefinition) {
        return (0xff >>> BytesUtils.getWidthFromMaxInt(maxRepetition)) - maxDefinition;
    }
}
