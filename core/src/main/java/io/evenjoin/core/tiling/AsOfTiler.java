package io.evenjoin.core.tiling;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Both;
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
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Lays out one hot key's tiles in an as-of join. It halves only the left side, and gives each chunk every right block
 * that can hold one of its partners. So a left row is in one tile, which finds its partner or pads it.
 *
 * <pre>
 *   time ------------------------------------------------------&gt;
 *   left chunk                          [-----------]
 *   right blocks    [---]  [-----]  [-]   [---]  [------]  [---]
 *                   too early         ^   needed           too late
 *                                     |
 *                   this row matches the whole chunk, so no earlier one is nearest
 * </pre>
 *
 * The blocks' least and greatest values are those of real rows, so this is exact. Under most filters, or if two keys
 * share the route, no row is known to match, and no block is too early. If a tile then needs too many right rows, they
 * are cut into parts for a {@link io.evenjoin.core.join.SemiJoinReduction}, and the next round has the same tiles with
 * what is left of them.
 */
final class AsOfTiler {
    /**
     * A left chunk is halved to shorten its right side only if one half needs less than this fraction of the right
     * rows.
     */
    private static final double MAX_KEPT_BY_HALF = 0.75;

    private final JoinSpec spec;
    private final Band band;
    private final TaskLimits limits;
    private final ShuffleCounts counts;
    private final KeyCount key;
    private final boolean knowsMatches;
    private final boolean isReduced;
    private final List<Both<List<ShuffleBlock>>> tiles = new ArrayList<>();
    private long rowsAffordable;
    private boolean tooCoarse;

    AsOfTiler(JoinSpec spec, TaskLimits limits, ShuffleCounts counts, KeyCount key) {
        this.spec = spec;
        this.limits = limits;
        this.counts = counts;
        this.key = key;
        band = spec.band();
        knowsMatches = (!spec.filtered() || band.rejects() != Band.Rejects.ANY) && counts.isOneKey(key.hash());
        isReduced = counts.routes().isReduced(key.hash());
    }

    Tiling tile(Both<List<ShuffleBlock>> unsorted) {
        Both<List<ShuffleBlock>> blocks = isReduced ? unsorted : BandTiler.inOrder(key, unsorted, counts);
        if (isReduced) {
            addReducedTiles(blocks);
        } else {
            rowsAffordable = BandTiler.TOLERATED_COPIES * BandTiler.rows(blocks);
            halve(tileOf(blocks.left(), blocks.right()));
        }
        if (needsRepartitioning()) {
            return BandTiler.repartition(spec, blocks, limits);
        }
        List<Tiling.TileParts> inParts = tiles.stream()
                .map(tile -> new Tiling.TileParts(tile.left(), Chunking.even(tile.right(), rightParts(tile))))
                .toList();
        if (inParts.stream().anyMatch(tile -> tile.right().count() > 1)) {
            return new Tiling.Reduce(inParts);
        }
        KeyPath path = new Grid(1, 1).path(key);
        Both<Boolean> shared = new Both<>(false, true);
        List<Task> tasks = tiles.stream()
                .map(tile -> Task.of(
                        new WorkUnit.Chunks(counts.fetch(tile), path, shared), BandTiler.pairs(spec, tile), List.of()))
                .toList();
        int rightChunks = (int) tiles.stream().map(Both::right).distinct().count();
        HotKey report = counts.describe(key, path, /* broadcast= */ false, new Both<>(tiles.size(), rightChunks));
        BigInteger pruned = tiles.stream().map(BandTiler::area).reduce(BandTiler.area(blocks), BigInteger::subtract);
        return new Tiling.Tiles(report, shared, tasks, pruned);
    }

    private boolean needsRepartitioning() {
        return tooCoarse && counts.routes().round() < BandTiler.LAST_ROUND;
    }

    /** Finds the previous round's tiles again. Both sides' blocks are in the order of their mappers. */
    private void addReducedTiles(Both<List<ShuffleBlock>> blocks) {
        NavigableMap<Integer, Both<List<ShuffleBlock>>> byMapper = new TreeMap<>();
        blocks.left().forEach(left -> byMapper.put(left.id().mapper(), new Both<>(List.of(left), new ArrayList<>())));
        blocks.right()
                .forEach(right -> byMapper.floorEntry(right.id().mapper())
                        .getValue()
                        .right()
                        .add(right));
        tiles.addAll(byMapper.values());
    }

    /**
     * Returns the number of parts into which a tile's right side is cut for a reduction. Each part may keep one row for
     * every left row. So after a first reduction, a part has at least twice the left rows: it then loses half of its
     * rows, and the rounds must end.
     */
    private long rightParts(Both<List<ShuffleBlock>> tile) {
        double ofRight = overload(tile.right());
        Both<Long> rows = tile.map(blocks -> ShuffleCounts.total(blocks).rows());
        long most = isReduced ? Math.max(1, rows.right() / (2 * rows.left())) : Long.MAX_VALUE;
        return ofRight > BandTiler.TOLERATED_OVERLOAD ? Math.min((long) Math.ceil(ofRight), most) : 1;
    }

    private void halve(Both<List<ShuffleBlock>> tile) {
        if (needsRepartitioning()) {
            return;
        }
        double ofLeft = Math.max(
                overload(tile.left()), BandTiler.pairs(spec, tile) / limits.taskPairs() / (double) rightParts(tile));
        double ofRight = overload(tile.right());
        if (tile.left().size() > 1 && ofLeft + ofRight > 1) {
            List<Both<List<ShuffleBlock>>> halves = Chunking.halves(tile.left()).stream()
                    .map(half -> tileOf(half, tile.right()))
                    .toList();
            if (ofLeft > 0.5 || halves.stream().anyMatch(half -> overload(half.right()) < MAX_KEPT_BY_HALF * ofRight)) {
                halves.forEach(this::halve);
                return;
            }
        }
        tiles.add(tile);
        rowsAffordable -= BandTiler.rows(tile);
        // If no block is ever too early, finer ranges cannot shorten the right side.
        boolean rangesHelp = knowsMatches || !counts.routes().isRangePartitioned(key.hash());
        tooCoarse |= ofLeft > BandTiler.TOLERATED_OVERLOAD
                || (rangesHelp && (ofRight > BandTiler.TOLERATED_OVERLOAD || rowsAffordable < 0));
    }

    /** Returns the size of these blocks, as a multiple of a task's input. */
    private double overload(List<ShuffleBlock> blocks) {
        return ShuffleCounts.total(blocks).volume().over(limits.input(limits.taskRows()));
    }

    /** Returns these left blocks with the right ones that they need. */
    private Both<List<ShuffleBlock>> tileOf(List<ShuffleBlock> left, List<ShuffleBlock> right) {
        List<ShuffleBlock> needed = BandTiler.canMatch(band, RIGHT, new Both<>(left, right));
        boolean backward = band.bounds().get(0).lesser() == RIGHT;
        nearestMatchOfAll(left, needed)
                .ifPresent(match -> needed.removeIf(block -> backward
                        ? block.bandStats().greatest()[0] < match
                        : block.bandStats().least()[0] > match));
        return new Both<>(left, needed);
    }

    /** Returns the nearest value of a right row that is known to match every one of the left rows. */
    private OptionalLong nearestMatchOfAll(List<ShuffleBlock> left, List<ShuffleBlock> right) {
        if (!knowsMatches || left.stream().anyMatch(this::mayBeFiltered)) {
            return OptionalLong.empty();
        }
        Band.Bound first = band.bounds().get(0);
        long[] hardest = new long[band.bounds().size()];
        for (int i = 0; i < hardest.length; i++) {
            int bound = i;
            hardest[i] = left.stream()
                    .mapToLong(block -> BandTiler.best(
                            block, bound, band.bounds().get(bound).lesser() != LEFT))
                    .reduce(band.bounds().get(bound).lesser() == LEFT ? Math::max : Math::min)
                    .orElseThrow();
        }
        return right.stream()
                .filter(block ->
                        hardest.length == 1 || (allPassSecondBound(block, hardest[1]) && !mayBeFiltered(block)))
                .flatMapToLong(block -> LongStream.of(
                        block.bandStats().least()[0], block.bandStats().greatest()[0]))
                .filter(value -> surelyHolds(first, value, hardest[0]))
                .reduce(first.lesser() == RIGHT ? Math::max : Math::min);
    }

    private boolean mayBeFiltered(ShuffleBlock block) {
        return spec.hasOpenFilter()
                && (block.bandStats().least()[1] == Long.MIN_VALUE
                        || block.bandStats().greatest()[1] == Long.MAX_VALUE);
    }

    private boolean allPassSecondBound(ShuffleBlock right, long leftValue) {
        Band.Bound second = band.bounds().get(1);
        return surelyHolds(second, BandTiler.best(right, 1, second.lesser() != RIGHT), leftValue);
    }

    private boolean surelyHolds(Band.Bound bound, long rightValue, long leftValue) {
        return bound.holds(RIGHT, rightValue, leftValue) && !(spec.filtered() && Band.isTie(rightValue, leftValue));
    }
}
