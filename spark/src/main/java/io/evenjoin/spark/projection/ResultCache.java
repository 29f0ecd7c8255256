package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import java.util.Arrays;

/**
 * Remembers where a function's results are, by the value of the one column that it reads: a number, or an id in the job's
 * dictionary. A lookup of a campaign, or {@code upper(site)}, is then evaluated about once for each value and not for each row.
 * A value has only one slot, so a collision costs an evaluation. If most look-ups miss, the cache turns itself off.
 */
final class ResultCache {
    /** What {@link #find} returns for a value that it does not know. */
    static final int UNKNOWN = -2;

    private static final int SLOTS = 1 << 16;
    static final long MEMORY_BYTES = 2L * SLOTS * Long.BYTES;

    private final int column;

    /** For each slot its key, and beside it the result less {@link #UNKNOWN}, so that zero is an empty slot. */
    private long[] table = {};

    private Dictionary dictionary;
    private boolean on;
    private long hitsLessMisses;

    /** The slot and key of the latest look-up; the slot is -1 if the row had no key. */
    private int slot = -1;

    private long key;

    /** @param column the index of the function's input, or -1 if it must not be cached */
    ResultCache(int column) {
        this.column = column;
        on = column >= 0;
    }

    boolean isOn() {
        return on;
    }

    int find(Batch batch, int row) {
        slot = -1;
        if (!on || !readKey(batch.column(column), row)) {
            return UNKNOWN;
        }
        if (table.length == 0) {
            table = new long[2 * SLOTS];
        }
        slot = (int) (key ^ key >>> 16 ^ key >>> 32 ^ key >>> 48) & (SLOTS - 1);
        int found = table[2 * slot] == key ? (int) table[2 * slot + 1] + UNKNOWN : UNKNOWN;
        hitsLessMisses += found == UNKNOWN ? 0 : 1;
        return found;
    }

    /** Counts a result that had to be computed, whether or not its row had a key. */
    void countMiss() {
        hitsLessMisses--;
    }

    /** Sets the result for the row of the latest {@link #find}. It may be -1. */
    void put(int result) {
        if (slot >= 0) {
            table[2 * slot] = key;
            table[2 * slot + 1] = (long) result - UNKNOWN;
        }
    }

    /** Called when the results are discarded. */
    void clear() {
        on = on && hitsLessMisses > 0;
        hitsLessMisses = 0;
        slot = -1;
        Arrays.fill(table, 0);
    }

    @SuppressWarnings("ReferenceEquality") // A dictionary is one object throughout a task.
    private boolean readKey(Column values, int row) {
        if (values instanceof LongColumn numbers) {
            key = numbers.values()[row];
            return !numbers.isNull(row);
        }
        if (values instanceof DictionaryColumn coded) {
            dictionary = dictionary == null ? coded.dictionary() : dictionary;
            key = coded.ids()[row];
            return key != Dictionary.ABSENT && coded.dictionary() == dictionary;
        }
        return false;
    }
}
