package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.profile.BandRows;
import io.evenjoin.core.spec.JoinSpec;
import java.util.List;

/**
 * The entries and band values of one batch after another.
 *
 * <p>Under a band of two bounds, each row covers the time between its two values, and the times of two rows that match
 * overlap. So they share a cell. A row that covers more than two cells is <i>long</i>, and has no entries.
 *
 * <pre>
 *   cells        |    0    |    1    |    2    |
 *   impression         [------]                      (key, 0) and (key, 1)
 *   click                    x                       (key, 1): perhaps
 *   click                                 x          (key, 2): no
 * </pre>
 */
public final class KeyedRows {
    /** In place of the bits of a cell's width, if an entry is of the key alone. */
    public static final int NO_CELLS = -1;

    private final int cellBits;
    private long[] ownHashes = new long[0];
    private boolean[] isLong = new boolean[0];
    private boolean[] unmatchable;

    int count;
    long[] hashes;

    /** By bound, then by row. */
    long[][] values;

    long[] firstEntries = new long[0];

    /** The same as the first, for a row that has only one. */
    long[] lastEntries = new long[0];

    public KeyedRows(int cellBits) {
        this.cellBits = cellBits;
    }

    /** @param key the side's key with its required columns, as they lie in this batch */
    public KeyedRows load(JoinSpec spec, Side side, Key key, Batch batch) {
        if (ownHashes.length < batch.rows()) {
            ownHashes = new long[batch.rows()];
        }
        spec.hash().hash(key, batch, ownHashes);
        List<Integer> required = spec.keys().on(side).required();
        long[][] ofBounds = new long[spec.band().bounds().size()][];
        for (int bound = 0; bound < ofBounds.length; bound++) {
            int index =
                    required.indexOf(spec.band().bounds().get(bound).columns().on(side));
            ofBounds[bound] = ((LongColumn) batch.column(key.required().get(index))).values();
        }
        return load(batch.rows(), ownHashes, ofBounds, key.unmatchable(batch));
    }

    KeyedRows load(BandRows sample) {
        return load(sample.size(), sample.hashes(), sample.values(), null);
    }

    public long[] hashes() {
        return hashes;
    }

    public long[] values(int bound) {
        return values[bound];
    }

    public boolean isMatchable(int row) {
        return unmatchable == null || !unmatchable[row];
    }

    boolean isLong(int row) {
        return cellBits != NO_CELLS && isLong[row];
    }

    boolean hasEntries(int row) {
        return isMatchable(row) && !isLong(row);
    }

    private KeyedRows load(int rows, long[] ofKeys, long[][] ofBounds, boolean[] withNulls) {
        count = rows;
        hashes = ofKeys;
        values = ofBounds;
        unmatchable = withNulls;
        if (cellBits == NO_CELLS) {
            firstEntries = hashes;
            lastEntries = hashes;
        } else {
            addCells();
        }
        return this;
    }

    private void addCells() {
        if (isLong.length < count) {
            isLong = new boolean[count];
            firstEntries = new long[count];
            lastEntries = new long[count];
        }
        for (int row = 0; row < count; row++) {
            long first = Math.min(values[0][row], values[1][row]) >> cellBits;
            long last = Math.max(values[0][row], values[1][row]) >> cellBits;
            isLong[row] = Long.compareUnsigned(last - first, 1) > 0;
            firstEntries[row] = Key.mix(hashes[row] + first);
            lastEntries[row] = Key.mix(hashes[row] + last);
        }
    }
}
