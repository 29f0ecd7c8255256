package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Copies rows of a table into a batch, in arrays that it reuses. It belongs to one task. Each loop reads one
 * column and hardly branches, so that its cache misses overlap.
 */
public final class TableGatherer implements PartnerRows.Source {
    private static final int CACHES_PER_BATCH = 8;

    private final TableRows table;
    private final List<Integer> wanted;

    /** Those of the wanted columns that have a field in the records. */
    private final int[] inRecords;

    private final Target[] targets;
    private final int[] positions = new int[StoredColumn.STEP_ROWS];
    private int[] starts = {};
    private long[] rowSizes = {};

    /** What was read only to fetch it into the cache. Unless it is stored, the compiler leaves those reads out. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /** The arrays of one column. One that it does not need is null. */
    private static final class Target {
        final long[] numbers;
        final int[] ids;
        final int[] offsets;
        final boolean[] nulls;
        byte[] text = new byte[BytesColumn.SLACK_BYTES];
        boolean hasNulls;

        Target(TableRows.TableColumn column, int rows) {
            numbers = column.type() == ColumnType.LONG ? new long[rows] : null;
            ids = column.dictionary() != null ? new int[rows] : null;
            offsets = numbers == null ? new int[rows + 1] : null;
            nulls = column.hasNulls() ? new boolean[rows] : null;
        }
    }

    public TableGatherer(SharedTable table) {
        this(table.rows);
    }

    TableGatherer(TableRows table) {
        this(table, IntStream.range(0, table.columns.size()).boxed().toList());
    }

    /** Its batches have only these columns, {@linkplain Batch#placedAt in their places}. */
    TableGatherer(TableRows table, List<Integer> wanted) {
        this.table = table;
        this.wanted = wanted;
        inRecords = wanted.stream()
                .filter(column -> table.columns.get(column).hasFields())
                .mapToInt(Integer::intValue)
                .toArray();
        targets = new Target[table.columns.size()];
        Arrays.setAll(targets, column -> new Target(table.columns.get(column), starts.length));
    }

    @Override
    public TableGatherer only(List<Integer> columns) {
        return new TableGatherer(table, columns);
    }

    /** The size at which a batch of gathered rows ends. */
    static long batchBytes(Tuning tuning) {
        return CACHES_PER_BATCH * tuning.cacheBytes();
    }

    /** Returns the rows with the ids at {@code ids[from .. to)}, as a batch that is valid until the next call. */
    @Override
    public Batch gather(int[] ids, int from, int to) {
        int count = to - from;
        if (starts.length < count) {
            starts = new int[Math.max(count, Math.min(2 * count, table.tuning.batchRows()))];
            rowSizes = new long[starts.length];
            Arrays.setAll(targets, column -> new Target(table.columns.get(column), starts.length));
        }
        gatherSizes(ids, from, to);
        for (int first = from; first < to; first += StoredColumn.STEP_ROWS) {
            gatherRecords(ids, first, Math.min(to, first + StoredColumn.STEP_ROWS), from);
        }
        Column[] columns = new Column[targets.length];
        wanted.forEach(index -> columns[index] = gather(table.columns.get(index), targets[index], ids, from, to));
        return new Batch(count, Arrays.asList(columns), rowSizes);
    }

    /** Returns these rows in batches of bounded size, each valid until the next is asked for. */
    public Iterator<Batch> batches(RoaringBitmap rows) {
        IntIterator remaining = rows.getIntIterator();
        int[] ids =
                new int[Math.min(rows.getCardinality(), Batch.rowsFitting(targets.length, table.tuning.batchRows()))];
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return remaining.hasNext();
            }

            @Override
            public Batch next() {
                int count = 0;
                for (long room = batchBytes(table.tuning); room > 0 && count < ids.length && remaining.hasNext(); ) {
                    ids[count] = remaining.next();
                    room -= table.rowBytes(ids[count++]);
                }
                return gather(ids, 0, count);
            }
        };
    }

    private void gatherSizes(int[] ids, int from, int to) {
        for (int i = from; i < to; i++) {
            rowSizes[i - from] = table.rowBytes(ids[i]);
        }
    }

    /**
     * Rows that are padded, or whose partners come in the same order, mostly lie in one chunk. All others are far apart.
     *
     * @param origin the index among the ids of the batch's first row
     */
    private void gatherRecords(int[] ids, int from, int to, int origin) {
        if (inRecords.length == 0) {
            return;
        }
        if (listPositionsInOneChunk(ids, from, to)) {
            for (int index : inRecords) {
                gatherFieldsOfChunk(index, ids[from] >>> TableChunk.ROW_BITS, to - from, from - origin);
            }
        } else {
            prefetched = prefetchRecords(table.columns.get(inRecords[0]).chunks(), ids, from, to);
            for (int index : inRecords) {
                gatherFields(index, ids, from, to, origin);
            }
        }
    }

    /** Returns false if the rows are in several chunks. */
    private boolean listPositionsInOneChunk(int[] ids, int from, int to) {
        int differences = 0;
        for (int i = from; i < to; i++) {
            positions[i - from] = TableChunk.positionOf(ids[i]);
            differences |= ids[i] ^ ids[from];
        }
        return differences >>> TableChunk.ROW_BITS == 0;
    }

    private void gatherFieldsOfChunk(int column, int chunk, int count, int at) {
        StoredColumn stored = table.columns.get(column).chunks()[chunk];
        Target target = targets[column];
        if (target.nulls != null) {
            target.hasNulls |= stored.gatherNulls(positions, count, target.nulls, at);
        }
        if (target.numbers != null) {
            stored.gatherNumbers(positions, count, target.numbers, at);
        }
        if (target.ids != null) {
            stored.gatherIds(positions, count, target.ids, at);
        }
    }

    private void gatherFields(int column, int[] ids, int from, int to, int origin) {
        StoredColumn[] chunks = table.columns.get(column).chunks();
        Target target = targets[column];
        if (target.nulls != null) {
            target.hasNulls |= gatherNulls(chunks, ids, from, to, origin, target.nulls);
        }
        if (target.numbers != null) {
            gatherNumbers(chunks, ids, from, to, origin, target.numbers);
        }
        if (target.ids != null) {
            gatherIds(chunks, ids, from, to, origin, target.ids);
        }
    }

    /** Adds the texts to the fields that have been gathered. */
    private Column gather(TableRows.TableColumn column, Target target, int[] ids, int from, int to) {
        boolean[] nulls = target.hasNulls ? target.nulls : null;
        target.hasNulls = false;
        if (column.type() == ColumnType.LONG) {
            return new LongColumn(target.numbers, nulls);
        }
        BytesColumn text = gatherText(column, target, ids, from, to, nulls);
        return column.dictionary() == null ? text : new DictionaryColumn(column.dictionary(), target.ids, text);
    }

    private BytesColumn gatherText(
            TableRows.TableColumn column, Target target, int[] ids, int from, int to, boolean[] nulls) {
        if (column.fixedLength() == 0) {
            return new BytesColumn(target.offsets, target.text, nulls, 0);
        }
        int length = findTexts(column.chunks(), ids, from, to, starts, target.offsets);
        if (target.text.length - BytesColumn.SLACK_BYTES < length) {
            target.text = new byte[Math.addExact(length, Math.min(length / 2, 1 << 20) + BytesColumn.SLACK_BYTES)];
        }
        for (int first = from; first < to && length > 0; first += StoredColumn.STEP_ROWS) {
            int end = Math.min(to, first + StoredColumn.STEP_ROWS);
            prefetched = prefetchTexts(column.chunks(), ids, first, end, from);
            copyTexts(column.chunks(), ids, first, end, from, target.offsets, target.text);
        }
        return new BytesColumn(target.offsets, target.text, nulls, length == 0 ? 0 : column.fixedLength());
    }

    /** So short a loop has many more cache misses under way at once than those that use the bytes. */
    private static int prefetchRecords(StoredColumn[] chunks, int[] ids, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += chunks[ids[i] >>> TableChunk.ROW_BITS].prefetch(TableChunk.positionOf(ids[i]));
        }
        return sum;
    }

    private int prefetchTexts(StoredColumn[] chunks, int[] ids, int from, int to, int origin) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += chunks[ids[i] >>> TableChunk.ROW_BITS].text()[starts[i - origin]];
        }
        return sum;
    }

    private static boolean gatherNulls(
            StoredColumn[] chunks, int[] ids, int from, int to, int origin, boolean[] nulls) {
        int any = 0;
        for (int i = from; i < to; i++) {
            int bit = chunks[ids[i] >>> TableChunk.ROW_BITS].nullBit(TableChunk.positionOf(ids[i]));
            Words.putBit(nulls, i - origin, bit);
            any |= bit;
        }
        return any != 0;
    }

    private static void gatherNumbers(StoredColumn[] chunks, int[] ids, int from, int to, int origin, long[] numbers) {
        for (int i = from; i < to; i++) {
            numbers[i - origin] = chunks[ids[i] >>> TableChunk.ROW_BITS].number(TableChunk.positionOf(ids[i]));
        }
    }

    private static void gatherIds(StoredColumn[] chunks, int[] ids, int from, int to, int origin, int[] dictionaryIds) {
        for (int i = from; i < to; i++) {
            dictionaryIds[i - origin] =
                    (int) chunks[ids[i] >>> TableChunk.ROW_BITS].number(TableChunk.positionOf(ids[i]));
        }
    }

    /** Notes where each text starts in its chunk and in the batch, and returns the length of them all. */
    private static int findTexts(StoredColumn[] chunks, int[] ids, int from, int to, int[] starts, int[] offsets) {
        long end = 0;
        for (int i = from; i < to; i++) {
            StoredColumn chunk = chunks[ids[i] >>> TableChunk.ROW_BITS];
            int row = TableChunk.positionOf(ids[i]);
            int start = chunk.start(row);
            end += chunk.start(row + 1) - start;
            starts[i - from] = start;
            offsets[i - from + 1] = (int) end;
        }
        return Math.toIntExact(end);
    }

    private void copyTexts(StoredColumn[] chunks, int[] ids, int from, int to, int origin, int[] offsets, byte[] text) {
        for (int row = from - origin; row < to - origin; row++) {
            byte[] source = chunks[ids[origin + row] >>> TableChunk.ROW_BITS].text();
            Words.copyWithSlack(source, starts[row], text, offsets[row], offsets[row + 1] - offsets[row]);
        }
    }
}
