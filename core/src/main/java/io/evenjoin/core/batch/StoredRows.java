package io.evenjoin.core.batch;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All the rows of some stretches of files, numbered from zero. Any of their columns and rows can be read, as often as is
 * needed, and a writer may copy a column from the files without reading its values.
 *
 * @param places for each column, its index among those of the files, or {@link #NOT_STORED} if it is computed
 */
public record StoredRows(Files files, List<Integer> places, Reader reader) {
    public static final int NOT_STORED = -1;

    /** Where the rows are, in a form that only the reader and the writer of that format know. */
    public interface Files {
        long rows();
    }

    /** Each batch is valid until the next is asked for, and may have no rows. The caller must read to the end. */
    @FunctionalInterface
    public interface Reader {
        /** @param rows the numbers of the wanted rows, or null for all. They must not change meanwhile. */
        Iterator<Batch> read(List<Integer> columns, BitSet rows);
    }

    /** Reads all the columns of these rows. */
    public Iterator<Batch> read(BitSet rows) {
        return reader.read(IntStream.range(0, places.size()).boxed().toList(), rows);
    }

    /** Returns the same rows with these of their columns, which may repeat. */
    public StoredRows withColumns(List<Integer> chosen) {
        return new StoredRows(
                files,
                chosen.stream().map(places::get).toList(),
                (columns, rows) -> reader.read(columns.stream().map(chosen::get).toList(), rows));
    }
}
