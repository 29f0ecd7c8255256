package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Packs batches into {@link SerializedRows}. */
public final class BatchSerializer {
    /** The rows whose text is written together, column by column: so few that it stays in the first-level cache. */
    private static final int TEXT_STEP_ROWS = 256;

    private final RecordWriter records = new RecordWriter();

    /** For each row of a step, where its next value goes. */
    private final int[] nextText = new int[TEXT_STEP_ROWS];

    private final int[] rowsWithText = new int[TEXT_STEP_ROWS];
    private long[] textLengths = {};

    /** Serialises a whole batch, for {@link BatchBuilder#deserialize}. */
    public static byte[] serialize(Batch batch) {
        SerializedRows rows = new BatchSerializer()
                .write(batch, new RowFormat.Builder().add(batch).build(), byte[]::new, 0);
        Arrays.fill(rows.bytes(), rows.length(), rows.bytes().length, (byte) 0);
        return rows.bytes();
    }

    /**
     * Serialises a batch at an index of an array.
     *
     * @param format must hold every row
     * @param arrayOfSize gives the array, with at least that size. It need not be zeroed.
     */
    public SerializedRows write(Batch batch, RowFormat format, IntFunction<byte[]> arrayOfSize, int at) {
        byte[] formatBytes = format.toBytes();
        long textBytes = textBytes(batch);
        long recordsBytes = (long) batch.rows() * format.recordBytes();
        long length = recordsBytes + textBytes + SerializedRows.COUNTS_BYTES + formatBytes.length;
        byte[] target = arrayOfSize.apply(Math.toIntExact(at + length + BytesColumn.SLACK_BYTES));
        int firstText = SerializedRows.writeHeader(batch.rows(), (int) textBytes, formatBytes, target, at);
        if (textBytes > 0 || format.textLength().bits() > 0) {
            sumTextLengths(batch);
        }
        writeRecords(batch, format, target, firstText + (int) textBytes);
        if (textBytes > 0) {
            writeText(batch, target, firstText);
        }
        return new SerializedRows(target, at, (int) length);
    }

    private static long textBytes(Batch batch) {
        long bytes = 0;
        for (Column column : batch.columns()) {
            if (!(column instanceof LongColumn)) {
                int[] offsets = DictionaryColumn.plainPart(column).offsets();
                bytes += offsets[batch.rows()] - offsets[0];
            }
        }
        return bytes;
    }

    private void sumTextLengths(Batch batch) {
        if (textLengths.length < batch.rows()) {
            textLengths = new long[batch.rows() + batch.rows() / 8];
        }
        long fixedBytes = 0;
        for (Column column : batch.columns()) {
            if (!(column instanceof LongColumn)) {
                fixedBytes += Math.max(0, DictionaryColumn.plainPart(column).fixedLength());
            }
        }
        Arrays.fill(textLengths, 0, batch.rows(), fixedBytes);
        for (Column column : batch.columns()) {
            if (!(column instanceof LongColumn)) {
                DictionaryColumn.plainPart(column).addVariableLengths(batch.rows(), textLengths);
            }
        }
    }

    private void writeRecords(Batch batch, RowFormat format, byte[] target, int firstRecord) {
        for (int from = 0, count; from < batch.rows(); from += count) {
            count = records.begin(format, batch.rows() - from);
            for (int index = 0; index < format.columns(); index++) {
                pack(batch.column(index), format.column(index), from, count);
            }
            records.set(format.textLength(), textLengths, from);
            records.places()[0] = firstRecord + from * format.recordBytes();
            BytesColumn.countUp(records.places(), 0, count - 1, format.recordBytes());
            records.store(target);
        }
    }

    private void pack(Column column, Fields fields, int from, int count) {
        long[] integers = records.scratch();
        if (column instanceof LongColumn numbers) {
            records.set(fields.values, numbers.values(), from);
        } else if (column instanceof DictionaryColumn encoded) {
            readCodes(encoded.ids(), encoded.others().offsets(), from, count, integers);
            records.set(fields.values, integers, 0);
        } else if (fields.values.bits() > 0) {
            readLengths(((BytesColumn) column).offsets(), from, count, integers);
            records.set(fields.values, integers, 0);
        }
        if (column.nulls() != null && fields.nulls.bits() > 0) {
            Words.getBits(column.nulls(), from, count, integers);
            records.set(fields.nulls, integers, 0);
        }
    }

    private static void readLengths(int[] offsets, int from, int count, long[] lengths) {
        for (int i = 0; i < count; i++) {
            lengths[i] = (long) offsets[from + i + 1] - offsets[from + i];
        }
    }

    private static void readCodes(int[] ids, int[] offsets, int from, int count, long[] codes) {
        if (offsets[from] == offsets[from + count]) {
            for (int i = 0; i < count; i++) {
                codes[i] = ids[from + i];
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            codes[i] = (long) ids[from + i] - (offsets[from + i + 1] - offsets[from + i]);
        }
    }

    private void writeText(Batch batch, byte[] target, int firstText) {
        int at = firstText;
        for (int from = 0; from < batch.rows(); from += TEXT_STEP_ROWS) {
            int count = Math.min(TEXT_STEP_ROWS, batch.rows() - from);
            at = startsOf(textLengths, from, count, at, nextText);
            for (int index = 0; index < batch.columns().size(); index++) {
                if (!(batch.column(index) instanceof LongColumn)) {
                    writeValues(DictionaryColumn.plainPart(batch.column(index)), from, from + count, target);
                }
            }
        }
    }

    /** Lays out values of {@code lengths[from .. from + count)} from an index on, and returns where they end. */
    static int startsOf(long[] lengths, int from, int count, int first, int[] starts) {
        int at = first;
        for (int i = 0; i < count; i++) {
            starts[i] = at;
            at += (int) lengths[from + i];
        }
        return at;
    }

    private void writeValues(BytesColumn values, int from, int to, byte[] target) {
        int[] offsets = values.offsets();
        byte[] source = values.bytes();
        int[] rows = rowsWithText;
        int[] next = nextText;
        for (int i = 0, count = listNonEmpty(offsets, from, to, rows); i < count; i++) {
            int row = rows[i];
            int length = offsets[row + 1] - offsets[row];
            Words.copy(source, offsets[row], target, next[row - from], length);
            next[row - from] += length;
        }
    }

    /** Lists the rows whose values have any bytes, without a branch, and returns their number. */
    static int listNonEmpty(int[] offsets, int from, int to, int[] rows) {
        if (offsets[from] == offsets[to]) {
            return 0;
        }
        int count = 0;
        for (int row = from; row < to; row++) {
            rows[count] = row;
            count += (offsets[row] - offsets[row + 1]) >>> (Integer.SIZE - 1);
        }
        return count;
    }
}
