package io.evenjoin.core.join;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit.Budget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the keys of a bucket that are over its budget for one key: the hot keys that the profile missed. */
record HotKeyDetector(JoinSpec spec, Budget budget) {
    /** The most keys to defer. If one bucket has more such keys, every bucket has, and hashing has evened them out. */
    private static final int MAX_KEYS = 16;

    /**
     * Returns the hot keys. Their counts are exact if the rows fit in memory. If not, a few keys fill the buffers, and
     * a sample finds them.
     */
    List<KeyCount> in(BufferJoin join, Both<SpillableBuffer> buffers) {
        if (!spec.visitsPairs()
                || budget.equals(Budget.UNLIMITED)
                || buffers.left().rows() == 0
                || buffers.right().rows() == 0) {
            return List.of();
        }
        List<KeyCount> hot = join.isWhole() ? counted(join) : sampled(buffers);
        return hot.stream()
                .sorted(Comparator.comparingDouble(key -> -product(key.leftRows(), key.rightRows())))
                .limit(MAX_KEYS)
                .toList();
    }

    private List<KeyCount> counted(BufferJoin join) {
        KeyGroups groups = join.wholeGroups();
        OutputEstimator estimator = join.wholeEstimator();
        KeyGroups.Members left = groups.members().left();
        List<KeyCount> hot = new ArrayList<>();
        for (int group = 0; group < groups.count(); group++) {
            if (isHot(groups, group, estimator)) {
                long hash = routingHash(join, left.positions()[left.starts()[group]]);
                hot.add(new KeyCount(
                        hash, left.rows(group), groups.members().right().rows(group)));
            }
        }
        return hot;
    }

    private boolean isHot(KeyGroups groups, int group, OutputEstimator estimator) {
        return (spec.filtered() && estimator.hasMoreCandidates(group, budget.keyPairs()))
                || (estimator.mayExceed((double) groups.pairs(group), budget.keyOutput())
                        && estimator.of(group, budget.keyOutput()).exceeds(budget.keyOutput()));
    }

    private long routingHash(BufferJoin join, int leftRow) {
        BatchBuilder row = new BatchBuilder(spec.columnTypes().left(), 1);
        row.gather(join.wholeBatch(Side.LEFT), new int[] {leftRow}, 0, 1);
        long[] hash = new long[1];
        spec.hashKeys(Side.LEFT, row.build(), hash);
        return hash[0];
    }

    private List<KeyCount> sampled(Both<SpillableBuffer> buffers) {
        List<Profile> profiles = new ArrayList<>();
        for (Side side : Side.values()) {
            KeySampler sampler = new KeySampler(side, spec.keys().on(side), spec.hash(), 1);
            buffers.on(side).batches().forEachRemaining(sampler::add);
            profiles.add(sampler.profile());
        }
        double pairBytes = buffers.left().meanRowBytes() + buffers.right().meanRowBytes();
        double maxPairs = Math.min(budget.keyOutput().rows(), budget.keyOutput().bytes() / pairBytes);
        return Profile.merge(profiles).keys().stream()
                .filter(key -> (spec.band().exists()
                                ? product(key.leftRows(), key.rightRows())
                                : spec.pairs(key.leftRows(), key.rightRows()))
                        > maxPairs)
                .toList();
    }

    private static double product(long leftRows, long rightRows) {
        return (double) leftRows * (double) rightRows;
    }
}
