package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.RowPairs;

/** The definition levels of a selection of rows, and the positions of the rows that have a value. */
final class DefinitionLevels {
    private final IntList levels = new IntList();
    private final IntList positions = new IntList();

    IntList levels() {
        return levels;
    }

    IntList positions() {
        return positions;
    }

    /** Finds the rows that are not padding. The loops have no branch, since none could be predicted. */
    void findRows(Selection selection) {
        int[] source = selection.positions();
        int[] level = levels.scratch(selection.rows());
        int[] present = positions.scratch(selection.rows());
        int count = 0;
        for (int i = 0; i < selection.rows(); i++) {
            int position = source[selection.from() + i];
            level[i] = (RowPairs.PADDING - position) >>> 31;
            present[count] = position;
            count += level[i];
        }
        positions.truncate(count);
    }

    /** Finds the rows that are neither padding nor null. */
    void findValues(DefinitionLevels rows, boolean[] nulls) {
        int[] source = rows.positions.array();
        int[] present = positions.scratch(rows.positions.size() + 1);
        for (int i = 0; i < rows.positions.size(); i++) {
            present[i] = nulls[source[i]] ? 0 : 1;
        }
        spreadLevels(rows.levels, present);
        int count = 0;
        for (int i = 0; i < rows.positions.size(); i++) {
            int level = present[i];
            present[count] = source[i];
            count += level;
        }
        positions.truncate(count);
    }

    private void spreadLevels(IntList rowLevels, int[] valueLevels) {
        int[] isRow = rowLevels.array();
        int[] level = levels.scratch(rowLevels.size());
        for (int i = 0, next = 0; i < rowLevels.size(); next += isRow[i++]) {
            level[i] = isRow[i] & valueLevels[next];
        }
    }
}
