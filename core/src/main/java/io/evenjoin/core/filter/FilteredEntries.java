package io.evenjoin.core.filter;

/**
 * Answers from filters of whole sides. Neither the answers nor the checks depend on the rows' positions.
 *
 * @param own the filter of the rows' own side, or null if it has none
 * @param other likewise; it is needed only to look rows up
 */
public record FilteredEntries(KeyFilter own, KeyFilter other) implements PartnerTest.Entries {
    @Override
    public boolean pass(KeyedRows rows) {
        boolean listed = true;
        for (int row = 0; own != null && row < rows.count; row++) {
            long first = rows.firstEntries[row];
            long last = rows.lastEntries[row];
            listed &= !rows.hasEntries(row) || (own.mayHave(first) && (last == first || own.mayHave(last)));
        }
        return listed;
    }

    @Override
    public boolean lookUp(KeyedRows rows, boolean[] found) {
        for (int row = 0; row < rows.count; row++) {
            found[row] = other.mayHave(rows.firstEntries[row]);
        }
        for (int row = 0; row < rows.count; row++) {
            if (rows.lastEntries[row] != rows.firstEntries[row]) {
                found[row] |= other.mayHave(rows.lastEntries[row]);
            }
            found[row] &= rows.hasEntries(row);
        }
        return pass(rows);
    }
}
