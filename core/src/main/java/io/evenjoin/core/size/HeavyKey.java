package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Alone;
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
record HeavyKey(KeyCount count, double share) implements Serializable {
    /** Half are picked for their pairs and half for their rows, since under a narrow window it is rows that make pairs. */
    private static final int PICKS = 32;

    /** A key with fewer rows on a side shares its row groups, so a block of it alone may weigh too much. */
    private static final int MIN_PRODUCT_ROWS = 128;

    /** @param bytesAlone of a row of each side that is written without a partner */
    record Measured(HeavyKey key, Selectivity selectivity, Both<Double> bytesAlone) implements Serializable {
        /** Its padded rows, or its rows in a semi or anti join, or its chunks if it is packed. */
        Size alone(JoinSpec spec) {
            Size size = Size.NONE;
            for (Side side : Side.values()) {
                double all = (double) key.count.rows(side);
                double matched = Math.min(all, selectivity.matchedRows().on(side));
                Alone wanted = spec.type().alone(side);
                double rows = wanted == Alone.NONE ? 0 : wanted == Alone.MATCHED ? matched : all - matched;
                size = size.plus(new Size(1, bytesAlone.on(side)).times(key.isPacked(spec) ? all : rows));
            }
            return size;
        }

        double storedPairs(JoinSpec spec) {
            return spec.type().emitsPairs() && !key.isPacked(spec) ? selectivity.pairs() : 0;
        }
    }

    /** Picks keys systematically, each with a chance in proportion to its share. */
    static List<HeavyKey> pick(Collection<KeyCount> keys) {
        double allRows = keys.stream().mapToDouble(HeavyKey::rows).sum();
        double allPairs = Math.max(1, keys.stream().mapToDouble(HeavyKey::pairs).sum());
        List<HeavyKey> picked = new ArrayList<>();
        double owed = 0.5;
        for (KeyCount count :
                keys.stream().sorted(Comparator.comparingDouble(HeavyKey::rows)).toList()) {
            HeavyKey key = new HeavyKey(count, (rows(count) / allRows + pairs(count) / allPairs) / 2);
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

    Measured measure(Trials trials, PairFilter filter, Both<RowSample> sample) {
        return new Measured(
                this,
                Selectivity.of(trials.spec(), filter, count, sample),
                Both.of(side -> trials.bytesAlone(side, sample.on(side).batch())));
    }

    private boolean isPacked(JoinSpec spec) {
        return spec.packs(count.leftRows(), count.rightRows());
    }

    private static double rows(KeyCount key) {
        return (double) key.leftRows() + (double) key.rightRows();
    }
}
