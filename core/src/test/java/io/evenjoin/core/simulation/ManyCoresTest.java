package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.round.TwoPassRouting;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.Task;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shuffle blocks of 40 billion x 12 billion cold rows on thousands of cores. The driver's side is real; the mappers only count. */
@Tag("slow")
class ManyCoresTest implements Stages {
    private static final Both<Long> ROWS = new Both<>(40_000_000_000L, 12_000_000_000L);

    /** Counts for each mapper and bucket would take over a megabyte for each core. */
    private static final long DRIVER_BYTES_EACH = 16 << 10;

    private int machines;
    private int cores;
    private ShuffleCounts ranges;
    private long localBlocks;
    private long blocks;

    /** The workers that have a block of each bucket. Spark sends each of them one request, over a connection that an executor shares. */
    private BitSet[] holdersByBucket;

    @ParameterizedTest
    @CsvSource({"400, 32", "1000, 16"})
    void aCoresBlocksAndRequestsGrowWithTheMachinesAndTheDriversMemoryWithTheirSum(int machines, int coresEach) {
        this.machines = machines;
        cores = machines * coresEach;
        Tuning tuning = new Tuning(
                cores, 1L << 30, 4096, 4096, 64, 4, Tuning.usualMaxBuckets(cores), false, machines, Long.MAX_VALUE);
        JoinSpec spec = new Job(JoinType.FULL, Condition.NONE, false, tuning, null).spec();
        Planner planner = new Planner(spec, Both.of(side -> (double) CountingMapper.ROW_BYTES));

        long heapBefore = liveHeapBytes();
        ShuffleCounts counts = TwoPassRouting.routeInput(
                planner, new Profile(ROWS, new Both<>(0L, 0L), List.of()), this, new RowAccounting(spec));

        long requests =
                Stream.of(holdersByBucket).mapToLong(BitSet::cardinality).sum();
        holdersByBucket = null;
        long heldBytes = liveHeapBytes() - heapBefore;

        System.out.printf(
                "%d x %d cores: a core has %d blocks and %d local ones, where one pass has %d; %d requests; the driver holds %d MB%n",
                machines,
                coresEach,
                blocks / cores,
                localBlocks / cores,
                2 * counts.routes().buckets(),
                requests / cores,
                heldBytes >> 20);
        assertThat(blocks / cores).isLessThanOrEqualTo(3L * machines);
        assertThat(localBlocks / cores).isLessThanOrEqualTo(4L * coresEach);
        assertThat(counts.mapperInputs()).hasSizeLessThanOrEqualTo(3 * cores);
        assertThat(requests / cores).isBetween((long) machines, 3L * machines);
        assertThat(heldBytes).isLessThan(DRIVER_BYTES_EACH * (cores + machines));
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Each core scans a part of each side. */
    @Override
    public ShuffleCounts routeInput(Routes routes) {
        assertThat(routes.round()).isZero();
        ranges = new ShuffleCounts(routes, 2 * cores);
        for (int index = 0; index < 2 * cores; index++) {
            Side side = index < cores ? Side.LEFT : Side.RIGHT;
            long rows = ROWS.on(side) / cores / routes.buckets();
            CountingMapper mapper = new CountingMapper(index, false);
            for (int range = 0; range < routes.buckets(); range++) {
                mapper.put(side, range, rows);
                localBlocks++;
            }
            ranges.add(
                    "worker" + index % machines,
                    mapper.report(Both.of(each -> each == side ? rows * routes.buckets() : 0)));
        }
        return ranges;
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        Map<Integer, Set<Integer>> bucketsByRange = new HashMap<>();
        new Random(1)
                .longs(100L * routes.buckets())
                .forEach(hash -> bucketsByRange
                        .computeIfAbsent(ranges.routes().coldPartition(hash), any -> new TreeSet<>())
                        .add(routes.coldPartition(hash)));
        ShuffleCounts counts = new ShuffleCounts(routes, sources.size());
        holdersByBucket = Stream.generate(BitSet::new).limit(routes.buckets()).toArray(BitSet[]::new);
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            String worker = source.cost().locations().get(0);
            assertThat(source.fetch().spans())
                    .allMatch(span -> ranges.location(span.fromMapper()).equals(worker));
            Set<Integer> buckets =
                    bucketsByRange.get(source.fetch().spans().get(0).partition());
            Both<Long> rows = source.fetch().expected().map(RowStats::rows);
            CountingMapper mapper = new CountingMapper(index, false);
            buckets.forEach(bucket -> mapper.put(Side.LEFT, bucket, rows.left() / buckets.size()));
            blocks += buckets.size();
            int machine = Integer.parseInt(worker.substring("worker".length()));
            buckets.forEach(bucket -> holdersByBucket[bucket].set(machine));
            counts.add(worker, mapper.report(rows));
        }
        return counts;
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        throw new AssertionError("Only the routing is simulated");
    }
}
