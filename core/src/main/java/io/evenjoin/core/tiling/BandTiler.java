package io.evenjoin.core.tiling;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.BandSample;
import io.evenjoin.core.plan.Grid;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Lays out one hot key's tiles under a band, by recursive halving: it drops the shuffle blocks that cannot match the
 * other side, and if the rest is too large for a task, it divides the larger side in two.
 *
 * <pre>
 *               right, by time
 *             +---+
 *    left,    | t |
 *    by time  +---+---+---+
 *                 | t | t |     A burst of equal times has several sub-partitions,
 *                 | t | t |     and so becomes a small full grid.
 *                 +---+---+---+
 *                         | t |
 *                         +---+
 * </pre>
 *
 * Blocks from sorted files, or from the ranges that the profile gave the key, make such a diagonal at once. Any others
 * all span the whole range, and would give a full grid; that is noticed early, and the key is range-partitioned in the
 * next round.
 */
final class BandTiler {
    private static final int ESTIMATE_SAMPLE = 2048;
    private static final int BOUNDARY_SAMPLE = 1 << 16;

    /** Tiles may read each row this many times, beyond what their pairs justify. */
    static final int TOLERATED_COPIES = 3;

    /**
     * The rows that tiles may read for each task's worth of pairs, in edges of a square tile. An ideal tile, all of
     * whose pairs match, reads two edges.
     */
    private static final int TOLERATED_EDGES = 8;

    static final int TOLERATED_OVERLOAD = 2;

    /** Range partitioning cannot separate long intervals, so from this round on any layout is accepted. */
    static final int LAST_ROUND = 5;

    private final JoinSpec spec;
    private final Band band;
    private final TaskLimits limits;
    private final ShuffleCounts counts;
    private final List<TileBlocks> tiles = new ArrayList<>();
    private BigInteger prunedPairs = BigInteger.ZERO;
    private double rowsAffordable;
    private boolean tooCoarse;

    private record TileBlocks(Both<List<ShuffleBlock>> blocks, double pairs) {}

    BandTiler(JoinSpec spec, TaskLimits limits, ShuffleCounts counts) {
        this.spec = spec;
        this.limits = spec.band().alternatives().isEmpty() ? limits : forSquareTiles(limits);
        this.counts = counts;
        band = spec.band();
    }

    /** With alternatives a tile costs only its rows, however wide the band is. So it may have as many as a product's tile. */
    private static TaskLimits forSquareTiles(TaskLimits limits) {
        double factor = Math.max(1, 2 * Math.sqrt(limits.taskPairs()) / (double) limits.taskRows());
        return new TaskLimits(
                (long) (factor * (double) limits.taskRows()),
                limits.taskPairs(),
                limits.minTaskRows(),
                limits.taskInput().times(factor),
                limits.taskLoad());
    }

    /** Estimates the pairs within the band, from the blocks' samples. */
    private static double pairs(JoinSpec spec, Both<List<ShuffleBlock>> blocks) {
        return pairs(spec, blocks, Double.POSITIVE_INFINITY);
    }

    /** @param mostCandidates for each left row */
    static double pairs(JoinSpec spec, Both<List<ShuffleBlock>> blocks, double mostCandidates) {
        if (!spec.visitsPairs() || blocks.left().isEmpty() || blocks.right().isEmpty()) {
            return 0;
        }
        if (spec.isPlainAsOf()) {
            return (double) ShuffleCounts.total(blocks.left()).rows();
        }
        Both<BandSample> samples = Both.of(side -> BandSample.of(spec.band(), side, blocks.on(side), ESTIMATE_SAMPLE));
        return samples.left().pairs(samples.right(), mostCandidates);
    }

    /** Puts a key's blocks in the order of the band's first bound. */
    static Both<List<ShuffleBlock>> inOrder(KeyCount key, Both<List<ShuffleBlock>> blocks, ShuffleCounts counts) {
        // Range sub-partitions are in order already. Within each, the blocks stay in the mappers' order, so that they
        // can be fetched as one span.
        return counts.routes().isRangePartitioned(key.hash())
                ? blocks
                : blocks.map(each -> each.stream()
                        .sorted(Comparator.comparingLong(
                                block -> block.bandStats().least()[0]))
                        .toList());
    }

    /** Returns the decision to range-partition a key in the next round, at boundaries from its blocks' samples. */
    static Tiling.RepartitionByRange repartition(
            JoinSpec spec, Both<List<ShuffleBlock>> blocks, TaskLimits limits, double mostCandidates) {
        Both<BandSample> samples = Both.of(side -> BandSample.of(spec.band(), side, blocks.on(side), BOUNDARY_SAMPLE));
        int maxSubPartitions = spec.tuning().maxFanOut() * spec.tuning().maxFanOut();
        return new Tiling.RepartitionByRange(
                BandSample.boundaries(spec, samples, limits, Both.of(side -> maxSubPartitions), mostCandidates));
    }

    Tiling tile(KeyCount key, Both<List<ShuffleBlock>> unsorted) {
        Both<List<ShuffleBlock>> blocks = inOrder(key, unsorted, counts);
        rowsAffordable = TOLERATED_COPIES * (double) rows(blocks)
                + TOLERATED_EDGES * pairs(spec, blocks) / Math.sqrt(limits.taskPairs());
        Both<List<ShuffleBlock>> needed = new Both<>(blocks.left(), neededOnRight(key, blocks.right()));
        prunedPairs = area(blocks).subtract(area(needed));
        halve(needed);
        if (needsRepartitioning()) {
            return repartition(spec, blocks, limits, spec.mostCandidates());
        }
        KeyPath path = new Grid(1, 1).path(key);
        boolean whole = tiles.size() == 1 && prunedPairs.signum() == 0;
        Both<Boolean> shared = Both.of(side -> !whole);
        List<Task> tasks = tiles.stream()
                .map(tile -> Task.of(
                        new WorkUnit.Chunks(counts.fetch(tile.blocks()), path, shared), tile.pairs(), List.of()))
                .toList();
        Both<Integer> chunks = Both.of(side -> (int)
                tiles.stream().map(tile -> tile.blocks().on(side)).distinct().count());
        HotKey report = counts.describe(key, path, /* broadcast= */ false, chunks);
        return new Tiling.Tiles(report, shared, tasks, prunedPairs);
    }

    /**
     * Returns the right blocks that are needed. A semi or anti join with just one inequality needs only the block with
     * the most extreme value: a left row that matches any row matches that one. If it is a rank that several values
     * share, any block with that rank may have the value.
     */
    private List<ShuffleBlock> neededOnRight(KeyCount key, List<ShuffleBlock> right) {
        if (spec.visitsPairs() || band.bounds().size() > 1 || !counts.isOneKey(key.hash())) {
            return right;
        }
        boolean lesser = band.bounds().get(0).lesser() == RIGHT;
        Comparator<ShuffleBlock> ascending = Comparator.comparingLong(block -> best(block, 0, lesser));
        ShuffleBlock extreme = lesser ? Collections.min(right, ascending) : Collections.max(right, ascending);
        long value = best(extreme, 0, lesser);
        return spec.filtered() && Band.isShared(value)
                ? right.stream()
                        .filter(block -> best(block, 0, lesser) == value)
                        .toList()
                : List.of(extreme);
    }

    private boolean needsRepartitioning() {
        return (tooCoarse || rowsAffordable < 0) && counts.routes().round() < LAST_ROUND;
    }

    private void halve(Both<List<ShuffleBlock>> all) {
        Both<List<ShuffleBlock>> blocks = Both.of(side -> canMatch(band, side, all));
        prunedPairs = prunedPairs.add(area(all).subtract(area(blocks)));
        if (blocks.left().isEmpty() || blocks.right().isEmpty() || needsRepartitioning()) {
            return;
        }
        Side larger = largerDivisibleSide(blocks);
        boolean indivisible = blocks.on(larger).size() == 1;
        // Estimating pairs takes most of the planning time, and is skipped if the rows alone are too many.
        if (indivisible || rows(blocks) <= limits.taskRows()) {
            double pairs = pairs(spec, blocks);
            double overload = Math.max((double) rows(blocks) / (double) limits.taskRows(), pairs / limits.taskPairs());
            boolean tooWide = ShuffleCounts.total(blocks.on(larger)).volume().exceeds(limits.input(limits.taskRows()));
            if (indivisible || (overload <= 1 && !tooWide)) {
                tiles.add(new TileBlocks(blocks, pairs));
                rowsAffordable -= (double) rows(blocks);
                tooCoarse |= overload > TOLERATED_OVERLOAD;
                return;
            }
        }
        for (List<ShuffleBlock> half : Chunking.halves(blocks.on(larger))) {
            halve(Both.of(side -> side == larger ? half : blocks.on(side)));
        }
    }

    /**
     * Returns the side's blocks that may match: in each bound, their best value passes against the other side's best.
     */
    static List<ShuffleBlock> canMatch(Band band, Side side, Both<List<ShuffleBlock>> blocks) {
        List<ShuffleBlock> kept = new ArrayList<>(blocks.on(side));
        for (int i = 0; i < band.bounds().size(); i++) {
            int index = i;
            Band.Bound bound = band.bounds().get(index);
            boolean lesser = side == bound.lesser();
            long otherBest = blocks.on(side.other()).stream()
                    .mapToLong(block -> best(block, index, !lesser))
                    .reduce(lesser ? Math::max : Math::min)
                    .orElseThrow();
            kept.removeIf(block -> !bound.holds(side, best(block, index, lesser), otherBest));
        }
        return kept;
    }

    static long best(ShuffleBlock block, int bound, boolean lesser) {
        return (lesser ? block.bandStats().least() : block.bandStats().greatest())[bound];
    }

    private static Side largerDivisibleSide(Both<List<ShuffleBlock>> blocks) {
        Both<Long> bytes = blocks.map(
                each -> each.size() == 1 ? 0 : ShuffleCounts.total(each).bytes());
        return bytes.left() >= bytes.right() ? LEFT : RIGHT;
    }

    static long rows(Both<List<ShuffleBlock>> blocks) {
        return ShuffleCounts.total(blocks.left()).rows()
                + ShuffleCounts.total(blocks.right()).rows();
    }

    static BigInteger area(Both<List<ShuffleBlock>> blocks) {
        Both<BigInteger> rows =
                blocks.map(each -> BigInteger.valueOf(ShuffleCounts.total(each).rows()));
        return rows.left().multiply(rows.right());
    }
}
