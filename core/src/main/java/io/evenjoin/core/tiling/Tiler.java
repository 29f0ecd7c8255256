package io.evenjoin.core.tiling;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.Grid;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lays out a hot key's tiles from the exact counts of its shuffle blocks.
 *
 * <pre>
 *   hot in both: the tree join     hot in one: broadcast              hot in one: partial replication
 *
 *            R1   R2               worker 1:  its own L x all R       L1 x all R
 *      L1  | t1 | t2 |             worker 2:  its own L x all R       L2 x all R
 *      L2  | t3 | t4 |             worker 3:  its own L x all R
 *
 *   Both sides are replicated.     Only R moves, to every worker.     Both move, to a few workers.
 * </pre>
 *
 * {@link BroadcastPolicy} chooses between the last two. A key whose blocks are too large for its grid is repartitioned
 * in the next round. {@link BandTiler} takes the keys of a join with a band, and {@link AsOfTiler} those of an as-of
 * join.
 *
 * @param farKeys the hashes of the keys whose left rows have found no partner among the nearest right rows
 */
public record Tiler(
        Planner planner, TaskLimits limits, ShuffleCounts counts, BroadcastPolicy broadcasts, Set<Long> farKeys) {
    private static final int TOLERATED_OVERLOAD = 2;

    /** So many keys are laid out at once. Later ones then know whether a broadcast is still possible. */
    private static final int KEYS_AT_ONCE = 128;

    /** Fewer blocks are laid out in about the time that it takes to start threads. */
    private static final int MIN_PARALLEL_BLOCKS = 10_000;

    /** A key's tiling, and a cheaper one by broadcast, which is null if there is none. */
    private record Options(Tiling plain, Supplier<Tiling> broadcast, int requests) {
        Options(Tiling plain) {
            this(plain, null, 0);
        }
    }

    /**
     * Decides what this round does with each hot key that has rows on both sides. The keys are laid out in parallel, and
     * the result is as if they were taken one by one, in their order.
     */
    public Map<KeyCount, Tiling> tile(Map<KeyCount, Both<List<ShuffleBlock>>> blocksByKey) {
        List<KeyCount> keys = blocksByKey.keySet().stream()
                .filter(key -> key.leftRows() > 0 && key.rightRows() > 0)
                .toList();
        Map<KeyCount, Tiling> tilings = new HashMap<>();
        for (int from = 0; from < keys.size(); from += KEYS_AT_ONCE) {
            List<KeyCount> some = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
            long blocks = some.stream()
                    .map(blocksByKey::get)
                    .mapToLong(
                            sides -> (long) sides.left().size() + sides.right().size())
                    .sum();
            List<Options> options = (blocks < MIN_PARALLEL_BLOCKS ? some.stream() : some.parallelStream())
                    .map(key -> options(key, blocksByKey.get(key).map(List::copyOf)))
                    .toList();
            for (int index = 0; index < some.size(); index++) {
                Options ofKey = options.get(index);
                boolean admitted = ofKey.broadcast() != null && broadcasts.admit(ofKey.requests());
                tilings.put(some.get(index), admitted ? ofKey.broadcast().get() : ofKey.plain());
            }
        }
        return tilings;
    }

    private Options options(KeyCount key, Both<List<ShuffleBlock>> blocks) {
        TaskLimits ofKey = limits.forKey(ShuffleCounts.total(blocks.left())
                .plus(ShuffleCounts.total(blocks.right()))
                .volume());
        if (planner.spec().band().asOf()) {
            return new Options(
                    new AsOfTiler(planner.spec(), ofKey, counts, key, farKeys.contains(key.hash())).tile(blocks));
        }
        if (planner.spec().band().exists()) {
            return new Options(new BandTiler(planner.spec(), ofKey, counts).tile(key, blocks));
        }
        Grid grid = planner.grid(key, limits);
        if (isTooHeavy(key, grid, chunks(blocks, grid)) && canBeRepartitioned(key, grid, blocks)) {
            return new Options(new Tiling.RepartitionByPosition());
        }
        return options(key, blocks, planner.grid(key, ofKey));
    }

    private Options options(KeyCount key, Both<List<ShuffleBlock>> blocks, Grid grid) {
        Both<Chunking> chunks = chunks(blocks, grid);
        Side hot = key.leftRows() >= key.rightRows() ? LEFT : RIGHT;
        KeyPath path = grid.path(key);
        if (planner.spec().packing().storesChunks()
                && planner.spec().packs(key.leftRows(), key.rightRows())
                && counts.isOneKey(key.hash())) {
            return new Options(new PackedKeyPlanner(limits, counts).plan(key, path, blocks));
        }
        Tiling plain = tiling(key, path, chunks, Optional.empty());
        OptionalInt requests = path == KeyPath.HOT_IN_ONE ? broadcasts.requests(blocks.on(hot)) : OptionalInt.empty();
        if (requests.isPresent()) {
            Chunking inPlace = Chunking.inPlace(blocks.on(hot), limits.input(idealRows(key, grid, hot)), counts);
            if (BroadcastPolicy.pays(blocks.on(hot), blocks.on(hot.other()), inPlace, chunks.on(hot))) {
                Both<Chunking> broadcast = Both.of(side -> side == hot ? inPlace : chunks.on(side));
                return new Options(plain, () -> tiling(key, path, broadcast, Optional.of(hot)), requests.getAsInt());
            }
        }
        return new Options(plain);
    }

    /** Returns how many candidate pairs a key's tiles will examine. */
    public static double pairs(JoinSpec spec, KeyCount key, Both<List<ShuffleBlock>> blocks, Set<Long> farKeys) {
        return spec.band().exists()
                ? BandTiler.pairs(spec, blocks, AsOfTiler.mostCandidates(spec, farKeys.contains(key.hash())))
                : spec.pairs(key.leftRows(), key.rightRows());
    }

    /** Returns range boundaries for a key under a band. */
    public static Both<long[]> ranges(JoinSpec spec, Both<List<ShuffleBlock>> blocks, TaskLimits limits) {
        return BandTiler.repartition(spec, blocks, limits, spec.mostCandidates())
                .boundaries();
    }

    private Tiling tiling(KeyCount key, KeyPath path, Both<Chunking> chunks, Optional<Side> stays) {
        Both<Boolean> shared = Both.of(side -> chunks.on(side.other()).count() > 1);
        List<Task> tiles = new ArrayList<>();
        for (List<ShuffleBlock> left : chunks.left().chunks()) {
            for (List<ShuffleBlock> right : chunks.right().chunks()) {
                Fetch fetch = counts.fetch(new Both<>(left, right));
                double pairs = planner.spec()
                        .pairs(
                                fetch.expected().left().rows(),
                                fetch.expected().right().rows());
                List<String> location = stays.map(side ->
                                List.of(counts.location(side.of(left, right).get(0))))
                        .orElseGet(() -> onlyLocation(left, right));
                tiles.add(Task.of(new WorkUnit.Chunks(fetch, path, shared), pairs, location));
            }
        }
        HotKey report = counts.describe(key, path, stays.isPresent(), chunks.map(Chunking::count));
        return new Tiling.Tiles(report, shared, tiles, BigInteger.ZERO);
    }

    /**
     * Returns the location of a tile whose blocks all come from one mapper, as those of a key that a bucket deferred
     * do. Such a tile need not move again.
     */
    private List<String> onlyLocation(List<ShuffleBlock> left, List<ShuffleBlock> right) {
        int mapper = left.get(0).id().mapper();
        boolean together = Stream.concat(left.stream(), right.stream())
                .allMatch(each -> each.id().mapper() == mapper);
        return together ? List.of(counts.location(left.get(0))) : List.of();
    }

    private boolean isTooHeavy(KeyCount key, Grid grid, Both<Chunking> chunks) {
        Both<Long> largest = chunks.map(Chunking::largestRows);
        long idealRows = idealRows(key, grid, LEFT) + idealRows(key, grid, RIGHT);
        return planner.spec().pairs(largest.left(), largest.right()) > TOLERATED_OVERLOAD * limits.taskPairs()
                || largest.left() + largest.right() > TOLERATED_OVERLOAD * Math.max(limits.taskRows(), idealRows);
    }

    /**
     * Whether repartitioning would make the blocks smaller. It is false once no block is over twice its target size,
     * which ends the rounds.
     */
    private boolean canBeRepartitioned(KeyCount key, Grid grid, Both<List<ShuffleBlock>> blocks) {
        for (Side side : Side.values()) {
            long wanted = planner.blockRows(key, side, limits);
            if (grid.chunks(side) > 1 && blocks.on(side).stream().anyMatch(each -> each.rows() > 2 * wanted)) {
                return true;
            }
        }
        return false;
    }

    private static Both<Chunking> chunks(Both<List<ShuffleBlock>> blocks, Grid grid) {
        return Both.of(side -> Chunking.even(blocks.on(side), grid.chunks(side)));
    }

    private static long idealRows(KeyCount key, Grid grid, Side side) {
        return (key.rows(side) + grid.chunks(side) - 1) / grid.chunks(side);
    }
}
