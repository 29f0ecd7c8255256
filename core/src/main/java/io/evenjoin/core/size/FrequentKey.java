package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Unpaired;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A frequent key that is sampled.
 *
 * @param share its part in the rows and the pairs of all heavy keys, from 0 to 1
 */
record FrequentKey(KeyCount count, double share) implements Serializable {
    /** Half are picked for their pairs and half for their rows, since under a narrow window it is rows that make pairs. */
    private static final int PICKS = 32;

    /** A key with fewer rows on a side shares its row groups, so a block of it alone may weigh too much. */
    private static final int MIN_PRODUCT_ROWS = 128;

    /** @param unpairedRowBytes of a row of each side that is written without a partner */
    record Measured(FrequentKey key, Selectivity selectivity, Both<Double> unpairedRowBytes) implements Serializable {
        /** Its padded rows, or its rows in a semi or anti join, or its chunks if it is packed. */
        StoredSize unpaired(JoinSpec spec) {
            StoredSize size = StoredSize.NONE;
            for (Side side : Side.values()) {
                double all = (double) key.count.rows(side);
                double matched = Math.min(all, selectivity.matchedRows().on(side));
                Unpaired wanted = spec.type().unpaired(side);
                double rows = wanted == Unpaired.NONE ? 0 : wanted == Unpaired.MATCHED ? matched : all - matched;
                size = size.plus(new StoredSize(1, unpairedRowBytes.on(side)).times(key.isPacked(spec) ? all : rows));
            }
            return size;
        }

        double storedPairs(JoinSpec spec) {
            return spec.type().emitsPairs() && !key.isPacked(spec) ? selectivity.pairs() : 0;
        }
    }

    /** Picks keys systematically, each with a chance in proportion to its share. */
    static List<FrequentKey> pick(Collection<KeyCount> keys) {
        double allRows = keys.stream().mapToDouble(FrequentKey::rows).sum();
        double allPairs =
                Math.max(1, keys.stream().mapToDouble(FrequentKey::pairs).sum());
        List<FrequentKey> picked = new ArrayList<>();
        double owed = 0.5;
        for (KeyCount count : keys.stream()
                .sorted(Comparator.comparingDouble(FrequentKey::rows))
                .toList()) {
            FrequentKey key = new FrequentKey(count, (rows(count) / allRows + pairs(count) / allPairs) / 2);
            owed += key.chance();
            if (owed >= 1) {
                picked.add(key);
                owed--;
            }
        }
        return picked;
    }

    static boolean isHeavy(KeyCount key) {
        return rows(key) >= 2 * MIN_PRODUCT_ROWS;
    }

    static boolean isProduct(KeyCount key) {
        return Math.min(key.leftRows(), key.rightRows()) >= MIN_PRODUCT_ROWS;
    }

    static double pairs(KeyCount key) {
        return (double) key.leftRows() * (double) key.rightRows();
    }

    /** Of having been picked. The key stands for the inverse of so many keys. */
    double chance() {
        return Math.min(1, PICKS * share);
    }

    /** Its part in the rows that are sampled, and in the blocks that are weighed. */
    double budget() {
        return Math.max(share, 1.0 / PICKS);
    }

    Measured measure(TrialJoin trialJoin, PairFilter filter, Both<RowSample> sample) {
        return new Measured(
                this,
                Selectivity.of(trialJoin.spec(), filter, count, sample),
                Both.of(side -> trialJoin.unpairedRowBytes(side, sample.on(side).batch())));
    }

    private boolean isPacked(JoinSpec spec) {
        return spec.packs(count.leftRows(), count.rightRows());
    }

    private static double rows(KeyCount key) {
        return (double) key.leftRows() + (double) key.rightRows();
    }
}
