package io.evenjoin.core.batch;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of some stretches of files, numbered from zero. Any of their columns and rows can be read, as often as is
 * needed, and a writer may take a column from the files without looking its values up.
 *
 * @param places for each column, its index among those of the files, or {@link #NOT_STORED} if it is computed
 * @param reader numbers the rows as the files do
 * @param passing the files' rows that a filter has left, or null for all. Only these have a number here.
 */
public record StoredRows(Files files, List<Integer> places, Reader reader, BitSet passing) {
    public static final int NOT_STORED = -1;

    /** Where the rows are, in a form that only the reader and the writer of that format know. */
    public interface Files {
        long rows();

        /** Says whether what is read from now on will be read again. It affects only speed, and is true at first. */
        default void expectAnotherRead(boolean expected) {}
    }

    /** Each batch is valid until the next is asked for, and may have no rows. The caller must read to the end. */
    @FunctionalInterface
    public interface Reader {
        /** @param rows the numbers of the wanted rows, or null for all. They must not change meanwhile. */
        Iterator<Batch> read(List<Integer> columns, BitSet rows);
    }

    public StoredRows(Files files, List<Integer> places, Reader reader) {
        this(files, places, reader, null);
    }

    public long rows() {
        return passing == null ? files.rows() : passing.cardinality();
    }

    /** See {@link Reader#read}. */
    public Iterator<Batch> read(List<Integer> columns, BitSet rows) {
        return reader.read(columns, inFiles(rows));
    }

    /** Reads all the columns of these rows. */
    public Iterator<Batch> read(BitSet rows) {
        return read(IntStream.range(0, places.size()).boxed().toList(), rows);
    }

    /** Shows a selector every row, and returns those that it keeps. */
    public BitSet select(RowSelector selector) {
        long[] words = new long[Math.toIntExact(rows() / Long.SIZE + 1)];
        int[] kept = {};
        int first = 0;
        for (Iterator<Batch> batches = read(selector.leadColumns(), null); batches.hasNext(); ) {
            Batch batch = batches.next();
            kept = kept.length < batch.rows() ? new int[batch.rows()] : kept;
            for (int i = 0, count = selector.select(batch, kept); i < count; i++) {
                words[(first + kept[i]) >>> 6] |= 1L << (first + kept[i]);
            }
            first += batch.rows();
        }
        return BitSet.valueOf(words);
    }

    /** Returns only these rows, numbered anew. */
    public StoredRows where(BitSet rows) {
        return rows.cardinality() == rows() ? this : new StoredRows(files, places, reader, inFiles(rows));
    }

    /** Returns the same rows with other columns. */
    public StoredRows with(List<Integer> otherPlaces, Reader otherReader) {
        return new StoredRows(files, otherPlaces, otherReader, passing);
    }

    /** Returns the same rows with these of their columns, which may repeat. */
    public StoredRows withColumns(List<Integer> chosen) {
        return with(
                chosen.stream().map(places::get).toList(),
                (columns, rows) -> reader.read(columns.stream().map(chosen::get).toList(), rows));
    }

    /** Returns the numbers that some rows have in the files. Null stands for all. */
    public BitSet inFiles(BitSet rows) {
        if (passing == null || rows == null) {
            return rows == null ? passing : rows;
        }
        long[] words = passing.toLongArray();
        for (int word = 0, row = 0; word < words.length; word++) {
            for (long left = words[word]; left != 0; left &= left - 1) {
                words[word] ^= rows.get(row++) ? 0 : Long.lowestOneBit(left);
            }
        }
        return BitSet.valueOf(words);
    }
}
