package io.evenjoin.core.round;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The first routing of a large job. A shuffle has a block for each mapper and bucket, and both grow with the cores and
 * the input, so its blocks become tiny and too many for the driver. Here the input is first divided into a few ranges of
 * the key hash, which is round 0. Each host then routes its own rows of one range in one mapper, and a bucket gets one
 * block from each host.
 *
 * <pre>
 *                 route 0: few ranges           route 1, on the same host
 *   host A        mapper  [ a | b ]             all of a  [ 0 | 1 | 2 | 3 ]
 *                 mapper  [ a | b ]     --&gt;     all of b                    [ 4 | 5 | 6 | 7 ]
 *                 mapper  [ a | b ]
 * </pre>
 *
 * Round 0 drops only the rows of other waves, and knows no hot key, so round 1 is as it would be without it. No row crosses the network twice,
 * but each is written to a local disk twice. {@link RoutingPasses} decides whether that pays.
 *
 * <p>The plan of a join with a fixed order must not depend on where its mappers ran. So it groups them by their numbers,
 * and {@link #onHostsOfGroups} only prefers one host for each group.
 */
public final class TwoPassRouting {
    /** A mapper of the second pass reads at most this many times the average. A hot key makes its range larger. */
    private static final double MAX_MAPPER_SIZE = 1.5;

    private TwoPassRouting() {}

    /** Routes both tables for the first round, in two passes if that pays. */
    public static ShuffleCounts routeInput(Planner planner, Profile profile, Stages stages, RowAccounting accounting) {
        return routeInput(planner, profile, Wave.ALL, stages, accounting);
    }

    static ShuffleCounts routeInput(
            Planner planner, Profile profile, Wave wave, Stages stages, RowAccounting accounting) {
        RoutingPasses passes = RoutingPasses.of(planner, profile, wave.keys());
        if (passes.ranges() == 0) {
            return stages.routeInput(passes.routes().only(wave));
        }
        ShuffleCounts ranges =
                stages.routeInput(Routes.ofRanges(passes.ranges()).only(wave));
        List<Source> sources = sources(ranges, planner.spec().tuning());
        ranges.buckets().keepOnlyTotals();
        ShuffleCounts counts = stages.routeAgain(passes.routes(), sources);
        accounting.routedTwice(ranges, counts);
        return counts;
    }

    /** How many times the first routing writes each row to a local disk. */
    public static int passes(Planner planner, Profile profile) {
        return RoutingPasses.of(planner, profile, KeyRanges.ALL).ranges() == 0 ? 1 : 2;
    }

    /** Returns the costs of round 0's mappers in a join with a fixed order, where each group prefers one of these hosts. */
    public static List<TaskCost> onHostsOfGroups(List<TaskCost> mappers, List<String> hosts, Tuning tuning) {
        if (hosts.isEmpty()) {
            return mappers;
        }
        return IntStream.range(0, mappers.size())
                .mapToObj(mapper -> {
                    TaskCost cost = mappers.get(mapper);
                    String host = hosts.get(numberedGroup(mapper, tuning) % hosts.size());
                    return new TaskCost(cost.rows(), cost.pairs(), cost.bytes(), cost.certain(), List.of(host));
                })
                .toList();
    }

    private static int numberedGroup(int mapper, Tuning tuning) {
        return mapper % RoutingPasses.groups(tuning);
    }

    /** One source for each range and group of mappers, or several if it is large. */
    private static List<Source> sources(ShuffleCounts ranges, Tuning tuning) {
        int count = ranges.routes().buckets();
        long rows = ranges.rowsRead(Side.LEFT) + ranges.rowsRead(Side.RIGHT);
        Volume most = new Volume((double) rows, (double) ranges.bytesRouted())
                .times(MAX_MAPPER_SIZE / count / RoutingPasses.groups(tuning));
        List<String> locations = ranges.mapperInputs().stream()
                .map(ShuffleCounts.MapperInput::worker)
                .map(worker -> tuning.hostShuffle().mode() == HostShuffle.Mode.OFF ? worker : Worker.hostOf(worker))
                .toList();
        List<Source> sources = new ArrayList<>();
        for (List<Integer> group : groups(locations, tuning)) {
            Map<String, Long> held = group.stream().collect(groupingBy(locations::get, counting()));
            List<String> location = List.of(Collections.max(held.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
            ranges.buckets()
                    .blocksInOrder(group, most)
                    .forEach(fetch -> sources.add(new Source(fetch, new TaskCost(fetch, location))));
        }
        // Neighbouring mappers then write the same buckets, which keeps their counts small.
        sources.sort(
                Comparator.comparingInt(source -> source.fetch().spans().get(0).partition()));
        return sources;
    }

    private static Collection<List<Integer>> groups(List<String> locations, Tuning tuning) {
        Function<Integer, String> groupOf =
                tuning.fixedOrder() ? mapper -> Integer.toString(numberedGroup(mapper, tuning)) : locations::get;
        return IntStream.range(0, locations.size())
                .boxed()
                .collect(groupingBy(groupOf, TreeMap::new, toList()))
                .values();
    }
}
