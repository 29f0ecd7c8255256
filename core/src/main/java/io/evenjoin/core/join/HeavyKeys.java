package io.evenjoin.core.join;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The safety net: finds the keys of a bucket that the profile should have called hot. */
record HeavyKeys(JoinSpec spec, double maxPairs) {
    /** Where more than these are heavy in one bucket, they are in every bucket, and hashing has evened them out. */
    private static final int MAX_KEYS = 16;

    /** Exact where the rows fit in memory. Where they do not, a few keys fill the spools, and a sample finds them. */
    List<KeyCount> in(SpoolJoin join, Both<Spool> spools) {
        if (!spec.visitsPairs() || product(spools.left().rows(), spools.right().rows()) <= maxPairs) {
            return List.of();
        }
        List<KeyCount> heavy = join.isWhole() ? counted(join) : sampled(spools);
        return heavy.stream()
                .filter(key -> !isLightOncePacked(key))
                .sorted(Comparator.comparingDouble(key -> -product(key.leftRows(), key.rightRows())))
                .limit(MAX_KEYS)
                .toList();
    }

    private List<KeyCount> counted(SpoolJoin join) {
        KeyGroups groups = join.wholeGroups();
        Windows windows = spec.band().exists() ? new Windows(spec, Both.of(join::wholeBatch), groups) : null;
        KeyGroups.Members left = groups.members().left();
        List<KeyCount> heavy = new ArrayList<>();
        for (int group = 0; group < groups.count(); group++) {
            if (groups.pairs(group) > maxPairs && (windows == null || windows.pairs(group) > maxPairs)) {
                long hash = routingHash(join, left.positions()[left.starts()[group]]);
                heavy.add(new KeyCount(
                        hash, left.rows(group), groups.members().right().rows(group)));
            }
        }
        return heavy;
    }

    private long routingHash(SpoolJoin join, int leftRow) {
        BatchBuilder row = new BatchBuilder(spec.shapes().left(), 1);
        row.gather(join.wholeBatch(Side.LEFT), new int[] {leftRow}, 0, 1);
        long[] hash = new long[1];
        spec.hashKeys(Side.LEFT, row.build(), hash);
        return hash[0];
    }

    private List<KeyCount> sampled(Both<Spool> spools) {
        List<Profile> profiles = new ArrayList<>();
        for (Side side : Side.values()) {
            KeySampler sampler = new KeySampler(side, spec.keys().on(side), spec.hash(), 1);
            spools.on(side).batches().forEachRemaining(sampler::add);
            profiles.add(sampler.profile());
        }
        return Profile.merge(profiles).keys().stream()
                .filter(key -> product(key.leftRows(), key.rightRows()) > maxPairs)
                .toList();
    }

    private boolean isLightOncePacked(KeyCount key) {
        return spec.packs(key.leftRows(), key.rightRows()) && spec.pairs(key.leftRows(), key.rightRows()) <= maxPairs;
    }

    private static double product(long leftRows, long rightRows) {
        return (double) leftRows * (double) rightRows;
    }
}
