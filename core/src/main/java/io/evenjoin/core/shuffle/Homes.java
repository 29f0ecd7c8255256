package io.evenjoin.core.shuffle;

import java.io.Serializable;

/**
 * Divides a shuffle's buckets among the workers before any row is routed. Each worker is the <i>home</i> of some buckets, and
 * fetches their blocks while the mappers still run.
 *
 * <p>The buckets are dealt out in turn, so that every range of hashes is spread over all homes. In a mapper's file, those of
 * one home lie side by side, so that they travel in one transfer. Other partitions keep their places.
 *
 * <pre>
 *   place       0 1 2 | 3 4 | 5 6 | 7 8
 *   partition   0 3 6 | 1 4 | 2 5 | 7 8      7 buckets, 3 homes, and 2 other partitions
 *   home          0   |  1  |  2  |
 * </pre>
 *
 * @param buckets how many of the first partitions are buckets
 */
public record Homes(int buckets, int count) implements Serializable {
    /** Leaves every partition in its place. */
    public static final Homes NONE = new Homes(0, 0);

    public Homes {
        count = Math.min(count, buckets);
    }

    public boolean hasHome(int partition) {
        return count > 0 && partition < buckets;
    }

    public int homeOf(int bucket) {
        return bucket % count;
    }

    /** Returns where a partition's block lies in a mapper's file. */
    public int placeOf(int partition) {
        return hasHome(partition) ? firstPlace(homeOf(partition)) + partition / count : partition;
    }

    /** A home's places end where those of the next begin. */
    public int firstPlace(int home) {
        return home * (buckets / count) + Math.min(home, buckets % count);
    }
}
