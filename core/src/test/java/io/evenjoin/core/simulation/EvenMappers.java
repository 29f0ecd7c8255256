package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.shuffle.HotKeyValue;
import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.Routes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Makes the reports of the mappers that each read a part of one range of the key hash. Rows lie evenly over them. */
final class EvenMappers {
    private final int rowBytes;
    private final int firstBucket;
    private final Random random = new Random(1);
    private final Map<Long, KeyCount> keys = new HashMap<>();
    private final List<Routes.HotRoute> hotRoutes;
    private final Both<long[]> bucketRows;
    private final Both<Long> coldRows;
    private final Both<Long> allRows;

    EvenMappers(TableCounts tables, int rowBytes, Routes routes, int range, int ranges) {
        this.rowBytes = rowBytes;
        firstBucket = (int) ((long) range * routes.buckets() / ranges);
        int buckets = (int) ((range + 1L) * routes.buckets() / ranges) - firstBucket;
        tables.keys().stream()
                .filter(key -> Key.reduce(key.hash(), ranges) == range)
                .forEach(key -> keys.put(key.hash(), key));
        hotRoutes = routes.hotRoutes().stream()
                .filter(route -> keys.containsKey(route.hash()))
                .toList();
        Map<Long, KeyCount> cold = new HashMap<>(keys);
        hotRoutes.forEach(route -> cold.remove(route.hash()));
        bucketRows = Both.of(side -> {
            long[] rows = new long[buckets];
            long frequent =
                    tables.keys().stream().mapToLong(key -> key.rows(side)).sum();
            Arrays.fill(rows, (tables.rows().on(side) - frequent) / routes.buckets());
            cold.values()
                    .forEach(key -> rows[Math.min(buckets - 1, routes.coldPartition(key.hash()) - firstBucket)] +=
                            key.rows(side));
            return rows;
        });
        coldRows = bucketRows.map(rows -> Arrays.stream(rows).sum());
        allRows = Both.of(side -> coldRows.on(side)
                + hotRoutes.stream()
                        .mapToLong(route -> keys.get(route.hash()).rows(side))
                        .sum());
    }

    MapReport report(int mapper, Both<Long> read) {
        Map<Long, HotKeyValue> seen = new HashMap<>();
        Both<MapReport.Sent> sent = Both.of(side -> sent(side, read.on(side), seen));
        return new MapReport(mapper, (read.left() + read.right()) * rowBytes, sent, seen, Map.of());
    }

    /** The few rows that are lost by rounding count as dropped. */
    private MapReport.Sent sent(Side side, long read, Map<Long, HotKeyValue> seen) {
        long[] hot = hotRoutes.stream()
                .mapToLong(route ->
                        (long) ((double) keys.get(route.hash()).rows(side) * (double) read / (double) allRows.on(side)
                                + random.nextDouble()))
                .toArray();
        long[] buckets = bucketRows.on(side);
        double coldPart = (double) (read - Arrays.stream(hot).sum()) / (double) coldRows.on(side);
        Blocks blocks = new Blocks(read == 0 ? 0 : buckets.length + hot.length);
        for (int bucket = 0; bucket < buckets.length && read > 0; bucket++) {
            blocks.put(firstBucket + bucket, (long) (coldPart * (double) buckets[bucket]));
        }
        for (int key = 0; key < hot.length; key++) {
            if (hot[key] > 0) {
                Routes.HotRoute route = hotRoutes.get(key);
                Routes.ByPosition parts =
                        (Routes.ByPosition) route.subPartitions().on(side);
                seen.put(route.hash(), new HotKeyValue(Long.toHexString(route.hash()), new byte[0][]));
                int used = (int) Math.min(parts.count(), (hot[key] - 1) / parts.runRows() + 1);
                for (int part = 0; part < used; part++) {
                    blocks.put(parts.firstPartition() + part, (hot[key] + part) / used);
                }
            }
        }
        return blocks.sent(read);
    }

    private final class Blocks {
        private int[] partitions;
        private long[] stats;
        private int size;
        private long rows;

        Blocks(int expected) {
            partitions = new int[expected];
            stats = new long[3 * expected];
        }

        void put(int partition, long count) {
            if (count == 0) {
                return;
            }
            if (size == partitions.length) {
                partitions = Arrays.copyOf(partitions, 2 * size + 1);
                stats = Arrays.copyOf(stats, 3 * partitions.length);
            }
            partitions[size] = partition;
            stats[3 * size] = count;
            stats[3 * size++ + 1] = count * rowBytes;
            rows += count;
        }

        MapReport.Sent sent(long read) {
            return new MapReport.Sent(
                    read,
                    read - rows,
                    rowBytes,
                    Arrays.copyOf(partitions, size),
                    Arrays.copyOf(stats, 3 * size),
                    Map.of());
        }
    }
}
