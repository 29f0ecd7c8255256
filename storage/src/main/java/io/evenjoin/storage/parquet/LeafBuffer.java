package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Words;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * The buffered rows of one leaf column. As in Parquet, a row is one entry, or several within a list, and each entry has
 * a repetition and a definition level. Unlike in Parquet, every entry has a value, which for a null is a placeholder.
 * So one index finds an entry's levels and its value.
 *
 * <pre>
 *   rows           [5, 7]    null    [null, 2]
 *   rowStarts       0         2       3
 *   repetitions     0   1     0       0     1
 *   definitions     3   3     0       2     3
 *   values          5   7     -       -     2
 * </pre>
 */
final class LeafBuffer implements Shredder.Leaf {
    private final ColumnDescriptor descriptor;
    private final int defined;
    private final boolean repeated;
    private final Values values;
    private final IntList repetitions = new IntList();
    private final IntList rowStarts = new IntList();

    /** The levels of the first entries. All later ones are defined, so a column without nulls has none here. */
    private final IntList definitions = new IntList();

    private int nulls;

    LeafBuffer(ColumnDescriptor descriptor) {
        this.descriptor = descriptor;
        this.defined = descriptor.getMaxDefinitionLevel();
        this.repeated = descriptor.getMaxRepetitionLevel() > 0;
        this.values = new Values(descriptor.getPrimitiveType());
    }

    @Override
    public ColumnDescriptor descriptor() {
        return descriptor;
    }

    Values values() {
        return values;
    }

    int[] repetitions() {
        return repetitions.array();
    }

    int[] definitions() {
        definitions.fillUpTo(values.count(), defined);
        return definitions.array();
    }

    boolean isRepeated() {
        return repeated;
    }

    boolean hasNulls() {
        return nulls > 0;
    }

    /** The number of entries that are not null. */
    int definedCount() {
        return values.count() - nulls;
    }

    int rows() {
        return repeated ? rowStarts.size() : values.count();
    }

    /** The index of a row's first entry, which is also the end of the previous row. */
    int firstEntry(int row) {
        if (!repeated) {
            return row;
        }
        return row < rowStarts.size() ? rowStarts.array()[row] : values.count();
    }

    long heldBytes() {
        return values.heldBytes() + (long) Integer.BYTES * (repetitions.size() + rowStarts.size() + definitions.size());
    }

    void clear() {
        values.clear();
        repetitions.truncate(0);
        rowStarts.truncate(0);
        definitions.truncate(0);
        nulls = 0;
    }

    @Override
    public void addNumber(int repetition, long bits) {
        startEntry(repetition);
        values.addNumber(bits);
    }

    @Override
    public void addBytes(int repetition, byte[] bytes, int from, int length) {
        startEntry(repetition);
        values.addBytes(bytes, from, length);
    }

    @Override
    public void addNull(int repetition, int definition) {
        startEntry(repetition);
        definitions.fillUpTo(values.count(), defined);
        definitions.add(definition);
        values.addPlaceholder();
        nulls++;
    }

    /** Adds rows to a top-level leaf, or rows without nulls to any leaf outside a list. */
    void gather(Column column, int[] rows, int from, int to) {
        if (column.nulls() != null) {
            gatherLevels(column.nulls(), rows, from, to);
        }
        values.gather(column, rows, from, to);
    }

    /** Adds entries whose levels are at the start of these arrays. A leaf outside any list needs no repetition levels. */
    void gatherEntries(
            Column column, int[] positions, int from, int to, int[] repetitionLevels, int[] definitionLevels) {
        int count = to - from;
        if (repeated) {
            repetitions.addAll(repetitionLevels, 0, count);
            addRowStarts(repetitionLevels, count);
        }
        int missing = 0;
        for (int i = 0; i < count; i++) {
            missing += (definitionLevels[i] - defined) >>> 31;
        }
        if (missing > 0) {
            definitions.fillUpTo(values.count(), defined);
            definitions.addAll(definitionLevels, 0, count);
            nulls += missing;
        }
        values.gather(column, positions, from, to);
    }

    /** Stores the entries of these rows in {@code entries}, in the same order and with the same repeats. */
    void listEntries(IndexList rows, IndexList entries) {
        entries.clear();
        int[] row = rows.indexes().array();
        for (int span = 0; span < rows.spans(); span++) {
            addEntries(row, rows.from(span), rows.to(span), entries.indexes());
            entries.endSpan(rows.times(span));
        }
    }

    /** Stores those of the entries that are not null in {@code kept}. */
    void listDefined(IndexList entries, IndexList kept) {
        kept.clear();
        for (int span = 0; span < entries.spans(); span++) {
            addDefined(entries.indexes().array(), entries.from(span), entries.to(span), kept.indexes());
            kept.endSpan(entries.times(span));
        }
    }

    /** Appends those of {@code entries[from .. to)} that are not null. */
    void addDefined(int[] entries, int from, int to, IntList kept) {
        int[] levels = definitions();
        int belowDefined = defined - 1;
        int count = kept.extend(to - from);
        int[] target = kept.array();
        for (int i = from; i < to; i++) {
            target[count] = entries[i];
            count += (belowDefined - levels[entries[i]]) >>> 31;
        }
        kept.truncate(count);
    }

    /** Most rows follow the one before them in the buffer, and their entries are then one range. */
    private void addEntries(int[] rows, int from, int to, IntList entries) {
        for (int start = from, end; start < to; start = end) {
            for (end = start + 1; end < to && rows[end] == rows[end - 1] + 1; ) {
                end++;
            }
            entries.addRange(firstEntry(rows[start]), firstEntry(rows[end - 1] + 1));
        }
    }

    private void startEntry(int repetition) {
        if (repeated) {
            repetitions.add(repetition);
            if (repetition == 0) {
                rowStarts.add(values.count());
            }
        }
    }

    private void addRowStarts(int[] repetitionLevels, int count) {
        int first = values.count();
        int rows = rowStarts.extend(count);
        int[] starts = rowStarts.array();
        for (int i = 0; i < count; i++) {
            starts[rows] = first + i;
            rows += (repetitionLevels[i] - 1) >>> 31;
        }
        rowStarts.truncate(rows);
    }

    private void gatherLevels(boolean[] isNull, int[] rows, int from, int to) {
        definitions.fillUpTo(values.count(), defined);
        int shift = definitions.extend(to - from) - from;
        int[] levels = definitions.array();
        int present = 0;
        for (int i = from; i < to; i++) {
            int level = 1 - (int) Words.getBit(isNull, rows[i]);
            levels[shift + i] = level;
            present += level;
        }
        nulls += to - from - present;
    }
}
