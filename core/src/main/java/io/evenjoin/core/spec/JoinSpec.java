package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * Everything that core knows of a join. It has no SQL types or expressions.
 *
 * @param filtered whether pairs must also pass a condition that only the caller can evaluate
 * @param hash the job's hash function, seeded at random so that nobody can choose keys that share a bucket
 * @param dictionaries by column, for those whose values travel as ids; no key has one
 * @param narrowerJoins how many other joins take their pairs from this one's, which keeps their matches and offers them
 *     its rows as {@link io.evenjoin.core.result.Candidates}
 */
public record JoinSpec(
        JoinType type,
        Both<List<ColumnType>> columnTypes,
        Both<Key> keys,
        Band band,
        boolean filtered,
        Tuning tuning,
        Packing packing,
        KeyHash hash,
        Both<Map<Integer, Dictionary>> dictionaries,
        int narrowerJoins)
        implements Serializable {
    private static final int AS_OF_CANDIDATES = 16;

    /** A join without dictionaries. */
    public JoinSpec(
            JoinType type,
            Both<List<ColumnType>> columnTypes,
            Both<Key> keys,
            Band band,
            boolean filtered,
            Tuning tuning,
            Packing packing,
            KeyHash hash) {
        this(type, columnTypes, keys, band, filtered, tuning, packing, hash, Both.of(side -> Map.of()));
    }

    /** A join that no other shares. */
    public JoinSpec(
            JoinType type,
            Both<List<ColumnType>> columnTypes,
            Both<Key> keys,
            Band band,
            boolean filtered,
            Tuning tuning,
            Packing packing,
            KeyHash hash,
            Both<Map<Integer, Dictionary>> dictionaries) {
        this(type, columnTypes, keys, band, filtered, tuning, packing, hash, dictionaries, 0);
    }

    public JoinSpec with(Both<Map<Integer, Dictionary>> others) {
        return new JoinSpec(type, columnTypes, keys, band, filtered, tuning, packing, hash, others, narrowerJoins);
    }

    public JoinSpec with(Tuning other) {
        return new JoinSpec(type, columnTypes, keys, band, filtered, other, packing, hash, dictionaries, narrowerJoins);
    }

    public JoinSpec with(Band other) {
        return new JoinSpec(
                type, columnTypes, keys, other, filtered, tuning, packing, hash, dictionaries, narrowerJoins);
    }

    public JoinSpec withNarrowerJoins(int count) {
        return new JoinSpec(type, columnTypes, keys, band, filtered, tuning, packing, hash, dictionaries, count);
    }

    /** Returns a builder for a side's rows, which keeps their dictionary ids. */
    public BatchBuilder newBatch(Side side, int expectedRows) {
        return new BatchBuilder(columnTypes.on(side), dictionaries.on(side), expectedRows);
    }

    /** Returns an empty hash table for this join's keys. */
    public GroupByHash newKeyTable() {
        return new GroupByHash(
                keys.left().parts().stream()
                        .map(part -> columnTypes.left().get(part.column()))
                        .toList(),
                hash);
    }

    /** Computes each row's routing hash, which decides its partition and identifies its key in profiles and plans. */
    public void hashKeys(Side side, Batch batch, long[] hashes) {
        hash.hash(keys.on(side), batch, hashes);
    }

    /** Returns the inner join of all the pairs within these bounds that pass this join's filter. */
    public JoinSpec allPairs(List<Band.Bound> bounds) {
        return new JoinSpec(
                JoinType.INNER, columnTypes, keys, new Band(bounds), filtered, tuning, packing, hash, dictionaries);
    }

    /**
     * Whether narrower joins may unbalance the workers. Their output cannot be planned, since no count says which pairs
     * they keep.
     */
    public boolean hasUnplannedOutput() {
        return narrowerJoins > 0 && tuning.workers() > 1;
    }

    /**
     * How many pairs take about as long as {@link Tuning#maxTaskRows} rows. Testing a pair takes longer than writing it
     * in a tile.
     */
    public double maxTaskPairs() {
        return (double) tuning.maxTaskRows() * (conditional() ? 16 : 256);
    }

    /** Whether a consumer pulls the rows once the plan is final; see {@code LazyStages}. */
    public boolean isLazy() {
        return tuning.fixedOrder();
    }

    /**
     * Whether a unit may decide, as it emits, to leave work to a later stage. A lazy or aggregating one may run long
     * after the last of them was planned, so a dry run decides for it.
     */
    public boolean defers() {
        return !isLazy() && !packing.aggregated();
    }

    /** Whether rows with equal keys may still fail to match. */
    public boolean conditional() {
        return filtered || band.exists();
    }

    /** Whether the filter does more than settle the band's ties, so that the band does not tell how many pairs pass. */
    public boolean hasOpenFilter() {
        return filtered && band.rejects() != Band.Rejects.TIES;
    }

    /** Whether it only matters if a key exists on the right, as in a semi or anti join without a condition. */
    public boolean asksOnlyExistence() {
        return !type.emitsPairs() && !conditional();
    }

    /**
     * Whether this is an as-of join whose partners follow from the band alone, so that its work grows only with its
     * rows.
     */
    public boolean isPlainAsOf() {
        return band.asOf() && !hasOpenFilter();
    }

    /**
     * The most candidates that the plan allows for each row. An as-of join stops at a row's partner, which is nearly
     * always one of the first.
     */
    public double mostCandidates() {
        return band.asOf() ? AS_OF_CANDIDATES : Double.POSITIVE_INFINITY;
    }

    /**
     * Whether one row of this side can stand for all that have its key and band values, so that a mapper may drop the
     * others.
     */
    public boolean dropsRepeats(Side side) {
        return side == Side.RIGHT
                && (asksOnlyExistence()
                        || (isPlainAsOf() && (!filtered || band.bounds().size() == 1)));
    }

    /**
     * Whether the plan may take rows on one hot route to match without joining them, and so must know that they have
     * one key: in a packed result, in a lazy join's padding, and where a band's blocks are left out because a better
     * row is known to match.
     */
    public boolean comparesHotKeys() {
        return packing.storesChunks() || (band.exists() ? band.asOf() || !visitsPairs() : isLazy() && !filtered);
    }

    /** Whether the work grows with the pairs. Without a filter, a semi or anti join stops at a row's first partner. */
    public boolean visitsPairs() {
        return type.emitsPairs() || hasOpenFilter();
    }

    /** Whether a product of this size is packed, that is, output as its two sides. All its pairs must match. */
    public boolean packs(long leftRows, long rightRows) {
        return type.emitsPairs() && !conditional() && packing.pays(leftRows, rightRows);
    }

    /**
     * Returns the candidate pairs of a key with these counts or, if it is packed, its stored rows. Under a band it
     * returns zero, because counts say nothing of the pairs.
     */
    public double pairs(long leftRows, long rightRows) {
        if (packs(leftRows, rightRows)) {
            return (double) leftRows + (double) rightRows;
        }
        return visitsPairs() && !band.exists() ? (double) leftRows * (double) rightRows : 0;
    }
}
