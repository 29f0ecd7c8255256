package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.BandRows;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the narrowest of several possible bands: the one that leaves the frequent keys the fewest pairs to test. */
public final class BandSelector {
    /**
     * The first band is kept unless another leaves at most this fraction of its pairs, so that chance seldom decides.
     */
    private static final double MAX_PART = 0.5;

    private BandSelector() {}

    /**
     * Returns the chosen band's index.
     *
     * @param profile has the values of all the bounds, in their order
     */
    public static int narrowest(JoinSpec spec, Profile profile, List<Band.Bound> bounds, List<List<Integer>> bands) {
        List<Double> pairs =
                bands.stream().map(band -> pairs(spec, profile, bounds, band)).toList();
        int best = IntStream.range(0, bands.size())
                .boxed()
                .min(Comparator.comparing(pairs::get))
                .orElseThrow();
        return pairs.get(best) < MAX_PART * pairs.get(0) ? best : 0;
    }

    /** Estimates which part of the frequent keys' pairs lies within any of these windows. */
    public static double keptShare(
            JoinSpec spec, Profile profile, List<Band.Bound> bounds, List<List<Integer>> windows) {
        double all = profile.keys().stream()
                .mapToDouble(key -> (double) key.leftRows() * (double) key.rightRows())
                .sum();
        double kept = windows.stream()
                .mapToDouble(window -> pairs(spec, profile, bounds, window))
                .sum();
        return kept < all && !windows.isEmpty() ? kept / all : 1;
    }

    private static double pairs(JoinSpec join, Profile profile, List<Band.Bound> bounds, List<Integer> band) {
        JoinSpec spec = join.allPairs(band.stream().map(bounds::get).toList());
        Both<BandRows> rows = profile.band()
                .map(all -> all.size() == 0
                        ? all
                        : new BandRows(
                                all.hashes(),
                                band.stream().map(bound -> all.values()[bound]).toArray(long[][]::new)));
        BandPlanner planner =
                new BandPlanner(spec, new Profile(profile.rows(), profile.unseenRows(), profile.keys(), rows));
        return profile.keys().stream().mapToDouble(planner::pairs).sum();
    }
}
