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
    private final long[] levelWindow;
    private final boolean[] nulls;
    private final int[] offsets;
    private final Dictionary dictionary;
    private final int[] ids;
    private byte[] bytes = new byte[SLACK_BYTES];
    private boolean windowHasNulls;
    private int windowRows;
    private long windowBytes;

    /** The open chunk. It reads through {@link #pages}, and gives them the form of a flat column's. */
    private Pages chunk;

    private Conversion conversion;
    private RleBitPackingDecoder levels;
    private Decoder values;
    private int leftInPage;
    private boolean pageHasIds;

    /** @param columns how many are read side by side */
    ColumnReader(ScanColumn column, int windowRows, int columns, Decompressor decompressor) {
        holdsBytes = column.holdsBytes();
        pages = new PageReader(decompressor, column.dictionary(), columns);
        chunk = pages;
        dictionary = column.dictionary();
        ids = new int[dictionary == null ? 0 : windowRows];
        window = new long[windowRows];
        levelWindow = new long[windowRows];
        nulls = new boolean[windowRows];
        offsets = new int[holdsBytes ? windowRows + 1 : 0];
    }

    /** Prepares to read some of a row group's rows. */
    void open(InputParquetFile file, Footer.Source source, RowGroup group, long firstRow, long rows) {
        conversion = source.conversion();
        chunk = source.open(pages, file, group);
        nextPage(firstRow, rows);
    }

    /** The most rows that the next window can have, when that many are still wanted from the row group. */
    int nextWindowRows(long rowsWanted) {
        if (leftInPage == 0) {
            nextPage(0, rowsWanted);
        }
        return values.limit(Math.min(leftInPage, window.length));
    }

    void decode(int rows) {
        int present = levels == null || levels.skipIfAll(1, rows) ? rows : decodeNulls(rows);
        values.read(window, present);
        conversion.apply(window, present, values);
        windowHasNulls = present < rows;
        if (windowHasNulls) {
            spread(window, present, levelWindow, rows);
        }
        leftInPage -= rows;
        MalformedFileException.check(
                leftInPage > 0 || levels == null || !levels.isInsideRepeatedRun(), "a page has more levels than rows");
        windowRows = rows;
        windowBytes = holdsBytes ? totalLength(window, 0, rows) : 0;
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
        if (!pageHasIds) {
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
        for (int row = 0; row < rows; row++) {
            ids[row] = ByteRange.id(window[row]);
        }
        for (int row = 0; row < rows; row++) {
            window[row] &= (window[row] >>> (Long.SIZE - 1)) - 1;
        }
        return Words.any(window, rows);
    }

    private static long totalLength(long[] ranges, int from, int to) {
        long total = 0;
        for (int i = from; i < to; i++) {
            total += ByteRange.length(ranges[i]);
        }
        return total;
    }

    long heldBytes() {
        long arrayBytes = (2L * Long.BYTES + 1) * window.length + (long) Integer.BYTES * (offsets.length + ids.length);
        return chunk.heldBytes() + arrayBytes + bytes.length;
    }

    void close() {
        pages.close();
    }

    private void nextPage(long rowsAhead, long rowsWanted) {
        PageReader.Page page = chunk.next(rowsAhead);
        levels = page.levels();
        values = conversion.decoder(page.values());
        leftInPage = page.rows();
        pageHasIds = page.hasIds();
        int rowsAfterSkip = (int) (page.rowsSkipped() + page.rows() - rowsAhead);
        while (leftInPage > rowsAfterSkip) {
            decode(values.limit(Math.min(leftInPage - rowsAfterSkip, window.length)));
        }
        int rowsKept = (int) Math.min(rowsWanted, leftInPage);
        if (page.oversized() && rowsKept < page.rows()) {
            values = values.keepOnly(rowsKept);
        }
    }

    private int decodeNulls(int rows) {
        levels.read(levelWindow, rows);
        int present = 0;
        long levelBits = 0;
        for (int row = 0; row < rows; row++) {
            nulls[row] = levelWindow[row] == 0;
            present += (int) levelWindow[row];
            levelBits |= levelWindow[row];
        }
        MalformedFileException.check(levelBits <= 1, "a flat column has a nested level");
        return present;
    }

    /** Moves the values to their rows, last first, and zeroes the nulls. The loop has no branch to mispredict. */
    private static void spread(long[] window, int present, long[] levels, int rows) {
        int source = present;
        for (int row = rows - 1; row >= 0; row--) {
            source -= (int) levels[row];
            window[row] = window[source] & -levels[row];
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
