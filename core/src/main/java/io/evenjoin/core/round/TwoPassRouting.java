package io.evenjoin.core.round;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The first routing on a cluster of thousands of cores. A shuffle has a block for each mapper and bucket, and both grow
 * with the cores, so its blocks become tiny. Here the input is first divided into a few ranges of the key hash, which
 * is round 0. Each worker then routes its own rows of one range in one mapper, and a bucket gets one block from each
 * worker.
 *
 * <pre>
 *                 route 0: few ranges           route 1, on the same worker
 *   worker A      mapper  [ a | b ]             all of a  [ 0 | 1 | 2 | 3 ]
 *                 mapper  [ a | b ]     --&gt;     all of b                    [ 4 | 5 | 6 | 7 ]
 *                 mapper  [ a | b ]
 * </pre>
 *
 * Round 0 drops no row and knows no hot key, so round 1 is as it would be without it. No row crosses the network twice,
 * but each is written to a local disk twice.
 */
public final class TwoPassRouting {
    /** The scan has about this many mappers for each core, and so has the second pass. */
    private static final int MAPPERS_PER_CORE = 2;

    /** The fewest cores a worker must have. With fewer, it has too few mappers for merging their output to pay. */
    private static final int MIN_CORES_PER_WORKER = 4;

    /**
     * Two passes pay only if blocks would be smaller than this. A block's fixed cost is about that of routing 50 KB of
     * rows again, measured by their size in memory.
     */
    private static final int SMALL_BLOCK_BYTES = 32 << 10;

    /** A mapper of the second pass reads at most this many times the average. A hot key makes its range larger. */
    private static final double MAX_MAPPER_SIZE = 1.5;

    private TwoPassRouting() {}

    /** Routes both tables for the first round, in two passes if that pays. */
    public static ShuffleCounts routeInput(Planner planner, Profile profile, Stages stages, RowAccounting accounting) {
        Tuning tuning = planner.spec().tuning();
        Routes routes = planner.firstRound(profile);
        if (!pays(planner, profile, routes)) {
            return stages.routeInput(routes);
        }
        ShuffleCounts ranges = stages.routeInput(Routes.ofRanges(MAPPERS_PER_CORE * tuning.cores() / tuning.workers()));
        ShuffleCounts counts = stages.routeAgain(routes, sources(ranges, tuning));
        accounting.routedTwice(ranges, counts);
        return counts;
    }

    private static boolean pays(Planner planner, Profile profile, Routes routes) {
        Tuning tuning = planner.spec().tuning();
        long rows = profile.rows().left() + profile.rows().right();
        double bytes = profile.rows().left() * planner.rowBytes().left()
                + profile.rows().right() * planner.rowBytes().right();
        double blocks = (double) routes.buckets()
                * (double) Math.min((long) MAPPERS_PER_CORE * tuning.cores(), rows / tuning.minTaskRows());
        return !tuning.fixedOrder()
                && tuning.workers() > 1
                && tuning.cores() >= MIN_CORES_PER_WORKER * tuning.workers()
                && blocks / tuning.cores() > tuning.manyBlocks()
                && bytes / blocks < SMALL_BLOCK_BYTES;
    }

    /** One source for each worker and range, or several if it is large. */
    private static List<Source> sources(ShuffleCounts ranges, Tuning tuning) {
        Volume most = new Volume((double) (ranges.rowsRead(Side.LEFT) + ranges.rowsRead(Side.RIGHT)), (double)
                        ranges.bytesRouted())
                .times(MAX_MAPPER_SIZE / MAPPERS_PER_CORE / tuning.cores());
        Map<String, List<Integer>> mappersByWorker = IntStream.range(
                        0, ranges.mapperInputs().size())
                .boxed()
                .collect(groupingBy(ranges::location, TreeMap::new, toList()));
        List<Source> sources = new ArrayList<>();
        for (int range = 0; range < ranges.routes().buckets(); range++) {
            for (Map.Entry<String, List<Integer>> worker : mappersByWorker.entrySet()) {
                ranges.buckets()
                        .parts(range, worker.getValue(), most)
                        .forEach(fetch ->
                                sources.add(new Source(fetch, new TaskCost(fetch, List.of(worker.getKey())))));
            }
        }
        return sources;
    }
}
