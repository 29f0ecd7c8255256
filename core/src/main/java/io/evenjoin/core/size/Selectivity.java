package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.BatchJoin;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How many of one key's pairs and rows pass the join's condition, estimated from all pairs of a random sample of each
 * side.
 *
 * @param leastPairs a lower bound that fails with a probability of one in a billion
 * @param matchedRows the rows that have a partner
 * @param examples the ids of some random pairs that pass
 */
record Selectivity(double pairs, double leastPairs, Both<Double> matchedRows, List<Both<Long>> examples)
        implements Serializable {
    static final int EXAMPLES = 8;

    /** The sample starts with this many rows a side, and doubles while few pairs pass and testing them is cheap. */
    private static final int FIRST_ROWS = 2048;

    private static final long ENOUGH_PAIRS = 100_000;
    private static final long ENOUGH_TESTS = 1 << 24;

    /**
     * The odds against a wrong bound: a billion to one, shared among three bounds for each of up to 32 keys and five
     * sample sizes.
     */
    private static final double LOG_OF_ODDS = Math.log(5e11);

    static Selectivity of(JoinSpec spec, PairFilter filter, KeyCount key, Both<RowSample> sample) {
        if (!spec.conditional()) {
            return ofAllPairs(key, sample);
        }
        for (int rows = FIRST_ROWS; ; rows *= 2) {
            int most = rows;
            PairCounter counter = new PairCounter(sample.map(side -> side.within(most)));
            counter.count(spec, filter);
            boolean exhausted =
                    rows >= Math.max(sample.left().rows(), sample.right().rows());
            if (exhausted || counter.passed >= ENOUGH_PAIRS || counter.tested >= ENOUGH_TESTS) {
                return spec.band().asOf() ? counter.selectivity().ofNearest() : counter.selectivity();
            }
        }
    }

    /** An as-of join has one pair for each left row that has any. */
    private Selectivity ofNearest() {
        return new Selectivity(matchedRows.left(), 0, matchedRows, examples);
    }

    private static Selectivity ofAllPairs(KeyCount key, Both<RowSample> sample) {
        double pairs = (double) key.leftRows() * (double) key.rightRows();
        SplittableRandom random = new SplittableRandom(key.hash());
        List<Both<Long>> examples = new ArrayList<>();
        while (examples.size() < EXAMPLES
                && sample.left().rows() > 0
                && sample.right().rows() > 0) {
            examples.add(sample.map(side -> side.ids()[random.nextInt(side.rows())]));
        }
        return new Selectivity(pairs, pairs, Both.of(side -> pairs == 0 ? 0.0 : key.rows(side)), examples);
    }

    private static final class PairCounter {
        private final Both<RowSample> sample;
        private final Both<int[]> partners;
        private final List<Both<Long>> examples = new ArrayList<>();
        private final SplittableRandom random = new SplittableRandom(0);
        private long tested;
        private long passed;

        PairCounter(Both<RowSample> sample) {
            this.sample = sample;
            partners = sample.map(side -> new int[side.rows()]);
        }

        /** Counts the pairs as an inner join, because a semi join would stop at a row's first partner. */
        void count(JoinSpec spec, PairFilter filter) {
            PairFilter counting = candidates -> {
                tested += candidates.count();
                return filter.retain(candidates);
            };
            OutputBatches outputs = BatchJoin.listed(
                    spec.allPairs(spec.band().bounds())
                            .with(new Band(spec.band().bounds())
                                    .withAlternatives(spec.band().alternatives(), 1)),
                    counting,
                    sample.map(RowSample::batch));
            for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                add((RowPairs) output);
            }
        }

        private void add(RowPairs pairs) {
            passed += pairs.count();
            for (int pair = 0; pair < pairs.count(); pair++) {
                partners.left()[pairs.leftRows()[pair]]++;
                partners.right()[pairs.rightRows()[pair]]++;
            }
            for (int example = 0; example < EXAMPLES; example++) {
                long pair = random.nextLong(passed);
                if (pair < pairs.count()) {
                    Both<Long> ids = Both.of(side -> sample.on(side).ids()[pairs.positions(side)[(int) pair]]);
                    if (example < examples.size()) {
                        examples.set(example, ids);
                    } else {
                        examples.add(ids);
                    }
                }
            }
        }

        Selectivity selectivity() {
            double pairs = passed == 0
                    ? 0
                    : (double) passed / sample.left().rate() / sample.right().rate();
            return new Selectivity(pairs, leastPairs(), Both.of(this::matchedRows), examples);
        }

        /**
         * Returns a lower bound on the pairs. The fraction that passes is a two-sample U-statistic. By Hoeffding (1963,
         * section 5b), it is at least as concentrated as the mean of as many independent pairs as the smaller sample
         * has rows.
         */
        private double leastPairs() {
            Both<Double> draws = sample.map(side -> side.rate() == 1 ? Double.POSITIVE_INFINITY : side.rows());
            double fraction = (double) passed
                    / Math.max(1, (double) sample.left().rows() * sample.right().rows());
            Both<Double> rows = Both.of(side -> sample.on(side).allRows() * lowered(1, draws.on(side)));
            double bound = lowered(fraction, Math.min(draws.left(), draws.right())) * rows.left() * rows.right();
            return passed == 0 ? 0 : Math.max((double) passed, Math.floor(bound));
        }

        /** Chernoff's bound on a mean, from the mean of that many draws. */
        private static double lowered(double mean, double draws) {
            return Math.max(0, mean - Math.sqrt(2 * mean * LOG_OF_ODDS / draws));
        }

        /**
         * Estimates the matched rows. A row may have partners only outside the other side's sample; how many do is
         * estimated from the rows that found just one or two (Chao and Lin, 2012).
         */
        private double matchedRows(Side side) {
            int[] found = partners.on(side);
            double rate = sample.on(side.other()).rate();
            double none =
                    (double) Arrays.stream(found).filter(count -> count == 0).count();
            double one =
                    (double) Arrays.stream(found).filter(count -> count == 1).count();
            double two =
                    (double) Arrays.stream(found).filter(count -> count == 2).count();
            double unseen = one == 0 || rate == 1 ? 0 : one * one / (2 * two + one * rate / (1 - rate));
            return (found.length - Math.max(0, none - unseen)) / sample.on(side).rate();
        }
    }
}
