package io.evenjoin.core.tiling;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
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
import io.evenjoin.core.task.TileShare;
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
 * share the route, no row is known to match, and no block is too early.
 *
 * <p>Under a filter or a second bound, a tile then first gets only the nearest blocks, and a {@link WorkUnit.Horizon}. The few left rows that
 * find no partner there come again in a later round, with all the blocks. If a tile needs too many right rows, they
 * are cut into parts for a {@link io.evenjoin.core.join.SemiJoinReduction}, and the next round has the same tiles with
 * what is left of them.
 */
final class AsOfTiler {
    /**
     * A left chunk is halved to shorten its right side only if one half needs less than this fraction of the right
     * rows.
     */
    private static final double MAX_KEPT_BY_HALF = 0.75;

    /** Before its first left row, a tile has at least the smallest task's rows divided by this: by default, 1,024. */
    private static final int MARGINS_PER_SMALLEST_TASK = 4;

    private final JoinSpec spec;
    private final Band band;
    private final TaskLimits limits;
    private final ShuffleCounts counts;
    private final KeyCount key;
    private final boolean knowsMatches;
    private final boolean isReduced;
    private final boolean isFar;
    private final boolean triesNearest;
    private final double mostCandidates;
    private final List<NearestBlocks> tiles = new ArrayList<>();
    private long rowsAffordable;
    private boolean tooCoarse;

    /** @param isFar whether the key's left rows have found no partner among the nearest blocks */
    AsOfTiler(JoinSpec spec, TaskLimits limits, ShuffleCounts counts, KeyCount key, boolean isFar) {
        this(spec, limits, counts, key, isFar, mostCandidates(spec, isFar));
    }

    /**
     * @param isFar whether to give the tiles all the blocks that they may need, and not only the nearest
     * @param mostCandidates as counted for the limits. With more, no tile would ever be small enough.
     */
    private AsOfTiler(
            JoinSpec spec,
            TaskLimits limits,
            ShuffleCounts counts,
            KeyCount key,
            boolean isFar,
            double mostCandidates) {
        this.spec = spec;
        this.limits = limits;
        this.counts = counts;
        this.key = key;
        band = spec.band();
        knowsMatches = (!spec.filtered() || band.rejects() != Band.Rejects.ANY) && counts.isOneKey(key.hash());
        isReduced = counts.routes().isReduced(key.hash());
        this.isFar = isFar;
        // A few left rows make few tiles, so a horizon would save less than its further round costs.
        triesNearest = (spec.hasOpenFilter() || band.bounds().size() == 2)
                && !isFar
                && !isReduced
                && key.leftRows() > limits.minTaskRows() / MARGINS_PER_SMALLEST_TASK;
        this.mostCandidates = mostCandidates;
    }

    /** A far row has shown that the filter seldom passes for it. */
    static double mostCandidates(JoinSpec spec, boolean isFar) {
        return isFar ? Double.POSITIVE_INFINITY : spec.mostCandidates();
    }

    Tiling tile(Both<List<ShuffleBlock>> unsorted) {
        Both<List<ShuffleBlock>> blocks = isReduced ? unsorted : BandTiler.inOrder(key, unsorted, counts);
        if (isReduced) {
            addReducedTiles(blocks);
        } else {
            rowsAffordable = BandTiler.TOLERATED_COPIES * BandTiler.rows(blocks);
            halve(tileOf(blocks.left(), new NearestBlocks(band, blocks, List.of())));
        }
        if (needsRepartitioning()) {
            return BandTiler.repartition(spec, blocks, limits, mostCandidates);
        }
        List<Both<List<ShuffleBlock>>> fetched =
                tiles.stream().map(NearestBlocks::blocks).toList();
        if (triesNearest && fetched.stream().anyMatch(tile -> rightParts(tile) > 1)) {
            return new AsOfTiler(spec, limits, counts, key, /* isFar= */ true, mostCandidates).tile(unsorted);
        }
        List<Tiling.TileParts> inParts = fetched.stream()
                .map(tile -> new Tiling.TileParts(tile.left(), Chunking.even(tile.right(), rightParts(tile))))
                .toList();
        if (inParts.stream().anyMatch(tile -> tile.right().count() > 1)) {
            return new Tiling.Reduce(inParts);
        }
        KeyPath path = new Grid(1, 1).path(key);
        Both<Boolean> shared = new Both<>(false, true);
        List<Task> tasks = new ArrayList<>();
        for (NearestBlocks nearest : tiles) {
            Both<List<ShuffleBlock>> tile = nearest.blocks();
            WorkUnit.Horizon horizon = nearest.horizon(key.hash());
            tasks.add(Task.of(
                    new WorkUnit.Chunks(counts.fetch(tile), path, shared, TileShare.WHOLE, Volume.UNLIMITED, horizon),
                    BandTiler.pairs(spec, tile, mostCandidates),
                    List.of()));
        }
        int rightChunks = (int) fetched.stream().map(Both::right).distinct().count();
        HotKey report = counts.describe(key, path, /* broadcast= */ false, new Both<>(tiles.size(), rightChunks));
        BigInteger pruned = fetched.stream().map(BandTiler::area).reduce(BandTiler.area(blocks), BigInteger::subtract);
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
        byMapper.values().forEach(tile -> tiles.add(new NearestBlocks(band, tile, List.of())));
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

    private void halve(NearestBlocks nearest) {
        if (needsRepartitioning()) {
            return;
        }
        Both<List<ShuffleBlock>> tile = nearest.blocks();
        double ofLeft = Math.max(
                overload(tile.left()),
                BandTiler.pairs(spec, tile, mostCandidates) / limits.taskPairs() / (double) rightParts(tile));
        double ofRight = overload(tile.right());
        if (tile.left().size() > 1 && ofLeft + ofRight > 1) {
            List<NearestBlocks> halves = Chunking.halves(tile.left()).stream()
                    .map(half -> tileOf(half, nearest))
                    .toList();
            if (ofLeft > 0.5 || halves.stream().anyMatch(half -> overload(half.right()) < MAX_KEPT_BY_HALF * ofRight)) {
                halves.forEach(this::halve);
                return;
            }
        }
        tiles.add(nearest);
        rowsAffordable -= BandTiler.rows(tile);
        // If no block is ever too early, finer ranges cannot shorten the right side.
        boolean rangesHelp = (knowsMatches && !isFar)
                || !counts.routes().isRangePartitioned(key.hash())
                || (triesNearest && counts.routes().round() == 1);
        tooCoarse |= ofLeft > BandTiler.TOLERATED_OVERLOAD
                || (rangesHelp && (ofRight > BandTiler.TOLERATED_OVERLOAD || rowsAffordable < 0));
    }

    /** Returns the size of these blocks, as a multiple of a task's input. */
    private double overload(List<ShuffleBlock> blocks) {
        return ShuffleCounts.total(blocks).volume().over(limits.input(limits.taskRows()));
    }

    /** Returns these left blocks of a larger tile with the right ones that they need, or try first. */
    private NearestBlocks tileOf(List<ShuffleBlock> left, NearestBlocks larger) {
        List<ShuffleBlock> needed = BandTiler.canMatch(band, RIGHT, new Both<>(left, larger.right()));
        boolean backward = band.bounds().get(0).lesser() == RIGHT;
        nearestMatchOfAll(left, needed)
                .ifPresent(match -> needed.removeIf(block -> backward
                        ? block.bandStats().greatest()[0] < match
                        : block.bandStats().least()[0] > match));
        NearestBlocks tile = new NearestBlocks(band, new Both<>(left, needed), larger.beyond());
        if (!triesNearest) {
            return tile;
        }
        // A horizon may cost two more rounds, and a lazy join a second run of the tile, so it must save much.
        NearestBlocks near = tile.within(Math.max(1, limits.minTaskRows() / MARGINS_PER_SMALLEST_TASK));
        boolean saves = overload(tile.right()) - overload(near.right()) > 1;
        return saves || tile.horizon(key.hash()) != null ? near : tile;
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
