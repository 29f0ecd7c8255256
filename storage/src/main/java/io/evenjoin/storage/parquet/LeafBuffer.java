package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * The buffered rows of one leaf column. As in Parquet, a row is one entry, or several within a list. Each entry has its
 * repetition and definition levels, and a fully defined entry has a value.
 */
final class LeafBuffer {
    private final ColumnDescriptor descriptor;
    private final PlainValues values;
    private final IntList repetitions = new IntList();
    private final IntList definitions = new IntList();

    LeafBuffer(ColumnDescriptor descriptor) {
        this.descriptor = descriptor;
        this.values = new PlainValues(descriptor.getPrimitiveType());
    }

    ColumnDescriptor descriptor() {
        return descriptor;
    }

    PlainValues values() {
        return values;
    }

    int[] repetitions() {
        return repetitions.array();
    }

    int[] definitions() {
        return definitions.array();
    }

    boolean isRepeated() {
        return descriptor.getMaxRepetitionLevel() > 0;
    }

    boolean hasNulls() {
        return values.count() < definitions.size();
    }

    long heldBytes() {
        return values.heldBytes() + (long) Integer.BYTES * (repetitions.size() + definitions.size());
    }

    void clear() {
        values.clear();
        repetitions.truncate(0);
        definitions.truncate(0);
    }

    void addEntry(int repetition, int definition) {
        if (isRepeated()) {
            repetitions.add(repetition);
        }
        definitions.add(definition);
    }

    /** Adds rows to a top-level leaf. */
    void gather(Column column, DefinitionLevels levels) {
        definitions.addAll(levels.levels());
        values.gather(column, levels.positions().array(), levels.positions().size());
    }

    /** Translates row ranges, which must cover all buffered rows, into ranges of this leaf's entries and values. */
    List<RepeatedEntries> entryRanges(List<RepeatedRows> rowRanges) {
        List<RepeatedEntries> ranges = new ArrayList<>(rowRanges.size());
        int entry = 0;
        int value = 0;
        for (RepeatedRows rowRange : rowRanges) {
            int entries = isRepeated() ? entriesOfRows(entry, rowRange.rows()) : rowRange.rows();
            boolean last = entry + entries == definitions.size();
            int defined = last ? values.count() - value : hasNulls() ? valuesAmong(entry, entries) : entries;
            ranges.add(new RepeatedEntries(entry, entries, value, defined, rowRange.repeats()));
            entry += entries;
            value += defined;
        }
        return ranges;
    }

    private int entriesOfRows(int first, int rows) {
        int[] levels = repetitions.array();
        int end = first;
        for (int row = 0; row < rows; row++) {
            do {
                end++;
            } while (end < repetitions.size() && levels[end] != 0);
        }
        return end - first;
    }

    private int valuesAmong(int first, int entries) {
        int[] levels = definitions.array();
        int defined = descriptor.getMaxDefinitionLevel();
        int count = 0;
        for (int entry = first; entry < first + entries; entry++) {
            count += (defined - 1 - levels[entry]) >>> 31;
        }
        return count;
    }
}
