package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.plan.Task;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRows;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.Parcel;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Sighting;
import io.evenjoin.core.shuffle.Tally;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A cluster that moves no row: mappers and tiles report the counts that they would have. The driver's side is all real,
 * so it can be tried at a size that no test could hold. The join is a full one on keys alone.
 */
final class CountingCluster implements Stages {
    static final int ROW_BYTES = 60;

    private static final Sighting ONE_KEY = new Sighting("", new byte[0][]);

    private final Both<Long> rows;
    private final List<KeyCount> hotKeys;
    private final long mapperRows;
    private final Scheduler scheduler;
    private ShuffleCounts counts;
    private int rounds;
    private long tiles;
    private long tasks;
    private long parcelsFetched;
    private long rowsShipped;

    /** What it cost. A row is shipped each time that a tile fetches it. */
    record Bill(int slots, int rounds, long tiles, long tasks, long parcelsFetched, long rowsShipped) {}

    CountingCluster(Both<Long> rows, List<KeyCount> hotKeys, long mapperRows, Scheduler scheduler) {
        this.rows = rows;
        this.hotKeys = hotKeys;
        this.mapperRows = mapperRows;
        this.scheduler = scheduler;
    }

    Bill bill() {
        return new Bill(counts.routes().slots(), rounds, tiles, tasks, parcelsFetched, rowsShipped);
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        Both<Integer> mappers = rows.map(count -> (int) (count / mapperRows));
        Map<Long, KeyCount> byHash = hotKeys.stream().collect(Collectors.toMap(KeyCount::hash, key -> key));
        Map<Long, Sighting> sightings = hotKeys.stream().collect(Collectors.toMap(KeyCount::hash, key -> ONE_KEY));
        rounds++;
        counts = new ShuffleCounts(routes, mappers.left() + mappers.right());
        scheduler.run(
                Collections.nCopies(mappers.left() + mappers.right(), new Demand(mapperRows, 0, List.of())),
                (mapper, worker) -> {
                    Side side = mapper < mappers.left() ? Side.LEFT : Side.RIGHT;
                    long[] bySlot =
                            deal(routes, side, hash -> share(byHash.get(hash).rows(side), mappers.on(side), mapper));
                    Both<MapReport.Sent> sent = Both.of(each -> sent(each == side ? bySlot : new long[0]));
                    counts.add(worker, new MapReport(mapper, mapperRows * ROW_BYTES, sent, sightings));
                    return (double) mapperRows;
                });
        return counts;
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        throw new AssertionError("thousands of mappers cut every key finely enough in one round");
    }

    @Override
    public List<Finished> join(String stage, List<Task> planned) {
        Finished[] finished = new Finished[planned.size()];
        tasks += planned.size();
        scheduler.run(planned.stream().map(Task::demand).toList(), (task, worker) -> {
            finished[task] = new Finished(
                    worker,
                    planned.get(task).tiles().stream().map(this::outcome).toList());
            return planned.get(task).demand().load();
        });
        return List.of(finished);
    }

    private long[] deal(Routes routes, Side side, LongUnaryOperator rowsOfKey) {
        long[] bySlot = new long[routes.slots()];
        long cold = mapperRows;
        for (Routes.HotRoute route : routes.hotRoutes()) {
            Routes.ByPosition lanes = (Routes.ByPosition) route.lanes().on(side);
            long left = rowsOfKey.applyAsLong(route.hash());
            cold -= left;
            for (int run = 0; left > 0; run++, left -= Math.min(left, lanes.runRows())) {
                bySlot[lanes.firstSlot() + run % lanes.count()] += Math.min(left, lanes.runRows());
            }
        }
        for (int bucket = 0; bucket < routes.buckets(); bucket++) {
            bySlot[bucket] = share(cold, routes.buckets(), bucket);
        }
        return bySlot;
    }

    private TileOutcome outcome(TilePlan tile) {
        Both<Long> received = tile.fetch().expected().map(Tally::rows);
        List<Parcel> parcels = tile instanceof TilePlan.Bucket ? List.of() : parcels(tile.fetch());
        tiles++;
        parcelsFetched += tile instanceof TilePlan.Bucket ? counts.readings().size() : parcels.size();
        rowsShipped += tile.fetch().rows();
        Map<Parcel.Id, RoaringBitmap> matched = new HashMap<>();
        parcels.stream()
                .filter(parcel -> !tile.owns(parcel.id().mapper() < rows.left() / mapperRows ? Side.LEFT : Side.RIGHT))
                .forEach(parcel -> matched.put(parcel.id(), RoaringBitmap.bitmapOfRange(0, parcel.rows())));
        return new TileOutcome(
                tile instanceof TilePlan.Bucket ? received.left() : received.left() * received.right(),
                Both.of(side -> new TileOutcome.Rows(received.on(side), 0, tile.owns(side) ? received.on(side) : 0, 0)),
                matched,
                List.of(),
                0,
                new PackedRows(tile instanceof TilePlan.Packed ? tile.fetch().rows() : 0, BigInteger.ZERO));
    }

    private List<Parcel> parcels(Fetch fetch) {
        return fetch.spans().stream()
                .flatMap(span -> counts.parcels(span.slot()).stream()
                        .filter(parcel -> parcel.id().mapper() >= span.fromMapper())
                        .filter(parcel -> parcel.id().mapper() < span.toMapper()))
                .toList();
    }

    private static MapReport.Sent sent(long[] bySlot) {
        int[] slots = IntStream.range(0, bySlot.length)
                .filter(slot -> bySlot[slot] > 0)
                .toArray();
        long[] tallies = new long[3 * slots.length];
        for (int i = 0; i < slots.length; i++) {
            tallies[3 * i] = bySlot[slots[i]];
            tallies[3 * i + 1] = bySlot[slots[i]] * ROW_BYTES;
        }
        return new MapReport.Sent(Arrays.stream(bySlot).sum(), 0, slots, tallies, Map.of());
    }

    private static long share(long total, int parts, int part) {
        return (total + part % parts) / parts;
    }
}
