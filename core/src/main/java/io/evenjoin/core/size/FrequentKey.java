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
 * A frequent key that was picked for sampling.
 *
 * @param weight its part of the rows and the pairs of all frequent keys, from 0 to 1
 */
record FrequentKey(KeyCount count, double weight) implements Serializable {
    /**
     * How many keys to pick: half for their pairs and half for their rows, because under a narrow band the pairs grow
     * with the rows.
     */
    private static final int PICKS = 32;

    /**
     * The fewest rows on each side of a key whose tiles are sampled. A smaller key shares its row groups, so a sample
     * of it alone would overestimate.
     */
    private static final int MIN_PRODUCT_ROWS = 128;

    /**
     * A key with what its sample showed.
     *
     * @param unpairedRowBytes the stored bytes of a row of each side that is written without a partner
     */
    record Measured(FrequentKey key, Selectivity selectivity, Both<Double> unpairedRowBytes) implements Serializable {
        /**
         * Returns the size of the key's padded rows, of its rows in a semi or anti join, or of its chunks if it is
         * packed.
         */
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
        double cumulativeChance = 0.5;
        for (KeyCount count : keys.stream()
                .sorted(Comparator.comparingDouble(FrequentKey::rows))
                .toList()) {
            FrequentKey key = new FrequentKey(count, (rows(count) / allRows + pairs(count) / allPairs) / 2);
            cumulativeChance += key.chance();
            if (cumulativeChance >= 1) {
                picked.add(key);
                cumulativeChance--;
            }
        }
        return picked;
    }

    static boolean isFrequent(KeyCount key) {
        return rows(key) >= 2 * MIN_PRODUCT_ROWS;
    }

    static boolean isProduct(KeyCount key) {
        return Math.min(key.leftRows(), key.rightRows()) >= MIN_PRODUCT_ROWS;
    }

    static double pairs(KeyCount key) {
        return (double) key.leftRows() * (double) key.rightRows();
    }

    /** Returns the probability that the key was picked. It stands for the inverse of that many keys. */
    double chance() {
        return Math.min(1, PICKS * weight);
    }

    /** Returns the key's part of the rows that are sampled. */
    double samplePart() {
        return Math.max(weight, 1.0 / PICKS);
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
