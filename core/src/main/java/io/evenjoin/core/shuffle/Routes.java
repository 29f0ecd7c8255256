package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyRanges;
import java.io.Serializable;
import java.util.List;

/**
 * The partitioning of one round's shuffle: which partition each row goes to. A row is written once, to the disk of the
 * worker that read it; a chunk that several tiles need is fetched by each of them.
 *
 * <pre>
 *   | bucket 0 | bucket 1 | ... | left null keys | right null keys | hot key A | hot key B | ...
 *                                 sub-partitions   sub-partitions /             \
 *                                                  left sub-partitions | right sub-partitions
 * </pre>
 *
 * @param buckets their number; zero in a later round unless a bucket has deferred more than
 *     single keys
 * @param joinedBelow for each bucket of the previous round, the {@link KeyOrder rank} below which it joined its keys
 * @param wave the only rows that are routed
 */
public record Routes(
        int round,
        int buckets,
        Both<ByPosition> nullKeys,
        List<HotRoute> hotRoutes,
        int partitions,
        long[] joinedBelow,
        Wave wave)
        implements Serializable {
    /** Routes of all keys. */
    public Routes(
            int round,
            int buckets,
            Both<ByPosition> nullKeys,
            List<HotRoute> hotRoutes,
            int partitions,
            long[] joinedBelow) {
        this(round, buckets, nullKeys, hotRoutes, partitions, joinedBelow, Wave.ALL);
    }

    /** Routes with one partition for each side's null keys. */
    public Routes(int round, int buckets, List<HotRoute> hotRoutes, int partitions, long[] joinedBelow) {
        this(
                round,
                buckets,
                Both.of(side -> new ByPosition(buckets + side.ordinal(), 1, Long.MAX_VALUE)),
                hotRoutes,
                partitions,
                joinedBelow);
    }

    public record HotRoute(long hash, Both<SubPartitions> subPartitions) implements Serializable {}

    /** The sub-partitions of one side of a hot key, which are consecutive partitions of the shuffle. */
    public sealed interface SubPartitions extends Serializable {
        int firstPartition();

        int count();

        /**
         * Returns a row's sub-partition, counted from the first.
         *
         * @param ordinal how many rows of this key the mapper has seen before this one
         * @param value the row's value in the band's first bound, if there is a band
         */
        int subPartitionOf(long ordinal, long value);
    }

    /**
     * Round-robin partitioning in runs of {@code runRows} rows. Rows are distributed by their position, identical or
     * not, and a mapper with few of them writes only one block.
     */
    public record ByPosition(int firstPartition, int count, long runRows) implements SubPartitions {
        @Override
        public int subPartitionOf(long ordinal, long value) {
            return (int) (ordinal / runRows % count);
        }
    }

    /**
     * Range partitioning: each sub-partition ends at a boundary. The rows of a value that is a boundary more than once
     * are distributed over the sub-partitions in between.
     */
    public record ByRange(int firstPartition, long[] boundaries) implements SubPartitions {
        @Override
        public int count() {
            return boundaries.length + 1;
        }

        @Override
        public int subPartitionOf(long ordinal, long value) {
            int below = SortedLongs.below(boundaries, boundaries.length, value);
            int ownSubPartitions = SortedLongs.atMost(boundaries, boundaries.length, value) - below - 1;
            return ownSubPartitions < 1 ? below : below + 1 + Key.reduce(Key.mix(ordinal), ownSubPartitions);
        }
    }

    /**
     * The one sub-partition of a side of an as-of join's key after a semi-join reduction. Each left block is a chunk,
     * and its right rows are in the blocks of the mappers that follow its own, up to the next left block's.
     */
    public record Reduced(int firstPartition) implements SubPartitions {
        @Override
        public int count() {
            return 1;
        }

        @Override
        public int subPartitionOf(long ordinal, long value) {
            return 0;
        }
    }

    /**
     * Returns the routes of a round 0, which puts every row in one of a few buckets. They are ranges of the same hash
     * as the buckets of round 1, so each covers consecutive buckets of that round.
     */
    public static Routes ofRanges(int ranges) {
        return new Routes(0, ranges, List.of(), firstHotPartition(ranges), new long[0]);
    }

    public KeyRanges keys() {
        return wave.keys();
    }

    public Routes only(Wave routed) {
        return new Routes(round, buckets, nullKeys, hotRoutes, partitions, joinedBelow, routed);
    }

    /** Returns the first partition after the buckets, and one for each side's null keys. */
    public static int firstHotPartition(int buckets) {
        return buckets + 2;
    }

    /** Returns the first partition after the buckets and the null keys. */
    public int firstHotPartition() {
        return nullKeys.right().firstPartition() + nullKeys.right().count();
    }

    /** Returns the bucket of a cold key, or {@link PartitionBuffer#DROP} if the previous round has joined the key. */
    public int coldPartition(long hash) {
        boolean deferred = round <= 1
                || (buckets > 0
                        && KeyOrder.of(round - 1).rank(hash)
                                >= joinedBelow[bucketOf(hash, round - 1, joinedBelow.length)]);
        return deferred ? bucketOf(hash, round, buckets) : PartitionBuffer.DROP;
    }

    /** Fills in the {@link #coldPartition} of each of {@code hashes[0 .. count)}. */
    void coldPartitions(long[] hashes, int count, int[] ofHash) {
        if (round <= 1 && buckets > 0) {
            for (int i = 0, range = buckets; i < count; i++) {
                ofHash[i] = Key.reduce(hashes[i], range);
            }
        } else {
            for (int i = 0; i < count; i++) {
                ofHash[i] = coldPartition(hashes[i]);
            }
        }
    }

    /** Hashes a key to a bucket, differently in each later round so that keys which shared a bucket are separated. */
    static int bucketOf(long hash, int round, int buckets) {
        return Key.reduce(round <= 1 ? hash : Key.mix(hash + round), buckets);
    }

    public boolean isRangePartitioned(long hash) {
        return has(hash, ByRange.class);
    }

    public boolean isReduced(long hash) {
        return has(hash, Reduced.class);
    }

    private boolean has(long hash, Class<? extends SubPartitions> kind) {
        return hotRoutes.stream()
                .anyMatch(route -> route.hash() == hash
                        && kind.isInstance(route.subPartitions().left()));
    }
}
