package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.List;

/**
 * The frozen plan of one round's shuffle: which slot each row goes to. A row is written once, to the disk of the worker
 * that read it; a chunk that several tiles need is simply fetched by each.
 *
 * <pre>
 *   slots:  | bucket 0 | bucket 1 | ... | null keys | key A left lanes | key A right lanes | key B ...
 * </pre>
 *
 * @param buckets zero after the first round, unless a bucket has handed on more than some keys
 * @param joinedBelow for each bucket of the round before, the {@link KeyOrder rank} up to which it has joined its keys
 */
public record Routes(int round, int buckets, List<HotRoute> hotRoutes, int partitions, long[] joinedBelow)
        implements Serializable {
    public record HotRoute(long hash, Both<SubPartitions> subPartitions) implements Serializable {}

    /** The slots of one side of a hot key. */
    public sealed interface SubPartitions extends Serializable {
        int firstPartition();

        int count();

        /**
         * @param ordinal how many rows of this key the mapper has seen before this one
         * @param value the row's place along the band, if there is one
         */
        int subPartitionOf(long ordinal, long value);
    }

    /**
     * A mapper fills the first lane with {@code runRows} rows, then the next, and so on around. So rows spread by their
     * position, identical or not, and a mapper with few of them sends one block.
     */
    public record ByPosition(int firstPartition, int count, long runRows) implements SubPartitions {
        @Override
        public int subPartitionOf(long ordinal, long value) {
            return (int) (ordinal / runRows % count);
        }
    }

    /** Each lane ends at a cut. The rows of a value that is cut more than once spread over the lanes in between. */
    public record ByRange(int firstPartition, long[] cuts) implements SubPartitions {
        @Override
        public int count() {
            return cuts.length + 1;
        }

        @Override
        public int subPartitionOf(long ordinal, long value) {
            int below = SortedLongs.below(cuts, cuts.length, value);
            int ownSubPartitions = SortedLongs.atMost(cuts, cuts.length, value) - below - 1;
            return ownSubPartitions < 1 ? below : below + 1 + Key.reduce(Key.mix(ordinal), ownSubPartitions);
        }
    }

    /** The first slot after the buckets and the null keys. */
    public static int firstHotPartition(int buckets) {
        return buckets + 2;
    }

    /** The bucket of a key that is not hot, or {@link PartitionBuffer#DROP} if the round before has joined it. */
    public int coldPartition(long hash) {
        boolean waits = round == 1
                || (buckets > 0
                        && KeyOrder.of(round - 1).rank(hash)
                                >= joinedBelow[bucketOf(hash, round - 1, joinedBelow.length)]);
        return waits ? bucketOf(hash, round, buckets) : PartitionBuffer.DROP;
    }

    /** Keys that shared a bucket in one round are unlikely to in the next. */
    static int bucketOf(long hash, int round, int buckets) {
        return Key.reduce(round == 1 ? hash : Key.mix(hash + round), buckets);
    }

    public boolean cutsByRange(long hash) {
        return hotRoutes.stream()
                .anyMatch(route -> route.hash() == hash && route.subPartitions().left() instanceof ByRange);
    }

    public int nullKeyPartition(Side side) {
        return buckets + side.ordinal();
    }
}
