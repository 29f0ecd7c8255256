package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;

/**
 * The choice between routing the input at once and {@link TwoPassRouting}.
 *
 * @param ranges how many the first of two passes has; zero for one pass
 * @param routes those of round 1
 */
record RoutingPasses(int ranges, Routes routes) {
    private static final int MIN_MAPPERS_PER_CORE = 2;

    /** With fewer mappers in a group, merging their output does not pay. */
    private static final int MIN_MAPPERS_PER_GROUP = 8;

    /** A block's fixed cost is about that of routing 50 KB of rows again, measured by their size in memory. */
    private static final int SMALL_BLOCK_BYTES = 32 << 10;

    /** The most blocks of one pass, however large they are. Their counts are about a gigabyte of reports to the driver. */
    private static final double MAX_BLOCKS = 32e6;

    /** Likewise for the blocks of hot keys, which the driver holds and lays out one by one. */
    private static final double MAX_HOT_BLOCKS = 2e6;

    /** Two passes must divide the number of blocks by at least this. */
    private static final int MIN_GAIN = 2;

    private static final int MAX_REFINEMENT = 8;

    static RoutingPasses of(Planner planner, Profile profile, KeyRanges keys) {
        Tuning tuning = planner.spec().tuning();
        Both<Volume> sides = Both.of(side -> new Volume(1, planner.rowBytes().on(side))
                .times((double) profile.rows().on(side)));
        Volume input = sides.left().plus(sides.right());
        RoutingPasses one = new RoutingPasses(0, routes(planner, profile, keys));
        return switch (tuning.hostShuffle().mode()) {
            case OFF -> one.orByExecutor(input, tuning);
            case ALWAYS -> byHost(planner, profile, keys, input);
            case AUTO -> {
                double mappers =
                        (double) ScanTasks.count(sides.left(), 1, tuning) + ScanTasks.count(sides.right(), 1, tuning);
                if (mappers < (double) MIN_MAPPERS_PER_GROUP * groups(tuning)
                        || !one.hasTooManyBlocks(mappers, input, tuning)) {
                    yield one;
                }
                RoutingPasses two = byHost(planner, profile, keys, input);
                yield MIN_GAIN * two.blocks(mappers, tuning) <= one.blocks(mappers, tuning) ? two : one;
            }
        };
    }

    /** Plans a part of the keys as if the whole join had that many times more cores, so that each core gets enough units. */
    private static Routes routes(Planner planner, Profile profile, KeyRanges keys) {
        Tuning tuning = planner.spec().tuning();
        long times = Math.min(MAX_REFINEMENT, Math.round(1 / keys.share()));
        int cores = tuning.cores() * (int) Math.max(1, Math.min(times, tuning.maxBuckets() / tuning.cores()));
        return new Planner(planner.spec().with(tuning.withCores(cores)), planner.rowBytes())
                .firstRound(profile)
                .only(Wave.of(keys));
    }

    /** Returns how many groups of mappers the second pass is planned for. */
    static int groups(Tuning tuning) {
        HostShuffle shuffle = tuning.hostShuffle();
        return shuffle.mode() == HostShuffle.Mode.OFF ? tuning.workers() : shuffle.hosts();
    }

    /** Gives each core of a host equally many ranges, and enough that a mapper's output fits in its memory. */
    private static RoutingPasses byHost(Planner planner, Profile profile, KeyRanges keys, Volume input) {
        Tuning tuning = planner.spec().tuning().forSecondPass();
        double perCore = Math.max(
                MIN_MAPPERS_PER_CORE, Math.ceil(input.bytes() / tuning.cores() / ScanTasks.maxMapperBytes(tuning)));
        Routes routes = routes(new Planner(planner.spec().with(tuning), planner.rowBytes()), profile, keys);
        double ranges = perCore * Math.ceil((double) tuning.cores() / groups(tuning));
        return new RoutingPasses((int) Math.min(ranges, routes.partitions()), routes);
    }

    private RoutingPasses orByExecutor(Volume input, Tuning tuning) {
        int perWorker = MIN_MAPPERS_PER_CORE * tuning.cores() / tuning.workers();
        double mappers =
                Math.min(MIN_MAPPERS_PER_CORE * tuning.cores(), Math.floor(input.rows() / tuning.minTaskRows()));
        boolean pays =
                !tuning.fixedOrder() && perWorker >= MIN_MAPPERS_PER_GROUP && hasTinyBlocks(mappers, input, tuning);
        return pays ? new RoutingPasses(perWorker, routes) : this;
    }

    private boolean hasTooManyBlocks(double mappers, Volume input, Tuning tuning) {
        return hasTinyBlocks(mappers, input, tuning)
                || blocks(mappers, tuning) > MAX_BLOCKS
                || mappers * routes.hotRoutes().size() > MAX_HOT_BLOCKS;
    }

    /** Only a block that crosses the network has much of a fixed cost. */
    private boolean hasTinyBlocks(double mappers, Volume input, Tuning tuning) {
        double blocks = mappers * routes.buckets();
        return groups(tuning) > 1
                && blocks / tuning.cores() > tuning.manyBlocks()
                && input.bytes() / blocks < SMALL_BLOCK_BYTES;
    }

    private double blocks(double mappers, Tuning tuning) {
        double partitions = (double) routes.buckets() + routes.hotRoutes().size();
        return ranges == 0 ? mappers * partitions : mappers * ranges + groups(tuning) * partitions;
    }
}
