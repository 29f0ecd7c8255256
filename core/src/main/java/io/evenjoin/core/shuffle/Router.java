package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.key.KeyLabels;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns a partition to each row of one side of one mapper, as a function of the routes, the row's key and its
 * position.
 */
final class Router {
    private final JoinSpec spec;
    private final Routes routes;
    private final Side side;
    private final KeyLabels labeler;
    private final KeyIndex hotKeys;
    private final long[] hotRowsSeen;
    private final HotKeyValue[] hotKeyValues;
    private final Map<Integer, BandStats.Builder> bandStats = new HashMap<>();
    private final DominantKeys dominantKeys;
    private final StayingRows staying;
    private final OtherKeys otherKeys;
    private long[][] bandValues;
    private long[] hashes = new long[0];
    private int[] partitions = new int[0];
    private int[] candidates = new int[0];

    Router(JoinSpec spec, Routes routes, Side side, KeyLabels labeler) {
        this.spec = spec;
        this.routes = routes;
        this.side = side;
        this.labeler = labeler;
        hotKeys = new KeyIndex(
                routes.hotRoutes().stream().mapToLong(Routes.HotRoute::hash).toArray());
        hotRowsSeen = new long[routes.hotRoutes().size()];
        hotKeyValues = new HotKeyValue[routes.hotRoutes().size()];
        staying = new StayingRows(spec, routes, side);
        otherKeys = new OtherKeys(spec, routes, side);
        dominantKeys = new DominantKeys(routes.round() <= 1 ? 0 : routes.buckets());
    }

    int[] route(Batch batch) {
        if (partitions.length < batch.rows()) {
            hashes = new long[batch.rows()];
            partitions = new int[batch.rows()];
            candidates = new int[batch.rows()];
        }
        spec.hashKeys(side, batch, hashes);
        bandValues = spec.band().bounds().stream()
                .map(bound -> bound.values(side, batch))
                .toArray(long[][]::new);
        assignPartitions(batch, staying.find(batch));
        otherKeys.drop(batch, hashes, partitions);
        if (spec.dropsRepeats(side)) {
            dropRepeatsOfHotKeys(batch);
        }
        dominantKeys.add(batch, hashes, partitions);
        return partitions;
    }

    /**
     * Returns the {@link DominantKeys}. The first round has none, because nearly every job ends there and the vote
     * would slow every row.
     */
    Map<Long, Long> dominantKeys() {
        return dominantKeys.heaviest();
    }

    long rowsOfOtherKeys() {
        return otherKeys.rows();
    }

    /** Returns the hot keys that were seen, by hash. */
    Map<Long, HotKeyValue> hotKeyValues() {
        return IntStream.range(0, hotKeyValues.length)
                .filter(hot -> hotKeyValues[hot] != null)
                .boxed()
                .collect(Collectors.toMap(hot -> routes.hotRoutes().get(hot).hash(), hot -> hotKeyValues[hot]));
    }

    /** Returns the band statistics, by partition. */
    Map<Integer, BandStats> bandStats() {
        Map<Integer, BandStats> built = new HashMap<>();
        bandStats.forEach((partition, stats) -> built.put(partition, stats.build()));
        return built;
    }

    private void assignPartitions(Batch batch, boolean[] stays) {
        int rows = batch.rows();
        routes.coldPartitions(hashes, rows, partitions);
        for (int i = 0, count = listCandidates(rows); i < count; i++) {
            int row = candidates[i];
            int hot = hotKeys.indexOf(hashes[row]);
            if (hot != KeyIndex.ABSENT && (stays == null || !stays[row])) {
                partitions[row] = nextSubPartition(hot, batch, row);
            }
        }
        staying.assign(stays, rows, partitions);
    }

    private int listCandidates(int rows) {
        return hotRowsSeen.length == 0 ? 0 : hotKeys.listCandidates(hashes, rows, candidates);
    }

    private int nextSubPartition(int hot, Batch batch, int row) {
        recordKeyValue(hot, batch, row);
        Routes.SubPartitions subPartitions =
                routes.hotRoutes().get(hot).subPartitions().on(side);
        if (bandValues.length == 0) {
            return subPartitions.firstPartition() + subPartitions.subPartitionOf(hotRowsSeen[hot]++, 0);
        }
        int partition =
                subPartitions.firstPartition() + subPartitions.subPartitionOf(hotRowsSeen[hot]++, bandValues[0][row]);
        bandStats
                .computeIfAbsent(partition, any -> new BandStats.Builder(bandValues.length))
                .add(bandValues, row);
        return partition;
    }

    /** Records the key on a hot route. Later rows are compared with it only if the plan needs that. */
    private void recordKeyValue(int hot, Batch batch, int row) {
        if (hotKeyValues[hot] == null) {
            String label = labeler.of(batch, row);
            hotKeyValues[hot] = spec.comparesHotKeys()
                    ? HotKeyValue.of(label, spec.keys().on(side), batch, row)
                    : HotKeyValue.ofLabel(label);
        } else if (hotKeyValues[hot].isOneKey()) {
            hotKeyValues[hot] = hotKeyValues[hot].and(spec.keys().on(side), batch, row);
        }
    }

    /**
     * Drops all but one right row of each hot key in the batch, which is enough to prove that the key exists. An
     * as-of join keeps one for each time, so that a burst of equal times cannot overload the tiles that follow it. It
     * compares keys and not hashes, so that a colliding key keeps its row.
     */
    private void dropRepeatsOfHotKeys(Batch batch) {
        int[] hotRows = new int[batch.rows()];
        int count = 0;
        for (int row = 0; row < batch.rows(); row++) {
            if (partitions[row] >= routes.firstHotPartition()) {
                hotRows[count++] = row;
            }
        }
        BatchBuilder hot = new BatchBuilder(spec.columnTypes().on(side), count);
        hot.gather(batch, hotRows, 0, count);
        Batch rows = hot.build();
        List<Key.Part> parts = new ArrayList<>(spec.keys().on(side).parts());
        spec.band()
                .bounds()
                .forEach(bound -> parts.add(new Key.Part(bound.columns().on(side), false)));
        if (spec.filtered()) {
            // Equal ranks may stand for several values, and the value itself leads the order of ties.
            parts.add(new Key.Part(spec.band().ties().parts().get(0).column(), false));
        }
        KeyGroups groups = KeyGroups.of(new Both<>(rows, rows), Both.of(each -> new Key(parts)), spec.hash());
        KeyGroups.Members members = groups.members().left();
        for (int group = 0; group < groups.count(); group++) {
            int kept = members.positions()[members.starts()[group]];
            for (int i = members.starts()[group] + 1; i < members.starts()[group + 1]; i++) {
                int row = members.positions()[i];
                boolean wins = spec.band().ties().compare(rows, row, rows, kept) < 0;
                partitions[hotRows[wins ? kept : row]] = PartitionBuffer.DROP;
                kept = wins ? row : kept;
            }
        }
    }

    /**
     * Finds the key that has most of a bucket's bytes, by the majority vote of Boyer and Moore. A bucket that is still
     * too large after its keys have been hashed again must have such a key. The profile cannot find it, because it
     * reads only the key columns.
     */
    private static final class DominantKeys {
        private static final int MAX_REPORTED = 64;

        private final long[] candidates;
        private final long[] margins;

        DominantKeys(int buckets) {
            candidates = new long[buckets];
            margins = new long[buckets];
        }

        void add(Batch batch, long[] hashes, int[] partitions) {
            for (int row = 0; row < batch.rows() && margins.length > 0; row++) {
                if (partitions[row] != PartitionBuffer.DROP && partitions[row] < margins.length) {
                    vote(partitions[row], hashes[row], batch.sizeBytes(row, row + 1));
                }
            }
        }

        /** Returns a lower bound on the bytes of each bucket's candidate key, by hash, for the largest candidates. */
        Map<Long, Long> heaviest() {
            return IntStream.range(0, margins.length)
                    .filter(bucket -> margins[bucket] > 0)
                    .boxed()
                    .sorted(Comparator.comparingLong(bucket -> -margins[bucket]))
                    .limit(MAX_REPORTED)
                    .collect(Collectors.toMap(bucket -> candidates[bucket], bucket -> margins[bucket]));
        }

        private void vote(int bucket, long hash, long bytes) {
            margins[bucket] += hash == candidates[bucket] ? bytes : -bytes;
            if (margins[bucket] < 0) {
                candidates[bucket] = hash;
                margins[bucket] = -margins[bucket];
            }
        }
    }
}
