package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Partitions serialised rows without turning them into columns, as a counting sort. Rows keep their order within an
 * output.
 *
 * <pre>
 *   count every source --> allocate one array for all outputs --> write every source --> output(0), output(1), ...
 * </pre>
 *
 * The sources may differ in their formats, and all outputs have one that holds them all. Most fields are encoded alike
 * in both, and each run of those is copied as bits. Only the others are unpacked and packed again.
 *
 * <pre>
 *   source   | a | b | c | time | d | e | f | g |
 *              copied     converted   copied
 *   output   | a | b | c |   time   | d | e | f | g |
 * </pre>
 */
public final class RowPartitioner {
    private final RecordWriter records = new RecordWriter();
    private int outputs;
    private int[] rows = {};
    private long[] textBytes = {};
    private int[] starts = {};
    private int[] nextRecords = {};
    private int[] nextText = {};
    private RowFormat format;
    private byte[] bytes;

    @SuppressWarnings("UnusedVariable") // See Words.prefetch.
    private int prefetched;

    /** Raises the number of outputs. */
    public void growTo(int count) {
        outputs = count;
        if (rows.length < count) {
            rows = Arrays.copyOf(rows, Math.max(count, 2 * rows.length));
            textBytes = Arrays.copyOf(textBytes, rows.length);
            starts = new int[rows.length];
            nextRecords = new int[rows.length];
            nextText = new int[rows.length];
        }
    }

    /** Removes all outputs. */
    public void clear() {
        Arrays.fill(rows, 0);
        Arrays.fill(textBytes, 0);
        outputs = 0;
        bytes = null;
    }

    /** Makes room for the source's row {@code i} in output {@code outputOfRow[first + i]}. */
    public void count(RecordReader source, int[] outputOfRow, int first) {
        countRows(outputOfRow, first, first + source.rows(), rows);
        if (source.textBytes() > 0) {
            countText(source.textLengths(), source.rows(), outputOfRow, first, textBytes);
        }
    }

    /** The rows that were counted for an output. */
    public int rows(int output) {
        return rows[output];
    }

    /** The bytes of text that were counted for an output. */
    public long textBytes(int output) {
        return textBytes[output];
    }

    /** Returns the size of the array that {@link #allocate} will ask for. Call it once all rows are counted. */
    public long sizeBytes(RowFormat rowFormat) {
        long fixedBytes = (long) SerializedRows.COUNTS_BYTES + rowFormat.toBytes().length + RecordWriter.OVERRUN_BYTES;
        long size = BytesColumn.SLACK_BYTES;
        for (int output = 0; output < outputs; output++) {
            size += fixedBytes + (long) rows[output] * rowFormat.recordBytes() + textBytes[output];
        }
        return size;
    }

    /**
     * Lays the outputs out, and writes their headers.
     *
     * @param rowFormat must hold every row that was counted
     * @param arrayOfSize gives an array of at least that size, which need not be zeroed
     */
    public void allocate(RowFormat rowFormat, IntFunction<byte[]> arrayOfSize) {
        format = rowFormat;
        bytes = arrayOfSize.apply(Math.toIntExact(sizeBytes(format)));
        byte[] formatBytes = format.toBytes();
        for (int output = 0, at = 0; output < outputs; output++) {
            starts[output] = at;
            nextText[output] =
                    SerializedRows.writeHeader(rows[output], (int) textBytes[output], formatBytes, bytes, at);
            nextRecords[output] = nextText[output] + (int) textBytes[output];
            at = nextRecords[output] + rows[output] * format.recordBytes() + RecordWriter.OVERRUN_BYTES;
        }
    }

    /**
     * Writes the rows of a source that was counted.
     *
     * @param lastColumn the numbers of a last column that the outputs have and the source lacks, or null
     */
    public void write(RecordReader source, int[] outputOfRow, int first, long[] lastColumn) {
        long[] textLengths = source.textBytes() > 0 ? source.textLengths() : null;
        int textAt = source.textAt();
        for (int from = 0, count; from < source.rows(); from += count) {
            count = records.begin(format, source.rows() - from);
            convert(source, from, count);
            if (lastColumn != null) {
                records.set(format.column(format.columns() - 1).values, lastColumn, from);
            }
            if (textLengths != null) {
                records.set(format.textLength(), textLengths, from);
            }
            placeRecords(outputOfRow, first + from, count, format.recordBytes(), nextRecords, records.places());
            records.store(bytes);
            if (textLengths != null) {
                int listed = placeText(textLengths, from, from + count, outputOfRow, first);
                textAt = copyText(source.bytes(), textAt, listed);
            }
        }
    }

    /** Returns an output, once all rows have been written. All outputs share one array. */
    public SerializedRows output(int output) {
        int textLength = textBytes[output] == 0 ? 0 : nextText[output] - starts[output];
        return new SerializedRows(bytes, starts[output], nextRecords[output] - starts[output], textLength);
    }

    /** Sets the source's fields in the records of a step. */
    private void convert(RecordReader source, int row, int count) {
        int runFrom = 0;
        int runEnd = 0;
        int runTo = 0;
        for (int field = 0; field < 2 * source.format().columns(); field++) {
            BitField from = field(source.format(), field);
            BitField to = field(format, field);
            if (to.bits() == 0) {
                continue;
            }
            if (!from.isEncodedLike(to)) {
                source.read(from, row, count, records.scratch());
                records.set(to, records.scratch(), 0);
            } else if (from.firstBit() == runEnd && to.firstBit() - runTo == runEnd - runFrom) {
                runEnd = from.endBit();
            } else {
                records.copyBits(source, row, runFrom, runEnd, runTo);
                runFrom = from.firstBit();
                runEnd = from.endBit();
                runTo = to.firstBit();
            }
        }
        records.copyBits(source, row, runFrom, runEnd, runTo);
    }

    private static BitField field(RowFormat format, int index) {
        Fields column = format.column(index / 2);
        return index % 2 == 0 ? column.values : column.nulls;
    }

    private static void countRows(int[] outputOfRow, int from, int to, int[] rows) {
        for (int row = from; row < to; row++) {
            rows[outputOfRow[row]]++;
        }
    }

    private static void countText(long[] lengths, int count, int[] outputOfRow, int first, long[] sums) {
        for (int row = 0; row < count; row++) {
            sums[outputOfRow[first + row]] += lengths[row];
        }
    }

    private static void placeRecords(int[] outputOfRow, int first, int count, int length, int[] next, int[] places) {
        for (int i = 0; i < count; i++) {
            int output = outputOfRow[first + i];
            int place = next[output];
            places[i] = place;
            next[output] = place + length;
        }
    }

    /**
     * Reserves room for the rows' text, and lists those that have any, without a branch. The writer's arrays get each
     * one's length and where it will end.
     */
    private int placeText(long[] textLengths, int from, int to, int[] outputOfRow, int first) {
        long[] lengths = records.scratch();
        int[] ends = records.places();
        int[] next = nextText;
        int count = 0;
        for (int row = from; row < to; row++) {
            int length = (int) textLengths[row];
            int output = outputOfRow[first + row];
            int end = next[output] + length;
            next[output] = end;
            ends[count] = end;
            lengths[count] = length;
            count += -length >>> (Integer.SIZE - 1);
        }
        return count;
    }

    /** Copies the text that {@link #placeText} has listed, and returns where it ends in the source. */
    private int copyText(byte[] source, int first, int count) {
        long[] lengths = records.scratch();
        int[] ends = records.places();
        byte[] target = bytes;
        prefetched += Words.prefetch(ends, 0, count, 0, target);
        int at = first;
        for (int i = 0; i < count; i++) {
            int length = (int) lengths[i];
            Words.copy(source, at, target, ends[i] - length, length);
            at += length;
        }
        return at;
    }
}
