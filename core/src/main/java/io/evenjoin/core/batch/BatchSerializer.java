package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Serialises rows and partitions them in the same step, as a counting sort: each row is packed into a record, and
 * written once, to its place among the {@link SerializedRows} of its output. Rows keep their order within an output.
 *
 * <pre>
 *   count every batch --> allocate one array for all outputs --> write every batch --> output(0), output(1), ...
 * </pre>
 */
public final class BatchSerializer {
    /** The rows that are written at a time: so few that their words stay in the first-level cache. */
    private static final int STEP_ROWS = 1024;

    /** The words of a record that are written at once. */
    private static final int STEP_WORDS = 4;

    /** The gap after each output, because writing its last record in whole steps may overrun it by this much. */
    private static final int SPARE_BYTES = STEP_WORDS * Long.BYTES;

    /** The records whose destinations are prefetched together, before they are written. */
    private static final int PREFETCH_ROWS = 128;

    private final int[] rows;
    private final int[] nextRecords;
    private final int[] starts;
    private final List<Heap> heaps = new ArrayList<>();
    private RowFormat format;
    private byte[] bytes;
    private long[][] words = new long[STEP_WORDS][0];
    private long[] integers;
    private int[] places;

    @SuppressWarnings("UnusedVariable") // See Words.prefetch.
    private int prefetched;

    /** One column of bytes. */
    private final class Heap {
        final int column;

        /** By output: the bytes that were counted, and then where its next value goes. */
        final int[] next = new int[rows.length];

        /** While all values have this length, their bytes follow from their rows and are not counted. */
        int fixedLength;

        Heap(int column, int fixedLength) {
            this.column = column;
            this.fixedLength = fixedLength;
        }

        void count(BytesColumn values, int count, int[] outputs) {
            if (values.fixedLength() != fixedLength || fixedLength == BytesColumn.VARIABLE) {
                catchUp();
                if (values.fixedLength() != 0) {
                    countLengths(values.offsets(), count, outputs, next);
                }
            }
        }

        /** Stops relying on a fixed length, and fills in the bytes of the rows that were counted so far. */
        void catchUp() {
            for (int output = 0; fixedLength > 0 && output < next.length; output++) {
                next[output] = Math.multiplyExact(fixedLength, rows[output]);
            }
            fixedLength = BytesColumn.VARIABLE;
        }
    }

    public BatchSerializer(int outputs) {
        rows = new int[outputs];
        nextRecords = new int[outputs];
        starts = new int[outputs];
    }

    /** Serialises a whole batch, for {@link BatchBuilder#deserialize}. */
    public static byte[] serialize(Batch batch) {
        BatchSerializer serializer = new BatchSerializer(1);
        int[] outputs = new int[batch.rows()];
        serializer.count(batch, outputs);
        serializer.allocate(new RowFormat.Builder().add(batch).build(), byte[]::new);
        serializer.write(batch, outputs);
        return serializer.output(0).alone().bytes();
    }

    /** Makes room for row {@code i} in output {@code outputs[i]}. It reads no column of numbers. */
    public void count(Batch batch, int[] outputs) {
        for (int column = 0, heap = 0; column < batch.columns().size(); column++) {
            if (!(batch.column(column) instanceof LongColumn)) {
                BytesColumn values = DictionaryColumn.plainPart(batch.column(column));
                if (heap == heaps.size()) {
                    heaps.add(new Heap(column, values.fixedLength()));
                }
                heaps.get(heap++).count(values, batch.rows(), outputs);
            }
        }
        countRows(outputs, batch.rows(), rows);
    }

    /** The rows that were counted for an output. */
    public int rows(int output) {
        return rows[output];
    }

    /** Returns the size of the array that {@link #allocate} will ask for. Call it once all batches are counted. */
    public long sizeBytes(RowFormat rowFormat) {
        heaps.forEach(Heap::catchUp);
        long headerBytes = (1L + heaps.size()) * Integer.BYTES + rowFormat.toBytes().length;
        long size = BytesColumn.SLACK_BYTES;
        for (int output = 0; output < rows.length; output++) {
            size += headerBytes + (long) rows[output] * rowFormat.recordBytes() + SPARE_BYTES;
            for (Heap heap : heaps) {
                size += Integer.toUnsignedLong(heap.next[output]);
            }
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
        ByteBuffer headers = ByteBuffer.wrap(bytes);
        for (int output = 0; output < rows.length; output++) {
            starts[output] = headers.position();
            headers.putInt(rows[output]).put(formatBytes);
            placeHeaps(output, headers);
            headers.position(nextRecords[output] + rows[output] * format.recordBytes() + SPARE_BYTES);
        }
    }

    /** Writes the rows of a batch that was counted, in the same order of batches. */
    public void write(Batch batch, int[] outputs) {
        if (words[0].length < Math.min(STEP_ROWS, batch.rows())) {
            places = new int[Math.min(STEP_ROWS, 2 * batch.rows())];
            integers = new long[places.length];
            words = new long[STEP_WORDS][places.length];
        }
        for (int from = 0; from < batch.rows(); from += STEP_ROWS) {
            int count = Math.min(STEP_ROWS, batch.rows() - from);
            writeRecords(batch, from, count, outputs);
            for (Heap heap : heaps) {
                BytesColumn values = DictionaryColumn.plainPart(batch.column(heap.column));
                scatterValues(values, from, from + count, outputs, heap.next);
            }
        }
    }

    /** Returns an output, once all rows have been written. All outputs share one array. */
    public SerializedRows output(int output) {
        return new SerializedRows(bytes, starts[output], nextRecords[output] - starts[output]);
    }

    private static void countRows(int[] outputs, int count, int[] rows) {
        for (int row = 0; row < count; row++) {
            rows[outputs[row]]++;
        }
    }

    private static void countLengths(int[] offsets, int count, int[] outputs, int[] heap) {
        for (int row = 0; row < count; row++) {
            heap[outputs[row]] += offsets[row + 1] - offsets[row];
        }
    }

    private void placeHeaps(int output, ByteBuffer header) {
        int at = header.position() + heaps.size() * Integer.BYTES;
        for (Heap heap : heaps) {
            int length = heap.next[output];
            header.putInt(length);
            heap.next[output] = at;
            at += length;
        }
        nextRecords[output] = at;
    }

    /**
     * Packs rows into records, and writes them. It goes from the last words to the first, because a record's last step
     * may overrun the following records, whose first words must then be written over it.
     */
    private void writeRecords(Batch batch, int from, int count, int[] outputs) {
        place(outputs, from, count, format.recordBytes(), nextRecords, places);
        int recordWords = (format.recordBytes() + Long.BYTES - 1) / Long.BYTES;
        int column = format.columns().size() - 1;
        for (int first = (recordWords - 1) & -STEP_WORDS; first >= 0; first -= STEP_WORDS) {
            for (int word = 0; word < Math.min(STEP_WORDS, recordWords - first); word++) {
                Arrays.fill(words[word], 0, count, 0);
            }
            for (; column >= 0; column--) {
                Fields fields = format.columns().get(column);
                pack(batch.column(column), fields, from, count, first);
                if (fields.values().firstBit() < first * Long.SIZE) {
                    break; // The column begins in the words before these.
                }
            }
            for (int row = 0; row < count; row += PREFETCH_ROWS) {
                int end = Math.min(count, row + PREFETCH_ROWS);
                prefetched += Words.prefetch(places, row, end, (first + STEP_WORDS) * Long.BYTES - 1, bytes);
                Words.scatter(words, places, row, end, first * Long.BYTES, bytes);
            }
        }
    }

    private static void place(int[] outputs, int first, int count, int length, int[] next, int[] places) {
        for (int i = 0; i < count; i++) {
            int output = outputs[first + i];
            int place = next[output];
            places[i] = place;
            next[output] = place + length;
        }
    }

    /** Packs a column's fields into {@link #words}, which stand for each record's words from {@code firstWord} on. */
    private void pack(Column column, Fields fields, int from, int count, int firstWord) {
        if (column instanceof LongColumn numbers) {
            BitField field = fields.values();
            field.pack(field.integers(numbers.values(), from, count, integers), count, firstWord, words);
        } else if (fields.values().bits() > 0) {
            readLengths(DictionaryColumn.plainPart(column), from, count, integers);
            fields.values().pack(integers, count, firstWord, words);
        }
        if (fields.ids() != null) {
            readIds(((DictionaryColumn) column).ids(), from, count, integers);
            fields.ids().pack(integers, count, firstWord, words);
        }
        if (column.nulls() != null && fields.nulls() != null) {
            Words.getBits(column.nulls(), from, count, integers);
            fields.nulls().pack(integers, count, firstWord, words);
        }
    }

    private static void readLengths(BytesColumn values, int from, int count, long[] lengths) {
        if (values.fixedLength() != BytesColumn.VARIABLE) {
            Arrays.fill(lengths, 0, count, values.fixedLength());
            return;
        }
        int[] offsets = values.offsets();
        for (int i = 0; i < count; i++) {
            lengths[i] = (long) offsets[from + i + 1] - offsets[from + i];
        }
    }

    private static void readIds(int[] ids, int from, int count, long[] widened) {
        for (int i = 0; i < count; i++) {
            widened[i] = ids[from + i];
        }
    }

    private void scatterValues(BytesColumn values, int from, int to, int[] outputs, int[] heap) {
        int length = values.fixedLength();
        if (values.offsets()[from] == values.offsets()[to]) {
            return;
        }
        if (length == BytesColumn.VARIABLE) {
            int count = placeVariable(values.offsets(), from, to, outputs, heap, places, integers);
            prefetched += Words.prefetch(places, 0, count, 0, bytes);
            scatterVariable(values.bytes(), integers, count, places, bytes);
        } else {
            place(outputs, from, to - from, length, heap, places);
            prefetched += Words.prefetch(places, 0, to - from, length, bytes);
            scatterFixed(values.bytes(), values.offsets()[from], length, to - from, places, bytes);
        }
    }

    private static void scatterFixed(byte[] source, int first, int length, int count, int[] places, byte[] target) {
        for (int i = 0, at = first; i < count; i++, at += length) {
            Words.copy(source, at, target, places[i], length);
        }
    }

    /**
     * Reserves room in the heaps, and lists the values that are not empty, without a branch. {@code ends} gets where
     * each will end, and {@code ranges} its start in the high half and its length in the low half.
     */
    private static int placeVariable(
            int[] offsets, int from, int to, int[] outputs, int[] next, int[] ends, long[] ranges) {
        int count = 0;
        for (int row = from; row < to; row++) {
            int length = offsets[row + 1] - offsets[row];
            int end = next[outputs[row]] + length;
            next[outputs[row]] = end;
            ends[count] = end;
            ranges[count] = (long) offsets[row] << Integer.SIZE | length;
            count += -length >>> (Integer.SIZE - 1);
        }
        return count;
    }

    private static void scatterVariable(byte[] source, long[] ranges, int count, int[] ends, byte[] target) {
        for (int i = 0; i < count; i++) {
            int length = (int) ranges[i];
            Words.copy(source, (int) (ranges[i] >>> Integer.SIZE), target, ends[i] - length, length);
        }
    }
}
