package io.evenjoin.storage.scan;

import static io.evenjoin.storage.scan.ChunkValues.MAX_BLOCK;

import io.evenjoin.core.batch.Column;
import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.parquet.BitList;
import io.evenjoin.storage.parquet.InputChunks;
import io.evenjoin.storage.parquet.InputChunks.Entries;
import io.evenjoin.storage.parquet.InputChunks.Levels;
import io.evenjoin.storage.parquet.PickedRows;
import io.evenjoin.storage.scan.StoredRanges.StoredChunk;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Goes through the levels of one column chunk after another, and tells {@link ChunkValues} which values they stand for.
 *
 * <pre>
 *   rows          0  1  2  3  4  5        wanted: 1, 2, 5
 *   levels        1  0  1  1  0  1   -->  0  1  1
 *   ids           7     3  9     3   -->     0  0        and a dictionary of the one entry 3
 * </pre>
 */
final class ChunkWalker {

    private final InputParquetFile file;
    private final PageReader pages;
    private final ChunkValues values;
    private final long[] stored = new long[MAX_BLOCK + 1];
    private final int[] valuesBefore = new int[MAX_BLOCK + 1];
    private final int[] isWanted = new int[EntryBlock.MAX_ENTRIES + 1];
    private final int[] repetitions = new int[MAX_BLOCK];
    private final int[] definitions = new int[MAX_BLOCK];
    private final int[] positions = new int[MAX_BLOCK + PickedRows.SENTINELS];
    private final BitList present = new BitList();

    // Outside a list, the page that is being read.
    private PageReader.Page page;
    private int leftInPage;

    ChunkWalker(InputParquetFile file, PageReader pages) {
        this.file = file;
        this.pages = pages;
        values = new ChunkValues(pages);
    }

    /** Checks all that decoding would. See {@link InputChunks.Chunk#forEachPage}. */
    long check(StoredChunk chunk, ObjIntConsumer<Column> target) {
        int defined = open(chunk, true);
        long nulls = 0;
        if (chunk.column().isRepeated()) {
            for (EntryBlock block = blocksOf(chunk); block.advanceLevels(); ) {
                values.enter(block.storedValues());
                values.check(block.valueCount(), target);
                nulls += block.entries() - block.valueCount();
            }
        } else {
            for (long left = chunk.group().getNum_rows(), rows; left > 0; left -= rows) {
                if (leftInPage == 0) {
                    nextPage(0);
                }
                int entries = nextBlock(left);
                int count = areAllDefined(defined, entries) ? entries : countValues(defined, entries);
                values.check(count, target);
                passed(entries);
                nulls += entries - count;
                rows = entries;
            }
        }
        values.finish(target);
        return nulls;
    }

    /** See {@link InputChunks.Chunk#pick}. */
    void pick(StoredChunk chunk, PickedRows rows, Entries target) {
        // A dictionary that has overflowed is left for the writer's, which may be larger. Nor must ids give way to
        // values
        // in the middle of a list.
        boolean mayHaveOnlyIds =
                !chunk.column().isRepeated() && !chunk.metadata().isSetEncoding_stats();
        int defined = open(chunk, mayHaveOnlyIds || chunk.promisesOnlyIds());
        if (chunk.column().isRepeated()) {
            pickInLists(chunk, rows.list(), target);
        } else {
            pickRows(chunk, defined, rows, target);
        }
        values.finish(target::addToDictionary);
        pages.checkCounts();
    }

    /** Returns the file's level of a value. */
    private int open(StoredChunk chunk, boolean withIds) {
        StoredLeaf leaf = chunk.source().leaf();
        int defined = leaf != null ? leaf.maxDefinition() : chunk.hasLevels() ? 1 : 0;
        pages.open(
                file,
                chunk.source().element(),
                chunk.metadata(),
                leaf == null ? 0 : leaf.path().maxRepetition(),
                defined);
        if (chunk.rows() < chunk.group().getNum_rows()) {
            pages.expectOnlyPart();
        }
        values.open(chunk, withIds);
        leftInPage = 0;
        return defined;
    }

    private void pickRows(StoredChunk chunk, int defined, PickedRows picked, Entries target) {
        StoredLeaf leaf = chunk.source().leaf();
        int[] rows = picked.list();
        int next = 0;
        // A page is read to its end, where some damage first shows.
        for (long row = -chunk.rowsBefore(); next < picked.count() || (leftInPage > 0 && row < chunk.rows()); ) {
            if (leftInPage == 0) {
                row += nextPage(rows[next] - row);
            }
            int entries = nextBlock(chunk.rows() - row);
            int shift = Math.toIntExact(row);
            int end = PickedRows.endOf(rows, next, shift + entries);
            if (areAllDefined(defined, entries)) {
                values.pick(entries, rows, next, end, shift, new Levels(end - next, null, null, null), target);
            } else if (leaf == null) {
                pickFlat(picked, shift, entries, target);
            } else {
                readLevels(defined, entries);
                int count = pickLevels(leaf.definitions(), rows, next, end, shift);
                pickValues(valuesBefore[entries], count, new Levels(end - next, null, definitions, null), target);
            }
            passed(entries);
            row += entries;
            next = end;
        }
    }

    /** Takes 64 levels at a time, and spends nothing on a null. */
    private void pickFlat(PickedRows rows, int firstRow, int entries, Entries target) {
        page.levels().readBits(stored, entries);
        present.clear();
        int valueCount = 0;
        int count = 0;
        for (int first = 0; first < entries; first += Long.SIZE) {
            long wanted = rows.bitsFrom(firstRow + first) & -1L >>> -Math.min(Long.SIZE, entries - first);
            long levels = stored[first / Long.SIZE];
            long picked = 0;
            for (long left = wanted & levels; left != 0; left &= left - 1) {
                long before = ~left & (left - 1);
                positions[count++] = valueCount + Long.bitCount(levels & before);
                picked |= 1L << Long.bitCount(wanted & before);
            }
            present.add(picked, Long.bitCount(wanted));
            valueCount += Long.bitCount(levels);
        }
        pickValues(valueCount, count, new Levels(present.size(), null, null, present), target);
    }

    /** Picks the values at the first {@code count} {@link #positions}. */
    private void pickValues(int valueCount, int count, Levels levels, Entries target) {
        PickedRows.end(positions, count);
        values.pick(valueCount, positions, 0, count, 0, levels, target);
    }

    private void pickInLists(StoredChunk chunk, int[] rows, Entries target) {
        EntryBlock block = blocksOf(chunk);
        isWanted[0] = 0;
        int next = 0;
        // The last row has ended only once another has begun.
        for (long row = -chunk.rowsBefore(); row <= chunk.rows() && block.advanceLevels(); row += block.rows()) {
            Arrays.fill(isWanted, 1, block.rows() + 1, 0);
            for (; rows[next] < row + block.rows(); next++) {
                isWanted[(int) (rows[next] - row) + 1] = 1;
            }
            values.enter(block.storedValues());
            pickEntries(block, target);
            isWanted[0] = isWanted[block.rows()];
        }
    }

    /** The first of {@link #isWanted} is for the row that the block continues. */
    private void pickEntries(EntryBlock block, Entries target) {
        EntryFormat format = block.format();
        int[] headers = block.headers();
        int entries = 0;
        int picked = 0;
        for (int i = 0, row = 0, value = 0; i < block.entries(); i++) {
            int repetition = format.repetition(headers[i]);
            int isValue = format.values(headers[i]);
            row += (repetition - 1) >>> (Integer.SIZE - 1);
            repetitions[entries] = repetition;
            definitions[entries] = format.definition(headers[i]);
            positions[picked] = value;
            entries += isWanted[row];
            picked += isWanted[row] & isValue;
            value += isValue;
        }
        pickValues(block.valueCount(), picked, new Levels(entries, repetitions, definitions, null), target);
    }

    private EntryBlock blocksOf(StoredChunk chunk) {
        StoredLeaf leaf = chunk.source().leaf();
        return new EntryBlock(
                pages,
                leaf,
                new EntryFormat(leaf.path().maxRepetition(), leaf.path().maxDefinition()),
                chunk.metadata().getNum_values(),
                chunk.group().getNum_rows());
    }

    /** Returns the rows of the pages that it has skipped. */
    private long nextPage(long rowsAhead) {
        page = pages.next(rowsAhead);
        leftInPage = page.rows();
        values.enter(page.values());
        return page.rowsSkipped();
    }

    private int nextBlock(long rowsLeft) {
        return page.values().limit((int) Math.min(rowsLeft, Math.min(leftInPage, MAX_BLOCK)));
    }

    private void passed(int entries) {
        leftInPage -= entries;
        MalformedFileException.check(
                leftInPage > 0 || page.levels() == null || !page.levels().isInsideRepeatedRun(),
                "a page has more levels than rows");
    }

    /** If so, it moves past their levels. */
    private boolean areAllDefined(int defined, int entries) {
        return page.levels() == null || page.levels().skipIfAll(defined, entries);
    }

    private int countValues(int defined, int entries) {
        if (defined > 1) {
            readLevels(defined, entries);
            return valuesBefore[entries];
        }
        page.levels().readBits(stored, entries);
        int count = 0;
        for (int word = 0; word * Long.SIZE < entries; word++) {
            count += Long.bitCount(stored[word]);
        }
        return count;
    }

    private void readLevels(int defined, int entries) {
        page.levels().read(stored, entries);
        long excess = 0;
        for (int i = 0, count = 0; i < entries; i++) {
            long missing = defined - stored[i];
            count += (int) ((missing - 1) >>> (Long.SIZE - 1));
            valuesBefore[i + 1] = count;
            excess |= missing;
        }
        MalformedFileException.check(excess >= 0, "a definition level is greater than its column allows");
    }

    /** Lists the rows' levels and the positions of their values, and returns how many have one. */
    private int pickLevels(int[] ofResult, int[] rows, int from, int to, int shift) {
        int picked = 0;
        for (int i = from; i < to; i++) {
            int entry = rows[i] - shift;
            definitions[i - from] = ofResult[(int) stored[entry]];
            positions[picked] = valuesBefore[entry];
            picked += valuesBefore[entry + 1] - valuesBefore[entry];
        }
        return picked;
    }
}
