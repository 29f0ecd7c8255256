package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.scan.Decoder.ByteRange;

/**
 * Decodes the column chunk of a leaf within a list, a few hundred entries at a time, and checks their levels. A block
 * lies within one page, and may begin and end anywhere in a row.
 */
final class EntryBlock {
    static final int MAX_ENTRIES = 512;

    private static final byte[] NO_BYTES = new byte[BytesColumn.SLACK_BYTES];

    private final PageReader pages;
    private final StoredLeaf leaf;
    private final Conversion conversion;
    private final boolean holdsBytes;
    private final EntryFormat format;
    private final int[] headers;

    /** The values of the entries that have one. The levels pass through it first. */
    private final long[] values;

    private PageReader.Page page;
    private Decoder decoder;
    private int leftInPage;
    private long entriesLeft;
    private long rowsLeft;

    /** How many lists the latest entry is within. The next one can continue no other. */
    private int depth;

    private int entries;
    private int rows;
    private int valueCount;

    EntryBlock(PageReader pages, StoredLeaf leaf, EntryFormat format, long chunkEntries, long chunkRows) {
        this.pages = pages;
        this.format = format;
        this.leaf = leaf;
        conversion = leaf.conversion();
        holdsBytes = leaf.column().valuesAreBytes();
        entriesLeft = chunkEntries;
        rowsLeft = chunkRows;
        headers = new int[(int) Math.min(MAX_ENTRIES, chunkEntries)];
        values = new long[headers.length + 1];
    }

    /** Decodes the next block, unless the chunk has ended. */
    boolean advance() {
        if (!advanceLevels()) {
            return false;
        }
        decoder.read(values, valueCount);
        conversion.apply(values, valueCount, decoder);
        return true;
    }

    /** The same, but the caller must read the block's {@link #valueCount} {@link #storedValues} itself. */
    boolean advanceLevels() {
        if (entriesLeft == 0) {
            MalformedFileException.check(rowsLeft == 0, "a list has fewer rows than its row group");
            return false;
        }
        if (leftInPage == 0) {
            page = pages.next(0);
            decoder = conversion.decoder(page.values());
            leftInPage = page.rows();
        }
        entries = decoder.limit(Math.min(leftInPage, headers.length));
        readRepetitions();
        readDefinitions();
        leftInPage -= entries;
        entriesLeft -= entries;
        rowsLeft -= rows;
        MalformedFileException.check(rowsLeft >= 0, "a list has more rows than its row group");
        MalformedFileException.check(
                leftInPage > 0
                        || !(page.levels().isInsideRepeatedRun()
                                || page.repetitions().isInsideRepeatedRun()),
                "a page has more levels than rows");
        return true;
    }

    Decoder storedValues() {
        return page.values();
    }

    int valueCount() {
        return valueCount;
    }

    EntryFormat format() {
        return format;
    }

    int entries() {
        return entries;
    }

    /** How many of its entries begin a row. */
    int rows() {
        return rows;
    }

    /** For each entry, its {@link EntryFormat#header}. */
    int[] headers() {
        return headers;
    }

    /** For each entry that is not null, a number or a {@link ByteRange}. The array has one more place. */
    long[] values() {
        return values;
    }

    boolean holdsBytes() {
        return holdsBytes;
    }

    /** What the byte ranges refer to. */
    byte[] bytes() {
        return valueCount == 0 ? NO_BYTES : decoder.bytes();
    }

    /** The length of all its byte ranges. */
    long valueBytes() {
        return holdsBytes ? ColumnReader.totalLength(values, 0, valueCount) : 0;
    }

    long heldBytes() {
        return pages.heldBytes() + (long) (Integer.BYTES + Long.BYTES) * values.length;
    }

    private void readRepetitions() {
        page.repetitions().read(values, entries);
        int begun = 0;
        for (int i = 0; i < entries; i++) {
            headers[i] = (int) values[i];
            begun += (headers[i] - 1) >>> (Integer.SIZE - 1);
        }
        rows = begun;
    }

    private void readDefinitions() {
        page.levels().read(values, entries);
        int[] definitions = leaf.definitions();
        int[] depths = leaf.depths();
        int before = depth;
        int present = 0;
        int excess = 0;
        for (int i = 0; i < entries; i++) {
            int repetition = headers[i];
            int stored = (int) values[i];
            excess |= (before - repetition) | (depths[stored] - repetition);
            before = depths[stored];
            headers[i] = format.header(repetition, definitions[stored]);
            present += format.values(headers[i]);
        }
        MalformedFileException.check(excess >= 0, "a repetition level continues a list that has no element");
        depth = before;
        valueCount = present;
    }
}
