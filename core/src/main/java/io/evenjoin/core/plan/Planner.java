package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.Routes.HotRoute;
import io.evenjoin.core.shuffle.Routes.SubPartitions;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides the {@link Routes} of a round: how many buckets there are, which keys are hot, and into how many
 * sub-partitions the mappers divide them. Only this rests on estimates. {@code Tiler} lays out the tiles afterwards,
 * from what the mappers counted.
 *
 * @param rowBytes the estimated size of a row of each side
 */
public record Planner(JoinSpec spec, Both<Double> rowBytes) {
    /**
     * A shuffle block should be a quarter of a chunk, so that blocks can be grouped into even chunks whatever the exact
     * counts are.
     */
    private static final int BLOCKS_PER_CHUNK = 4;

    /** The shuffle may send 1.5 times a hash join's bytes. Replication may add 45%; 5% is kept for later rounds. */
    private static final double MAX_REPLICATED = 0.45;

    /**
     * The tile sizes to try, in eighths of a core's load. They do not divide a core's load evenly, because a few tiles
     * more than exactly two or four for each core would be very uneven.
     */
    private static final List<Integer> TILE_SIZES = List.of(1, 3, 5);

    /**
     * The size of a bucket that is fastest to route and join. A few wide rows are still worth buckets of half that
     * size.
     */
    private static final long BUCKET_BYTES = 48 << 20;

    /**
     * The fastest size of a bucket when blocks cross the network. It is larger, because each block then costs a round
     * trip.
     */
    private static final long REMOTE_BUCKET_BYTES = 3 * BUCKET_BYTES;

    /**
     * Each bucket costs every mapper a shuffle block. Beyond this many buckets, that outweighs the gain from small
     * ones.
     */
    private static final int CHEAP_BUCKETS = 1000;

    private static final int BUCKETS_FOR_NEWCOMERS = 128;

    /** A bucket has a few blocks from each core. With this many rows in them, their fixed costs hardly count. */
    private static final int CHEAP_ROWS_PER_CORE = 8192;

    /** The fewest buckets for each core in a later round. Deferred rows may be few and still have many pairs. */
    private static final int MIN_LATER_BUCKETS = 4;

    public Routes firstRound(Profile profile) {
        int buckets = buckets(profile);
        BandPlanner band = new BandPlanner(spec, profile);
        double pairs = profile.keys().stream().mapToDouble(band::pairs).sum();
        TaskLimits limits = TaskLimits.of(
                spec, buckets, profile.rows().left() + profile.rows().right(), pairs);
        List<KeyCount> hotKeys = new HotKeySelector(spec, band, limits, profile.unseenRows()).of(profile.keys());
        return routes(1, buckets, hotKeys, band.boundaries(hotKeys, limits), Set.of(), new long[0], limits);
    }

    /**
     * Returns the routes for the rows that the previous round deferred.
     *
     * @param boundaries the range boundaries of the keys that are range-partitioned, by hash
     * @param reduced the hashes of the keys whose routes are {@link Routes.Reduced}
     * @param joinedBelow see {@link Routes}
     */
    public Routes laterRound(
            int round,
            List<KeyCount> keys,
            Map<Long, Both<long[]>> boundaries,
            Set<Long> reduced,
            long[] joinedBelow,
            TaskLimits limits) {
        int buckets = Math.max(
                joinedBelow.length,
                Math.min(
                        MIN_LATER_BUCKETS * spec.tuning().cores(), spec.tuning().maxBuckets()));
        boolean allJoined = Arrays.stream(joinedBelow).allMatch(rank -> rank == KeyOrder.END);
        return routes(round, allJoined ? 0 : buckets, keys, boundaries, reduced, joinedBelow, limits);
    }

    /**
     * Estimates the rows on each side of one of this key's tiles. A narrow band has few tiles, all along the diagonal.
     *
     * @param passingPairs the key's pairs that pass the join's condition
     */
    public Both<Double> tileRows(KeyCount key, double passingPairs, TaskLimits limits) {
        Both<Grid.Size> sizes = sizes(key);
        Grid grid = Grid.of(sizes.left(), sizes.right(), (double) key.leftRows() * (double) key.rightRows(), limits);
        double alongBand = Math.max(
                passingPairs / limits.taskPairs(),
                (double) (key.leftRows() + key.rightRows()) / (double) limits.taskRows());
        double most = spec.band().exists() ? Math.max(1, alongBand) : Double.POSITIVE_INFINITY;
        return Both.of(side -> (double) key.rows(side) / Math.min(most, grid.chunks(side)));
    }

    /** Returns the most rows that a shuffle block of this side of the key should have. */
    public long blockRows(KeyCount key, Side side, TaskLimits limits) {
        return Math.max(1, key.rows(side) / grid(key, limits).chunks(side) / BLOCKS_PER_CHUNK);
    }

    /**
     * Returns the limits for these keys' tiles, raised if that keeps the job within 1.5 times the bytes of a plain hash
     * shuffle. Tiles four times as large replicate half as many bytes, but are harder to place evenly, so they grow no
     * more than they must. Each narrower join adds its own allowance, since it has no shuffle.
     */
    public TaskLimits limitsForReplication(TaskLimits limits, Collection<KeyCount> keys, double inputBytes) {
        return TILE_SIZES.stream()
                .map(limits::withPairsTimes)
                .filter(grown -> keys.stream()
                                .mapToDouble(key -> replicatedBytes(key, grown))
                                .sum()
                        <= MAX_REPLICATED * inputBytes * (1 + spec.narrowerJoins()))
                .findFirst()
                .orElse(limits);
    }

    private double replicatedBytes(KeyCount key, TaskLimits limits) {
        Grid grid = grid(key, limits);
        return spec.packing().storesChunks() && spec.packs(key.leftRows(), key.rightRows())
                ? 0
                : Stream.of(Side.values())
                        .mapToDouble(side -> key.rows(side) * rowBytes.on(side) * (grid.chunks(side.other()) - 1))
                        .sum();
    }

    public Grid grid(KeyCount key, TaskLimits limits) {
        if (spec.packs(key.leftRows(), key.rightRows())) {
            Both<Integer> chunks = Both.of(side -> (int) ((key.rows(side) - 1) / limits.taskRows() + 1));
            return new Grid(chunks.left(), chunks.right());
        }
        Both<Grid.Size> sizes = sizes(key);
        return Grid.of(sizes.left(), sizes.right(), pairs(key), limits);
    }

    private Both<Grid.Size> sizes(KeyCount key) {
        return Both.of(side -> new Grid.Size(key.rows(side), key.rows(side) * rowBytes.on(side)));
    }

    private Routes routes(
            int round,
            int buckets,
            List<KeyCount> keys,
            Map<Long, Both<long[]>> boundaries,
            Set<Long> reduced,
            long[] joinedBelow,
            TaskLimits limits) {
        List<HotRoute> hotRoutes = new ArrayList<>();
        Routes.ByPosition leftNulls = nullKeys(round, Side.LEFT, buckets, limits);
        Routes.ByPosition rightNulls = nullKeys(round, Side.RIGHT, buckets + leftNulls.count(), limits);
        int partitions = buckets + leftNulls.count() + rightNulls.count();
        for (KeyCount key : keys) {
            SubPartitions left = subPartitions(key, Side.LEFT, partitions, boundaries, reduced, limits);
            SubPartitions right =
                    subPartitions(key, Side.RIGHT, partitions + left.count(), boundaries, reduced, limits);
            hotRoutes.add(new HotRoute(key.hash(), new Both<>(left, right)));
            partitions += left.count() + right.count();
        }
        return new Routes(round, buckets, new Both<>(leftNulls, rightNulls), hotRoutes, partitions, joinedBelow);
    }

    /**
     * Divides the null keys that one mapper finds, so that several tasks can pad them. They are cut as finely as the
     * tasks are, which with narrower joins is far finer than the scan. The first round pads them all.
     */
    private Routes.ByPosition nullKeys(int round, Side side, int firstPartition, TaskLimits limits) {
        int count = round == 1 && spec.type().keepsUnmatched(side)
                ? Math.min(
                        spec.tuning().maxFanOut(),
                        2 * TaskLimits.tasks(spec) / spec.tuning().cores())
                : 1;
        return new Routes.ByPosition(firstPartition, count, Math.max(1, limits.taskRows() / 2));
    }

    private SubPartitions subPartitions(
            KeyCount key,
            Side side,
            int firstPartition,
            Map<Long, Both<long[]>> boundaries,
            Set<Long> reduced,
            TaskLimits limits) {
        if (reduced.contains(key.hash())) {
            return new Routes.Reduced(firstPartition);
        }
        if (boundaries.containsKey(key.hash())) {
            return new Routes.ByRange(firstPartition, boundaries.get(key.hash()).on(side));
        }
        if (grid(key, limits).chunks(side) == 1) {
            return new Routes.ByPosition(firstPartition, 1, Long.MAX_VALUE);
        }
        long runRows = blockRows(key, side, limits);
        long runs = (key.rows(side) + runRows - 1) / runRows;
        return new Routes.ByPosition(
                firstPartition, (int) Math.min(runs, spec.tuning().maxFanOut()), runRows);
    }

    /**
     * Chooses the number of buckets: enough that each fits in memory and every core gets several, but no more, because
     * the shuffle has a block for every mapper and bucket. A bucket that is still too large is partitioned again by its
     * task.
     */
    private int buckets(Profile profile) {
        int cores = spec.tuning().cores();
        long rows = profile.rows().left() + profile.rows().right();
        double bytes = profile.rows().left() * rowBytes.left() + profile.rows().right() * rowBytes.right();
        double forMemory = bytes / (double) (spec.tuning().taskMemoryBytes() / 4 + 1);
        double fastest = spec.tuning().workers() > 1 && !spec.tuning().fixedOrder()
                ? bytes / REMOTE_BUCKET_BYTES
                : Math.max(bytes / BUCKET_BYTES, 8 * cores);
        double forSpeed = Math.min(fastest, CHEAP_BUCKETS);
        double forBalance = Math.max(Math.max(2 * cores, Math.min(4 * cores, 2 * CHEAP_BUCKETS)), forClaims(rows));
        double wanted = Math.min(
                Math.max(Math.max(forSpeed, forBalance), forMemory),
                spec.tuning().maxBuckets());
        long worthwhile = Math.max(
                rows / spec.tuning().minTaskRows(), (long) Math.ceil(Math.max(forMemory, 2 * bytes / BUCKET_BYTES)));
        return (int) Math.max(1, Math.min((long) Math.ceil(wanted / cores) * cores, worthwhile));
    }

    /**
     * Cores that claim their buckets finish within one bucket of each other, and more cores may come. So a cluster gets more
     * buckets, as far as their blocks stay large.
     */
    private double forClaims(long rows) {
        int cores = spec.tuning().cores();
        int wanted = Math.min(Math.max(8 * cores, BUCKETS_FOR_NEWCOMERS), CHEAP_BUCKETS);
        return spec.tuning().workers() > 1 && !spec.tuning().fixedOrder()
                ? Math.min(wanted, (double) rows / cores / CHEAP_ROWS_PER_CORE)
                : 0;
    }

    Comparator<KeyCount> heaviestFirst() {
        return Comparator.comparingDouble(this::weight).reversed().thenComparingLong(KeyCount::hash);
    }

    double pairs(KeyCount key) {
        return spec.pairs(key.leftRows(), key.rightRows());
    }

    private double weight(KeyCount key) {
        return (double) key.leftRows() + (double) key.rightRows() + pairs(key);
    }
}
