package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.RowGroup;

/**
 * One task's rows, in order. Each batch is valid until the next is asked for. Where batches end depends on the files and
 * the limits alone, so a rerun gets the same ones.
 */
public final class SplitReader implements Iterator<Batch>, AutoCloseable {
    private final Iterator<RowRange> slices;
    private final List<ScanColumn> columns;
    private final Limits limits;
    private final Configuration hadoop;
    private final Decompressor decompressor;
    private final List<ColumnReader> readers;
    private long leftInSplit;

    private InputParquetFile file;
    private List<Footer.Source> sources;
    private Iterator<RowGroup> groups;
    private long rowsToSkip;
    private long leftInSlice;
    private long leftInGroup;
    private int windowRows;
    private int takenRows;

    /** A batch has at most so many rows and, unless it has only one, at most so many bytes of strings and binaries. */
    public record Limits(int rows, long bytes) implements Serializable {}

    public SplitReader(List<RowRange> slices, List<ScanColumn> columns, Limits limits, Configuration hadoop) {
        this.slices = slices.iterator();
        this.columns = columns;
        this.limits = limits;
        this.hadoop = hadoop;
        decompressor = new Decompressor(hadoop);
        readers = columns.stream()
                .map(column -> new ColumnReader(column, limits.rows(), decompressor))
                .toList();
        leftInSplit = slices.stream().mapToLong(RowRange::rows).sum();
    }

    @Override
    public boolean hasNext() {
        return leftInSplit > 0;
    }

    @Override
    public Batch next() {
        return next(nextRows());
    }

    /** The most rows that the next batch can have. */
    public int nextRows() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (takenRows == windowRows) {
            explaining(this::decodeWindow);
        }
        int rows = windowRows - takenRows;
        while (rows > 1 && valueBytes(takenRows, takenRows + rows) > limits.bytes()) {
            rows /= 2;
        }
        return rows;
    }

    /** @param rows at most what {@link #nextRows} has just said */
    public Batch next(int rows) {
        Column[] taken = new Column[readers.size()];
        explaining(() -> Arrays.setAll(taken, i -> readers.get(i).take(takenRows, takenRows + rows)));
        takenRows += rows;
        leftInSplit -= rows;
        return new Batch(rows, List.of(taken));
    }

    /** The memory that it holds, which follows the sizes of the file's pages and dictionaries. */
    public long heldBytes() {
        return readers.stream().mapToLong(ColumnReader::heldBytes).sum();
    }

    private void explaining(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException failure) {
            throw file == null ? failure : file.explain(failure);
        }
    }

    private long valueBytes(int from, int to) {
        long bytes = 0;
        for (ColumnReader reader : readers) {
            bytes += reader.valueBytes(from, to);
        }
        return bytes;
    }

    private void decodeWindow() {
        if (leftInGroup == 0) {
            openGroup();
        }
        windowRows = (int) Math.min(leftInGroup, limits.rows());
        for (ColumnReader reader : readers) {
            windowRows = Math.min(windowRows, reader.nextWindowRows(leftInGroup));
        }
        for (ColumnReader reader : readers) {
            reader.decode(windowRows);
        }
        takenRows = 0;
        leftInGroup -= windowRows;
    }

    private void openGroup() {
        while (leftInSlice == 0) {
            openSlice(slices.next());
        }
        RowGroup group = groups.next();
        while (group.getNum_rows() <= rowsToSkip) {
            rowsToSkip -= group.getNum_rows();
            group = groups.next();
        }
        leftInGroup = Math.min(leftInSlice, group.getNum_rows() - rowsToSkip);
        for (int i = 0; i < readers.size(); i++) {
            readers.get(i).open(file, sources.get(i), group, rowsToSkip, leftInGroup);
        }
        leftInSlice -= leftInGroup;
        rowsToSkip = 0;
    }

    private void openSlice(RowRange slice) {
        closeFile();
        file = new InputParquetFile(slice.file(), hadoop);
        Footer footer = file.footer()
                .filter(found -> Arrays.stream(found.rowGroupRows()).sum() == slice.fileRows())
                .orElseThrow(() -> file.changed(null));
        sources = columns.stream()
                .map(column -> footer.source(column).orElseThrow(() -> file.changed(null)))
                .toList();
        groups = footer.rowGroups().iterator();
        rowsToSkip = slice.fromRow();
        leftInSlice = slice.rows();
    }

    private void closeFile() {
        InputParquetFile open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public void close() {
        decompressor.close();
        closeFile();
    }
}
