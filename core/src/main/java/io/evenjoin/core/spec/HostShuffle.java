package io.evenjoin.core.spec;

import java.io.Serializable;

/**
 * Whether a join may route its input in two passes, so that a bucket has one shuffle block for each host.
 *
 * @param hosts how many machines the workers are on
 * @param maxBuckets takes the place of {@link Tuning#maxBuckets} if there are two passes
 */
public record HostShuffle(Mode mode, int hosts, int maxBuckets) implements Serializable {
    public static final HostShuffle OFF = new HostShuffle(Mode.OFF, 1, 1);

    /** The most blocks of buckets that a core should fetch. Their fixed costs add up to about four seconds. */
    private static final long MAX_BLOCKS_PER_CORE = 8000;

    /** Each mapper has a few arrays, and an index file, with an entry for every bucket. */
    private static final int MAX_BUCKETS = 1 << 19;

    public enum Mode {
        OFF,
        AUTO,
        ALWAYS
    }

    public HostShuffle {
        if (hosts < 1 || maxBuckets < 1) {
            throw new IllegalArgumentException("hosts and buckets must be positive");
        }
    }

    /** Uses the default limit on buckets. */
    public static HostShuffle of(Mode mode, int hosts, int cores) {
        long buckets = Math.min(MAX_BUCKETS, MAX_BLOCKS_PER_CORE * cores / hosts);
        return new HostShuffle(mode, hosts, (int) Math.max(Tuning.usualMaxBuckets(cores), buckets));
    }
}
