package io.evenjoin.core.plan;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Lays out a hot key's tiles under a band, by halving: drop the parcels that cannot match the other side, and if the
 * rest is too heavy for a task, cut the larger side in two.
 *
 * <pre>
 *            right, by time                  Parcels from unsorted files all span the whole day, and would give a full
 *           +---+                            grid. That is noticed early, and the key is cut by range in the next round.
 *    left,  | t | t                          Sorted files need no such round.
 *    by     +---+---+---+
 *    time       | t | t |   a burst of       A burst has several lanes of one value, and so becomes a small full grid.
 *               | t | t |   equal times
 *               +---+---+---+
 * </pre>
 */
final class BandTiler {
    private static final int LANES_PER_TASK = 8;
    private static final int ESTIMATE_SAMPLE = 2048;
    private static final int CUT_SAMPLE = 1 << 16;

    /** Tiles may read each row this many times, beyond what their pairs justify. */
    private static final int TOLERATED_COPIES = 3;

    /** A square tile whose pairs all match reads two edges of rows. One that reads this many is too sparse to justify them. */
    private static final int TOLERATED_EDGES = 8;

    private static final int TOLERATED_OVERLOAD = 2;

    /** Cutting cannot separate long intervals, so from this round on the tiles are taken as they come. */
    private static final int LAST_ROUND = 5;

    private final JoinSpec spec;
    private final Band band;
    private final TaskLimits limits;
    private final ShuffleCounts counts;
    private final List<Tile> tiles = new ArrayList<>();
    private BigInteger prunedPairs = BigInteger.ZERO;
    private double rowsAffordable;
    private boolean tooCoarse;

    private record Tile(Both<List<ShuffleBlock>> parcels, double pairs) {}

    /** For one key. */
    BandTiler(JoinSpec spec, TaskLimits limits, ShuffleCounts counts) {
        this.spec = spec;
        this.limits = limits;
        this.counts = counts;
        band = spec.band();
    }

    /** An estimate, from the parcels' samples. */
    static double pairs(JoinSpec spec, Both<List<ShuffleBlock>> parcels) {
        if (!spec.visitsPairs() || parcels.left().isEmpty() || parcels.right().isEmpty()) {
            return 0;
        }
        Both<BandSample> samples = Both.of(side -> BandSample.of(spec.band(), side, parcels.on(side), ESTIMATE_SAMPLE));
        return samples.left().pairs(samples.right());
    }

    Tiling tile(KeyCount key, Both<List<ShuffleBlock>> unsorted) {
        // Lanes by range are in order already, and within each the mappers' order lets a part be fetched in one span.
        Both<List<ShuffleBlock>> parcels = counts.routes().cutsByRange(key.hash())
                ? unsorted
                : unsorted.map(each -> each.stream()
                        .sorted(Comparator.comparingLong(
                                parcel -> parcel.spread().least()[0]))
                        .toList());
        rowsAffordable = TOLERATED_COPIES * (double) rows(parcels)
                + TOLERATED_EDGES * pairs(spec, parcels) / Math.sqrt(limits.taskPairs());
        halve(parcels);
        if (givesUp()) {
            Both<BandSample> samples = Both.of(side -> BandSample.of(band, side, parcels.on(side), CUT_SAMPLE));
            int maxLanes = spec.tuning().maxFanOut() * spec.tuning().maxFanOut();
            return new Tiling.CutByRange(
                    Both.of(side -> samples.on(side).cuts(samples.on(side.other()), limits, LANES_PER_TASK, maxLanes)));
        }
        KeyPath path = Tiler.pathOf(key, new Grid(1, 1));
        boolean whole = tiles.size() == 1 && prunedPairs.signum() == 0;
        Both<Boolean> shared = Both.of(side -> !whole);
        List<Task> tasks = tiles.stream()
                .map(tile -> Task.of(
                        new TilePlan.Chunks(counts.fetch(tile.parcels()), path, shared), tile.pairs(), List.of()))
                .toList();
        HotKey report = new HotKey(
                counts.label(key.hash()),
                key.hash(),
                key.leftRows(),
                key.rightRows(),
                path,
                false,
                (int) tiles.stream()
                        .map(tile -> tile.parcels().left())
                        .distinct()
                        .count(),
                (int) tiles.stream()
                        .map(tile -> tile.parcels().right())
                        .distinct()
                        .count(),
                counts.routes().round());
        return new Tiling.Tiles(report, shared, tasks, prunedPairs);
    }

    private boolean givesUp() {
        return (tooCoarse || rowsAffordable < 0) && counts.routes().round() < LAST_ROUND;
    }

    private void halve(Both<List<ShuffleBlock>> all) {
        Both<List<ShuffleBlock>> parcels = Both.of(side -> canMatch(side, all));
        prunedPairs = prunedPairs.add(area(all).subtract(area(parcels)));
        if (parcels.left().isEmpty() || parcels.right().isEmpty() || givesUp()) {
            return;
        }
        Side larger = largerDivisibleSide(parcels);
        boolean indivisible = parcels.on(larger).size() == 1;
        // Estimates are most of the planning's time, and rows that are too many by themselves need none.
        if (indivisible || rows(parcels) <= limits.taskRows()) {
            double pairs = pairs(spec, parcels);
            double overload = Math.max((double) rows(parcels) / (double) limits.taskRows(), pairs / limits.taskPairs());
            if (indivisible || overload <= 1) {
                tiles.add(new Tile(parcels, pairs));
                rowsAffordable -= (double) rows(parcels);
                tooCoarse |= overload > TOLERATED_OVERLOAD;
                return;
            }
        }
        for (List<ShuffleBlock> half : Chunking.halves(parcels.on(larger))) {
            halve(Both.of(side -> side == larger ? half : parcels.on(side)));
        }
    }

    /** The side's parcels whose best value in each bound passes against the other side's best. */
    private List<ShuffleBlock> canMatch(Side side, Both<List<ShuffleBlock>> parcels) {
        List<ShuffleBlock> kept = new ArrayList<>(parcels.on(side));
        for (int i = 0; i < band.bounds().size(); i++) {
            int index = i;
            Band.Bound bound = band.bounds().get(index);
            boolean lesser = side == bound.lesser();
            long otherBest = parcels.on(side.other()).stream()
                    .mapToLong(parcel -> best(parcel, index, !lesser))
                    .reduce(lesser ? Math::max : Math::min)
                    .orElseThrow();
            kept.removeIf(parcel -> !bound.holds(side, best(parcel, index, lesser), otherBest));
        }
        return kept;
    }

    private static long best(ShuffleBlock parcel, int bound, boolean lesser) {
        return (lesser ? parcel.spread().least() : parcel.spread().greatest())[bound];
    }

    private static Side largerDivisibleSide(Both<List<ShuffleBlock>> parcels) {
        Both<Long> bytes = parcels.map(
                each -> each.size() == 1 ? 0 : ShuffleCounts.total(each).bytes());
        return bytes.left() >= bytes.right() ? LEFT : RIGHT;
    }

    private static long rows(Both<List<ShuffleBlock>> parcels) {
        return ShuffleCounts.total(parcels.left()).rows()
                + ShuffleCounts.total(parcels.right()).rows();
    }

    private static BigInteger area(Both<List<ShuffleBlock>> parcels) {
        Both<BigInteger> rows =
                parcels.map(each -> BigInteger.valueOf(ShuffleCounts.total(each).rows()));
        return rows.left().multiply(rows.right());
    }
}
