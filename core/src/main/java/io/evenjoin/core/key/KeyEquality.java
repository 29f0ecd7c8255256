package io.evenjoin.core.key;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;

/** Checks, a column at a time, that rows which were grouped by their hashes really have the same key. */
final class KeyEquality {
    private KeyEquality() {}

    /**
     * Whether each row of {@code own} equals the first row of its group in {@code first}. Rows in no group are skipped.
     */
    static boolean holds(Column own, Column first, int[] firstRows) {
        boolean agree = own instanceof BytesColumn values
                ? bytesAgree(values, (BytesColumn) first, firstRows)
                : longsAgree((LongColumn) own, (LongColumn) first, firstRows);
        return agree && nullsAgree(own, first, firstRows);
    }

    private static boolean longsAgree(LongColumn own, LongColumn first, int[] firstRows) {
        long differences = 0;
        for (int row = 0; row < firstRows.length; row++) {
            if (firstRows[row] != GroupTable.NO_ROW) {
                differences |= own.values()[row] ^ first.values()[firstRows[row]];
            }
        }
        return differences == 0;
    }

    private static boolean bytesAgree(BytesColumn own, BytesColumn first, int[] firstRows) {
        for (int row = 0; row < firstRows.length; row++) {
            int other = firstRows[row];
            int length = own.length(row);
            if (other != GroupTable.NO_ROW
                    && (length != first.length(other)
                            || !Words.equal(
                                    own.bytes(), own.offsets()[row], first.bytes(), first.offsets()[other], length))) {
                return false;
            }
        }
        return true;
    }

    private static boolean nullsAgree(Column own, Column first, int[] firstRows) {
        if (own.nulls() == null && first.nulls() == null) {
            return true;
        }
        for (int row = 0; row < firstRows.length; row++) {
            if (firstRows[row] != GroupTable.NO_ROW && own.isNull(row) != first.isNull(firstRows[row])) {
                return false;
            }
        }
        return true;
    }
}
