package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.scan.Decoder.ByteRange;
import org.apache.parquet.format.RowGroup;

/**
 * Reads one column, a window of rows at a time. A window lies within one page and takes a long for each row, however
 * wide its values are. Bytes are copied only when part of the window is {@linkplain #take taken}.
 */
final class ColumnReader {
    private final boolean holdsBytes;
    private final PageReader pages;
    private final long[] window;
    private final Presence presence;
    private final boolean[] nulls;
    private final int[] offsets;
    private final Dictionary dictionary;
    private final int[] ids;
    private byte[] bytes = new byte[SLACK_BYTES];
    private boolean windowHasNulls;
    private boolean windowHasIds;
    private int windowRows;
    private long windowBytes;

    /** The open chunk. It reads through {@link #pages}, and gives them the form of a flat column's. */
    private Pages chunk;

    private Conversion conversion;
    private RleBitPackingDecoder levels;
    private Decoder values;
    private int leftInPage;
    private long rowsToSkip;

    /** @param columns how many are read side by side */
    ColumnReader(ScanColumn column, int windowRows, int columns, Decompressor decompressor, Presence presence) {
        // A list's dictionary is of whole rows, and not of the values in its pages.
        this(
                column,
                windowRows,
                new PageReader(decompressor, column.isRepeated() ? null : column.dictionary(), columns),
                presence);
    }

    ColumnReader(ScanColumn column, int windowRows, PageReader pages, Presence presence) {
        holdsBytes = column.holdsBytes();
        this.pages = pages;
        chunk = pages;
        dictionary = column.dictionary();
        ids = new int[dictionary == null ? 0 : windowRows];
        window = new long[windowRows];
        this.presence = presence;
        nulls = new boolean[windowRows];
        offsets = new int[holdsBytes ? windowRows + 1 : 0];
    }

    /** Prepares to read a row group. Nothing is fetched until {@link #nextWindowRows} is called. */
    void open(InputParquetFile file, Footer.Source source, RowGroup group) {
        conversion = source.conversion();
        chunk = source.open(pages, file, group);
        levels = null;
        values = null;
        leftInPage = 0;
        rowsToSkip = 0;
    }

    /** Leaves out the next rows. A page that has no others is neither fetched nor decompressed. */
    void skip(long rows) {
        rowsToSkip += rows;
    }

    /** See {@link Pages#wantOnly}. The positions count from the next window's first row. */
    void wantOnly(int[] positions, int kept) {
        chunk.wantOnly(rowsToSkip, positions, kept);
    }

    /** The most rows that the next window can span, when that many are still wanted from the row group. */
    int nextWindowRows(long rowsWanted) {
        if (rowsToSkip >= leftInPage) {
            nextPage(rowsWanted);
        } else {
            skipInPage();
        }
        return values.limit(Math.min(leftInPage, window.length));
    }

    /**
     * Moves past the next rows, and makes a window of those at the first {@code kept} positions, which ascend. The
     * positions are not used if all rows are kept, or none.
     */
    void decode(int rows, int[] positions, int kept) {
        int present = levels == null || levels.skipIfAll(1, rows) ? rows : presence.read(levels, rows);
        windowHasNulls = false;
        if (present == rows) {
            readValues(window, rows, positions, kept);
        } else {
            int keptValues = kept == rows ? present : presence.retain(positions, kept);
            windowHasNulls = keptValues < kept;
            readValues(presence.values(), present, presence.valuePositions(), keptValues);
            presence.spread(window, nulls, kept);
        }
        leftInPage -= rows;
        MalformedFileException.check(
                leftInPage > 0 || levels == null || !levels.isInsideRepeatedRun(), "a page has more levels than rows");
        windowHasIds = values.hasIds();
        windowRows = kept;
        windowBytes = holdsBytes ? totalLength(window, 0, kept) : 0;
    }

    /** The bytes of the values in the window's rows {@code [from, to)}. Zero for numbers. */
    long valueBytes(int from, int to) {
        return !holdsBytes || to - from == windowRows ? windowBytes : totalLength(window, from, to);
    }

    /** Returns the window's rows {@code [from, to)} as a column. This overwrites the rows before them. */
    Column take(int from, int to) {
        int rows = to - from;
        if (from > 0) {
            System.arraycopy(window, from, window, 0, rows);
            System.arraycopy(nulls, from, nulls, 0, rows);
        }
        if (!holdsBytes) {
            return new LongColumn(window, windowHasNulls ? nulls : null);
        }
        if (!windowHasIds) {
            return copy(rows, valueBytes(0, rows));
        }
        long otherBytes = takeIds(window, rows, ids) ? totalLength(window, 0, rows) : 0;
        return new DictionaryColumn(dictionary, ids, copy(rows, otherBytes));
    }

    private BytesColumn copy(int rows, long valueBytes) {
        int needed = Math.toIntExact(valueBytes + SLACK_BYTES);
        if (needed > bytes.length) {
            bytes = new byte[PageReader.capacityFor(needed)];
        }
        int fixedLength = 0;
        if (valueBytes == 0) {
            BytesColumn.countUp(offsets, 0, rows, 0);
        } else {
            fixedLength = copyValues(values.bytes(), window, rows, bytes, offsets);
        }
        return new BytesColumn(offsets, bytes, windowHasNulls ? nulls : null, fixedLength);
    }

    /**
     * Moves the ids out of the window, and leaves empty ranges in their place. Returns whether any other range remains.
     */
    private static boolean takeIds(long[] window, int rows, int[] ids) {
        long others = 0;
        for (int row = 0; row < rows; row++) {
            long range = window[row];
            long other = range & ~(range >> (Long.SIZE - 1));
            ids[row] = ByteRange.id(range);
            window[row] = other;
            others |= other;
        }
        return others != 0;
    }

    static long totalLength(long[] ranges, int from, int to) {
        long total = 0;
        for (int i = from; i < to; i++) {
            total += ByteRange.length(ranges[i]);
        }
        return total;
    }

    long heldBytes() {
        long arrayBytes = (Long.BYTES + 1L) * window.length + (long) Integer.BYTES * (offsets.length + ids.length);
        return chunk.heldBytes() + arrayBytes + bytes.length;
    }

    /** See {@link PageReader#checkCounts}. No more of the row group can then be read. */
    void checkCounts() {
        pages.checkCounts();
    }

    void close() {
        pages.close();
    }

    private void readValues(long[] target, int count, int[] positions, int kept) {
        if (kept == count) {
            values.read(target, count);
        } else {
            values.readAt(target, count, positions, kept);
        }
        conversion.apply(target, kept, values);
    }

    private void nextPage(long rowsWanted) {
        rowsToSkip -= leftInPage;
        PageReader.Page page = chunk.next(rowsToSkip);
        rowsToSkip -= page.rowsSkipped();
        levels = page.levels();
        values = conversion.decoder(page.values());
        leftInPage = page.rows();
        skipInPage();
        int rowsKept = (int) Math.min(rowsWanted, leftInPage);
        if ((long) page.valueBytes() * (page.rows() - rowsKept) / page.rows() > PageReader.OVERSIZED_BYTES) {
            Decoder fewer = values.keepOnly(rowsKept);
            if (!fewer.equals(values)) {
                values = fewer;
                pages.releaseValues();
            }
        }
    }

    private void skipInPage() {
        while (rowsToSkip > 0) {
            int rows = values.limit((int) Math.min(rowsToSkip, window.length));
            decode(rows, null, 0);
            rowsToSkip -= rows;
        }
    }

    /** Returns the values' {@link BytesColumn#fixedLength}. */
    static int copyValues(byte[] source, long[] ranges, int rows, byte[] target, int[] offsets) {
        int first = rows == 0 ? 0 : ByteRange.length(ranges[0]);
        int differences = 0;
        int end = 0;
        for (int row = 0; row < rows; row++) {
            int length = ByteRange.length(ranges[row]);
            Words.copyWithSlack(source, ByteRange.start(ranges[row]), target, end, length);
            end += length;
            offsets[row + 1] = end;
            differences |= length ^ first;
        }
        return differences == 0 ? first : BytesColumn.VARIABLE;
    }
}
