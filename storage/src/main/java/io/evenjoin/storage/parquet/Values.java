package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.NanoBytes;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Buffered values of one primitive type: numbers as longs, and all else as bytes. A value may also be held as its id in
 * the job's {@link Dictionary}, and then has no bytes here until {@link #decode} is called.
 */
final class Values {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private final PrimitiveType type;
    private final int width;
    private final boolean areNumbers;
    private long[] numbers = new long[0];
    private ByteList bytes = new ByteList();
    private ByteList spare = new ByteList();
    private boolean swapped;
    private final IntList offsets = new IntList();
    private int count;
    private long min = Long.MAX_VALUE;
    private long max = Long.MIN_VALUE;

    /** The length of all values, if there are any, or {@link BytesColumn#VARIABLE}. */
    private int fixedLength;

    /** Null if no value has an id. */
    private Dictionary jobDictionary;

    /** The ids of the first values, or {@link Dictionary#ABSENT}. */
    private final IntList jobIds = new IntList();

    /** The bytes that {@link #decode} would add. */
    private long undecodedBytes;

    Values(PrimitiveType type) {
        this.type = type;
        this.width = switch (type.getPrimitiveTypeName()) {
            case BOOLEAN, INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case FIXED_LEN_BYTE_ARRAY -> type.getTypeLength();
            case BINARY -> 0;
            case INT96 -> Long.BYTES + Integer.BYTES;
        };
        this.areNumbers = !is(PrimitiveTypeName.BINARY)
                && !is(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                && !is(PrimitiveTypeName.INT96);
        offsets.add(0);
    }

    PrimitiveType type() {
        return type;
    }

    boolean is(PrimitiveTypeName name) {
        return type.getPrimitiveTypeName() == name;
    }

    boolean areNumbers() {
        return areNumbers;
    }

    /** The bytes of a value in the PLAIN encoding, or zero if they vary. */
    int width() {
        return width;
    }

    int count() {
        return count;
    }

    /** Each number's bits, sign-extended. */
    long[] numbers() {
        return numbers;
    }

    /** The smallest of the numbers that are not null, read as integers. */
    long min() {
        return min;
    }

    long max() {
        return max;
    }

    /** The length of every value once it is decoded, or {@link BytesColumn#VARIABLE} if they may differ. */
    int fixedLength() {
        return jobDictionary == null ? fixedLength : BytesColumn.VARIABLE;
    }

    /** Whether all values that are not null are known to be equal, as those of a constant are. */
    boolean areAllEqual() {
        if (areNumbers) {
            return min == max;
        }
        int length = fixedLength();
        return length > 0
                && count > 0
                && Arrays.equals(bytes(), length, count * length, bytes(), 0, (count - 1) * length);
    }

    /** Compares two binaries. */
    boolean areEqual(int one, int other) {
        int[] starts = offsets.array();
        int length = starts[one + 1] - starts[one];
        return length == starts[other + 1] - starts[other]
                && Words.equal(bytes.array(), starts[one], bytes.array(), starts[other], length);
    }

    /** Value {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}, and the array has slack after the last. */
    byte[] bytes() {
        return bytes.array();
    }

    int[] offsets() {
        return offsets.array();
    }

    /** Null if no value is held as an id. */
    Dictionary jobDictionary() {
        return jobDictionary;
    }

    int[] jobIds() {
        jobIds.fillUpTo(count, Dictionary.ABSENT);
        return jobIds.array();
    }

    /** The size of the values once they are decoded. */
    long heldBytes() {
        return areNumbers ? (long) Long.BYTES * count : bytes.size() + undecodedBytes + (long) Integer.BYTES * count;
    }

    void clear() {
        if (swapped) {
            // Each list returns to its own role, so that it has the right size for the next buffer.
            swapLists();
        }
        bytes.recycle();
        spare.recycle();
        offsets.truncate(1);
        jobIds.truncate(0);
        jobDictionary = null;
        undecodedBytes = 0;
        count = 0;
        min = Long.MAX_VALUE;
        max = Long.MIN_VALUE;
    }

    /** @param bits for INT96, the microseconds since 1970 */
    void addNumber(long bits) {
        if (!areNumbers) {
            noteLength(width);
            int at = bytes.extend(width);
            putInt96(bytes.array(), at, bits);
            offsets.add(bytes.size());
            count++;
            return;
        }
        makeRoomForNumbers(1);
        numbers[count++] = bits;
        min = Math.min(min, bits);
        max = Math.max(max, bits);
    }

    void addBytes(byte[] content, int from, int length) {
        noteLength(length);
        bytes.write(content, from, length);
        offsets.add(bytes.size());
        count++;
    }

    /** Adds a value that stands in the place of a null, and is never encoded. */
    void addPlaceholder() {
        if (areNumbers) {
            makeRoomForNumbers(1);
            numbers[count] = 0;
        } else {
            noteLength(0);
            offsets.add(bytes.size());
        }
        count++;
    }

    /** Adds the column's values at {@code rows[from .. to)}. */
    void gather(Column column, int[] rows, int from, int to) {
        if (column instanceof LongColumn micros && !areNumbers) {
            gatherInt96(micros, rows, from, to);
        } else if (column instanceof LongColumn longs) {
            gatherNumbers(longs, rows, from, to);
        } else if (column instanceof DictionaryColumn coded) {
            gatherIds(coded, rows, from, to);
            gatherBinaries(coded.others(), rows, from, to);
        } else if (areNumbers) {
            gatherNanos((BytesColumn) column, rows, from, to);
        } else if (width == 0) {
            gatherBinaries((BytesColumn) column, rows, from, to);
        } else {
            gatherDecimals((BytesColumn) column, rows, from, to);
        }
        count += to - from;
    }

    /** Copies in the bytes of every value that is held as an id. The ids stay valid. */
    void decode() {
        if (undecodedBytes == 0) {
            return;
        }
        int[] ids = jobIds();
        int[] ends = offsets.array();
        BytesColumn entries = jobDictionary.entries();
        ByteList decoded = spare;
        decoded.truncate(0);
        decoded.extend(bytes.size() + undecodedBytes);
        for (int i = 0, from = 0; i < count; i++) {
            int to = ends[i + 1];
            boolean absent = ids[i] == Dictionary.ABSENT;
            int length = absent ? to - from : entries.length(ids[i]);
            int start = absent ? from : entries.offsets()[ids[i]];
            Words.copyWithSlack(absent ? bytes.array() : entries.bytes(), start, decoded.array(), ends[i], length);
            ends[i + 1] = ends[i] + length;
            from = to;
        }
        decoded.truncate(ends[count]);
        swapLists();
        undecodedBytes = 0;
    }

    /** Decodes the values, and drops their ids. */
    void forgetIds() {
        if (jobDictionary != null) {
            decode();
            jobIds.truncate(0);
            jobDictionary = null;
            fixedLength = BytesColumn.VARIABLE;
        }
    }

    private void swapLists() {
        ByteList other = spare;
        spare = bytes;
        bytes = other;
        swapped = !swapped;
    }

    private void makeRoomForNumbers(int more) {
        if (count + more > numbers.length) {
            numbers = Arrays.copyOf(numbers, Math.max(count + more, count + count / 2));
        }
    }

    private void noteLength(int length) {
        fixedLength = count == 0 || length == fixedLength ? length : BytesColumn.VARIABLE;
    }

    private void gatherNumbers(LongColumn column, int[] rows, int from, int to) {
        makeRoomForNumbers(to - from);
        if (column.nulls() == null) {
            gatherDefined(column.values(), rows, from, to);
        } else {
            gatherWithNulls(column.values(), column.nulls(), rows, from, to);
        }
    }

    /**
     * Copies numbers and updates their bounds in one loop. The bounds cost nothing, because the loop waits for memory.
     */
    private void gatherDefined(long[] source, int[] rows, int from, int to) {
        long[] target = numbers;
        int shift = count - from;
        long least = min;
        long greatest = max;
        for (int i = from; i < to; i++) {
            long value = source[rows[i]];
            target[shift + i] = value;
            if (value < least) {
                least = value;
            }
            if (value > greatest) {
                greatest = value;
            }
        }
        min = least;
        max = greatest;
    }

    /** A null is compared as the extreme that moves no bound, so that no branch depends on which rows are null. */
    private void gatherWithNulls(long[] source, boolean[] nulls, int[] rows, int from, int to) {
        long[] target = numbers;
        int shift = count - from;
        long least = min;
        long greatest = max;
        for (int i = from; i < to; i++) {
            long value = source[rows[i]];
            long isNull = -Words.getBit(nulls, rows[i]);
            target[shift + i] = value;
            long low = (value & ~isNull) | (isNull >>> 1);
            if (low < least) {
                least = low;
            }
            if ((low ^ isNull) > greatest) {
                greatest = low;
            }
        }
        min = least;
        max = greatest;
    }

    @SuppressWarnings("ReferenceEquality") // A dictionary is one object throughout a task.
    private void gatherIds(DictionaryColumn column, int[] rows, int from, int to) {
        Dictionary dictionary = column.dictionary();
        if (dictionary != jobDictionary) {
            forgetIds();
            jobDictionary = dictionary;
        }
        jobIds.fillUpTo(count, Dictionary.ABSENT);
        int shift = jobIds.extend(to - from) - from;
        int[] source = column.ids();
        int[] target = jobIds.array();
        long length = 0;
        for (int i = from; i < to; i++) {
            int id = source[rows[i]];
            target[shift + i] = id;
            length += dictionary.length(id);
        }
        undecodedBytes += length;
    }

    private void gatherBinaries(BytesColumn column, int[] rows, int from, int to) {
        noteLength(column.fixedLength());
        if (column.fixedLength() != BytesColumn.VARIABLE) {
            gatherFixed(column, rows, from, to);
            return;
        }
        int shift = offsets.extend(to - from) - from;
        int[] ends = offsets.array();
        int[] starts = column.offsets();
        int start = bytes.size();
        int end = start;
        for (int i = from; i < to; i++) {
            end += starts[rows[i] + 1] - starts[rows[i]];
            ends[shift + i] = end;
        }
        if (end > start) {
            bytes.extend(end - start);
            if (areConsecutive(rows, from, to)) {
                System.arraycopy(column.bytes(), starts[rows[from]], bytes.array(), start, end - start);
            } else {
                copyBinaries(column, rows, from, to, shift);
            }
        }
    }

    /** Whether there are rows, and each follows the one before it, as those that come straight from a file do. */
    private static boolean areConsecutive(int[] rows, int from, int to) {
        if (from == to || rows[to - 1] - rows[from] != to - 1 - from) {
            return false;
        }
        int gaps = 0;
        for (int i = from + 1; i < to; i++) {
            gaps |= rows[i] - rows[i - 1] - 1;
        }
        return gaps == 0;
    }

    private void gatherFixed(BytesColumn column, int[] rows, int from, int to) {
        int length = column.fixedLength();
        int last = offsets.extend(to - from) - 1;
        BytesColumn.countUp(offsets.array(), last, to - from, length);
        int at = bytes.extend((long) (to - from) * length);
        int first = column.offsets()[0];
        byte[] source = column.bytes();
        byte[] target = bytes.array();
        if (length > 0 && areConsecutive(rows, from, to)) {
            System.arraycopy(source, first + rows[from] * length, target, at, (to - from) * length);
            return;
        }
        for (int i = from; i < to && length > 0; i++, at += length) {
            Words.copyWithSlack(source, first + rows[i] * length, target, at, length);
        }
    }

    private void copyBinaries(BytesColumn column, int[] rows, int from, int to, int shift) {
        int[] ends = offsets.array();
        int[] starts = column.offsets();
        byte[] source = column.bytes();
        byte[] target = bytes.array();
        for (int i = from; i < to; i++) {
            int at = ends[shift + i - 1];
            Words.copyWithSlack(source, starts[rows[i]], target, at, ends[shift + i] - at);
        }
    }

    private void gatherNanos(BytesColumn times, int[] rows, int from, int to) {
        makeRoomForNumbers(to - from);
        for (int i = from, at = count; i < to; i++, at++) {
            int row = rows[i];
            if (times.isNull(row)) {
                numbers[at] = 0;
                continue;
            }
            if (times.length(row) != Long.BYTES) {
                throw beyondNanos(NanoBytes.micros(times.bytes(), times.offsets()[row], times.length(row)));
            }
            long nanos = NanoBytes.sinceEpoch(times.bytes(), times.offsets()[row]);
            numbers[at] = nanos;
            min = Math.min(min, nanos);
            max = Math.max(max, nanos);
        }
    }

    private EvenJoinException beyondNanos(long micros) {
        return new EvenJoinException(
                ErrorCode.UNSUPPORTED_WRITE,
                "The column %s has the time %s, and Parquet stores nanoseconds only from 1677 to 2262."
                        .formatted(type.getName(), Instant.EPOCH.plus(micros, ChronoUnit.MICROS)),
                "Cast the column to a type of microseconds, TIMESTAMP or TIMESTAMP_NTZ.");
    }

    private void gatherInt96(LongColumn micros, int[] rows, int from, int to) {
        noteLength(width);
        int last = offsets.extend(to - from) - 1;
        BytesColumn.countUp(offsets.array(), last, to - from, width);
        int at = bytes.extend((long) (to - from) * width);
        long[] source = micros.values();
        byte[] target = bytes.array();
        for (int i = from; i < to; i++, at += width) {
            putInt96(target, at, source[rows[i]]);
        }
    }

    /** An INT96 is the nanoseconds of the day, and then the Julian day. This also overwrites the next four bytes. */
    private static void putInt96(byte[] target, int at, long micros) {
        long julianMicros = micros + JULIAN_DAY_OF_EPOCH * MICROS_PER_DAY;
        Words.put(target, at, julianMicros % MICROS_PER_DAY * 1000);
        Words.put(target, at + Long.BYTES, julianMicros / MICROS_PER_DAY);
    }

    /** A column holds a wide decimal in its fewest bytes, and Parquet sign-extends it to a fixed width. */
    private void gatherDecimals(BytesColumn column, int[] rows, int from, int to) {
        noteLength(width);
        int at = bytes.extend((long) (to - from) * width);
        byte[] target = bytes.array();
        for (int i = from; i < to; i++, at += width) {
            int start = column.offsets()[rows[i]];
            int length = column.length(rows[i]);
            Arrays.fill(target, at, at + width - length, (byte) (column.bytes()[start] >> 7));
            System.arraycopy(column.bytes(), start, target, at + width - length, length);
            offsets.add(at + width);
        }
    }
}
