package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.RowPairs;

/** Which rows of a selection have a value: a definition level for each row, and the positions of those that do. */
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

    /** Finds those of the rows that are not null either. */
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
