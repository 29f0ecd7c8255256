package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.io.Serializable;
import java.util.List;

/**
 * A join, with SQL's types and expressions taken out.
 *
 * @param filtered whether pairs must also pass a condition that only the caller can evaluate
 * @param hash drawn at random for each job, so that nobody can choose keys that travel together
 */
public record JoinSpec(
        JoinType type,
        Both<List<ColumnType>> columnTypes,
        Both<Key> keys,
        Band band,
        boolean filtered,
        Tuning tuning,
        Packing packing,
        KeyHash hash)
        implements Serializable {
    /** Gives each row its routing hash, which decides where it goes and names its key in profiles and plans. */
    public void hashKeys(Side side, Batch batch, long[] hashes) {
        hash.hash(keys.on(side), batch, hashes);
    }

    public JoinSpec as(JoinType other) {
        return new JoinSpec(other, columnTypes, keys, band, filtered, tuning, packing, hash);
    }

    /** Whether rows with equal keys may still fail to match. */
    public boolean conditional() {
        return filtered || band.exists();
    }

    /** A semi or anti join on keys alone asks only whether a key exists on the right. */
    public boolean asksOnlyExistence() {
        return !type.emitsPairs() && !conditional();
    }

    /** Whether the work grows with the pairs. Without a filter, a semi or anti join stops at a row's first partner. */
    public boolean visitsPairs() {
        return type.emitsPairs() || filtered;
    }

    /** Whether a product of this size is stored as its chunks. Only one whose every pair matches can be. */
    public boolean packs(long leftRows, long rightRows) {
        return type.emitsPairs() && !conditional() && packing.pays(leftRows, rightRows);
    }

    /**
     * How many pairs must be looked at, for a key with these counts; or, if it is packed, how many rows stored. Under a
     * band, counts say nothing of that.
     */
    public double pairs(long leftRows, long rightRows) {
        if (packs(leftRows, rightRows)) {
            return (double) leftRows + (double) rightRows;
        }
        return visitsPairs() && !band.exists() ? (double) leftRows * (double) rightRows : 0;
    }
}
