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
    /** So many rows are written at a time, a word of each in turn. Their records stay in the nearest cache meanwhile. */
    private static final int STEP_ROWS = 512;

    private final RowFormat format;
    private final int[] rows;

    /** By column and output: the bytes that were counted for a heap, and then where its next value goes. */
    private final int[][] heaps;

    private final int[] nextRecords;
    private final int[] starts;
    private final long[] words = new long[STEP_ROWS];
    private final long[] integers = new long[STEP_ROWS];
    private final int[] places = new int[STEP_ROWS];

    /** By word of a record: the columns that have bits in it. */
    private final List<int[]> columnsByWord = new ArrayList<>();

    private byte[] bytes;

    /** @param format must hold every row that is written */
    public BatchSerializer(RowFormat format, int outputs) {
        this.format = format;
        rows = new int[outputs];
        nextRecords = new int[outputs];
        starts = new int[outputs];
        heaps = new int[format.columns().size()][];
        Arrays.setAll(heaps, column -> format.columns().get(column).hasHeap() ? new int[outputs] : null);
        for (int column = 0; column < heaps.length; column++) {
            Fields fields = format.columns().get(column);
            for (int word = fields.values().firstBit() / Long.SIZE; word * Long.SIZE < fields.endBit(); word++) {
                if (word == columnsByWord.size()) {
                    columnsByWord.add(new int[] {column, column});
                }
                columnsByWord.get(word)[1] = column;
            }
        }
    }

    /** Serialises a whole batch, for {@link BatchBuilder#deserialize}. */
    public static byte[] serialize(Batch batch) {
        BatchSerializer serializer =
                new BatchSerializer(new RowFormat.Builder().add(batch).build(), 1);
        int[] outputs = new int[batch.rows()];
        serializer.count(batch, outputs);
        serializer.allocate(byte[]::new);
        serializer.write(batch, outputs);
        return serializer.output(0).alone().bytes();
    }

    /** Makes room for row {@code i} in output {@code outputs[i]}. It reads no column of numbers. */
    public void count(Batch batch, int[] outputs) {
        countRows(outputs, batch.rows(), rows);
        for (int column = 0; column < heaps.length; column++) {
            if (heaps[column] != null && format.columns().get(column).values().bits() > 0) {
                countLengths(DictionaryColumn.plainPart(batch.column(column)), batch.rows(), outputs, heaps[column]);
            }
        }
    }

    /**
     * Lays the outputs out, and writes their headers.
     *
     * @param arrayOfSize gives an array of at least that size, which need not be zeroed
     */
    public void allocate(IntFunction<byte[]> arrayOfSize) {
        byte[] formatBytes = format.toBytes();
        long size = BytesColumn.SLACK_BYTES;
        for (int output = 0; output < rows.length; output++) {
            // The last word of the last record reaches beyond it.
            size += Integer.BYTES + formatBytes.length + (long) rows[output] * format.recordBytes() + Long.BYTES;
            for (int column = 0; column < heaps.length; column++) {
                size += heaps[column] == null ? 0 : Integer.BYTES + heapBytes(column, output);
            }
        }
        bytes = arrayOfSize.apply(Math.toIntExact(size));
        ByteBuffer headers = ByteBuffer.wrap(bytes);
        for (int output = 0; output < rows.length; output++) {
            starts[output] = headers.position();
            headers.putInt(rows[output]).put(formatBytes);
            placeHeaps(output, headers);
            headers.position(nextRecords[output] + rows[output] * format.recordBytes() + Long.BYTES);
        }
    }

    /** Writes the rows of a batch that was counted, in the same order of batches. */
    public void write(Batch batch, int[] outputs) {
        for (int from = 0; from < batch.rows(); from += STEP_ROWS) {
            int count = Math.min(STEP_ROWS, batch.rows() - from);
            place(outputs, from, count, format.recordBytes(), nextRecords, places);
            // A record's last word spills over into the next record, whose first word is therefore written after it.
            for (int word = columnsByWord.size() - 1; word >= 0; word--) {
                pack(batch, from, count, word);
                scatterWords(words, count, places, word * Long.BYTES, bytes);
            }
            for (int column = 0; column < heaps.length; column++) {
                if (heaps[column] != null) {
                    scatterValues(
                            DictionaryColumn.plainPart(batch.column(column)),
                            from,
                            from + count,
                            outputs,
                            heaps[column]);
                }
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

    private static void countLengths(BytesColumn values, int count, int[] outputs, int[] heap) {
        int[] offsets = values.offsets();
        for (int row = 0; row < count; row++) {
            heap[outputs[row]] += offsets[row + 1] - offsets[row];
        }
    }

    private long heapBytes(int column, int output) {
        BitField lengths = format.columns().get(column).values();
        return lengths.bits() == 0 ? lengths.least() * rows[output] : heaps[column][output];
    }

    private void placeHeaps(int output, ByteBuffer header) {
        int at = header.position();
        for (int[] heap : heaps) {
            at += heap == null ? 0 : Integer.BYTES;
        }
        for (int column = 0; column < heaps.length; column++) {
            if (heaps[column] != null) {
                int length = (int) heapBytes(column, output);
                header.putInt(length);
                heaps[column][output] = at;
                at += length;
            }
        }
        nextRecords[output] = at;
    }

    private static void place(int[] outputs, int first, int count, int length, int[] next, int[] places) {
        for (int i = 0; i < count; i++) {
            int output = outputs[first + i];
            int place = next[output];
            places[i] = place;
            next[output] = place + length;
        }
    }

    private void pack(Batch batch, int from, int count, int word) {
        Arrays.fill(words, 0, count, 0);
        for (int index = columnsByWord.get(word)[0]; index <= columnsByWord.get(word)[1]; index++) {
            Fields fields = format.columns().get(index);
            Column column = batch.column(index);
            if (fields.values().overlaps(word)) {
                if (column instanceof LongColumn numbers) {
                    System.arraycopy(numbers.values(), from, integers, 0, count);
                } else {
                    readLengths(DictionaryColumn.plainPart(column).offsets(), from, count, integers);
                }
                fields.values().pack(integers, count, word, words);
            }
            if (fields.ids() != null && fields.ids().overlaps(word)) {
                readIds(((DictionaryColumn) column).ids(), from, count, integers);
                fields.ids().pack(integers, count, word, words);
            }
            if (column.nulls() != null
                    && fields.nulls() != null
                    && fields.nulls().overlaps(word)) {
                Words.getBits(column.nulls(), from, count, integers);
                fields.nulls().pack(integers, count, word, words);
            }
        }
    }

    private static void readLengths(int[] offsets, int from, int count, long[] lengths) {
        for (int i = 0; i < count; i++) {
            lengths[i] = (long) offsets[from + i + 1] - offsets[from + i];
        }
    }

    private static void readIds(int[] ids, int from, int count, long[] widened) {
        for (int i = 0; i < count; i++) {
            widened[i] = ids[from + i];
        }
    }

    private static void scatterWords(long[] words, int count, int[] places, int offset, byte[] target) {
        for (int i = 0; i < count; i++) {
            Words.put(target, places[i] + offset, words[i]);
        }
    }

    private void scatterValues(BytesColumn values, int from, int to, int[] outputs, int[] heap) {
        int length = values.fixedLength();
        if (length == BytesColumn.VARIABLE) {
            scatterVariable(values, from, to, outputs, heap, bytes);
        } else if (length > 0) {
            place(outputs, from, to - from, length, heap, places);
            scatterFixed(values.bytes(), values.offsets()[from], length, to - from, places, bytes);
        }
    }

    private static void scatterFixed(byte[] source, int first, int length, int count, int[] places, byte[] target) {
        for (int i = 0, at = first; i < count; i++, at += length) {
            Words.copy(source, at, target, places[i], length);
        }
    }

    private static void scatterVariable(
            BytesColumn values, int from, int to, int[] outputs, int[] heap, byte[] target) {
        int[] offsets = values.offsets();
        byte[] source = values.bytes();
        for (int row = from; row < to; row++) {
            int length = offsets[row + 1] - offsets[row];
            if (length > 0) {
                int output = outputs[row];
                int place = heap[output];
                heap[output] = place + length;
                Words.copy(source, offsets[row], target, place, length);
            }
        }
    }
}
