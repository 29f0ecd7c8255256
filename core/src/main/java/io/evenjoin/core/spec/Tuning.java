package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Volume;
import java.io.Serializable;

/**
 * The sizes that a join works in. None changes its result; tests shrink them so that tiny tables take every path. For
 * that reason several other thresholds are derived from {@code batchRows}.
 *
 * @param cores how many tasks the cluster runs at once
 * @param taskMemoryBytes what one task may ask of the memory manager
 * @param batchRows the most rows in a scanned batch, a frame or a list of pairs
 * @param minTaskRows work is never divided more finely than this, and no smaller key is hot
 * @param maxFanOut the most sub-partitions that one mapper divides a key's side into in one round
 * @param sampleStride the profile looks at one row in this many
 * @param maxBuckets the most buckets of a round; one that then exceeds a task's memory is partitioned again on disk
 * @param fixedOrder whether every run must put each row in the same task and position. The plan then ignores where
 *     mappers ran, and a task's order depends neither on the arrival of its blocks nor on the memory that happens to be
 *     free.
 * @param workers how many disks the shuffle's blocks lie on. If that is unknown, each core counts as one.
 * @param maxTaskRows about the most rows that a task should read, or their worth in pairs, so that other users get its
 *     core soon
 * @param wholeRowGroups whether a scan should rather make uneven tasks than cut a row group, because whole ones can be copied
 * @param scannedPerRouted a scan routes at most one byte in this many, so its tasks may be so many times as large in bytes
 */
public record Tuning(
        int cores,
        long taskMemoryBytes,
        int batchRows,
        int minTaskRows,
        int maxFanOut,
        int sampleStride,
        int maxBuckets,
        boolean fixedOrder,
        int workers,
        long maxTaskRows,
        HostShuffle hostShuffle,
        boolean wholeRowGroups,
        int scannedPerRouted)
        implements Serializable {
    private static final int WIDE_ROW_BYTES = 128;

    public Tuning {
        if (cores < 1
                || taskMemoryBytes < 1
                || batchRows < 1
                || minTaskRows < 1
                || maxFanOut < 2
                || sampleStride < 1
                || workers < 1
                || maxTaskRows < 1
                || scannedPerRouted < 1
                || maxBuckets < 1) {
            throw new IllegalArgumentException("sizes must be positive, and the fan-out at least 2");
        }
    }

    /** Cuts row groups where that makes the tasks even. */
    public Tuning(
            int cores,
            long taskMemoryBytes,
            int batchRows,
            int minTaskRows,
            int maxFanOut,
            int sampleStride,
            int maxBuckets,
            boolean fixedOrder,
            int workers,
            long maxTaskRows,
            HostShuffle hostShuffle) {
        this(
                cores,
                taskMemoryBytes,
                batchRows,
                minTaskRows,
                maxFanOut,
                sampleStride,
                maxBuckets,
                fixedOrder,
                workers,
                maxTaskRows,
                hostShuffle,
                false,
                1);
    }

    /** Does not shuffle by host. */
    public Tuning(
            int cores,
            long taskMemoryBytes,
            int batchRows,
            int minTaskRows,
            int maxFanOut,
            int sampleStride,
            int maxBuckets,
            boolean fixedOrder,
            int workers,
            long maxTaskRows) {
        this(
                cores,
                taskMemoryBytes,
                batchRows,
                minTaskRows,
                maxFanOut,
                sampleStride,
                maxBuckets,
                fixedOrder,
                workers,
                maxTaskRows,
                HostShuffle.OFF);
    }

    /** Uses the default limit on buckets, and no fixed order. */
    public Tuning(int cores, long taskMemoryBytes, int batchRows, int minTaskRows, int maxFanOut, int sampleStride) {
        this(
                cores,
                taskMemoryBytes,
                batchRows,
                minTaskRows,
                maxFanOut,
                sampleStride,
                usualMaxBuckets(cores),
                false,
                cores,
                Long.MAX_VALUE);
    }

    /**
     * Returns the default limit on buckets. They cannot grow with the input, because the shuffle has a block for every
     * mapper and bucket.
     */
    public static int usualMaxBuckets(int cores) {
        return Math.max(4096, 4 * cores);
    }

    /**
     * The most memory that a task asks for to join one unit. How it divides the rows depends on what it is granted, so
     * for a fixed order it asks only what Spark guarantees: a task gets at least half of its share of the execution
     * memory, and cached blocks may hold half of that memory.
     */
    public long joinMemoryBytes() {
        return fixedOrder ? taskMemoryBytes / 4 : taskMemoryBytes * 2 / 3;
    }

    /** The memory that a task leaves to the consumer of its output. */
    public long sinkMemoryBytes() {
        return taskMemoryBytes / 3;
    }

    /** The least work that is worth a task: so many rows, or fewer that are wide. */
    public Volume minTask() {
        return new Volume(1, WIDE_ROW_BYTES).times(minTaskRows);
    }

    /** Returns the same sizes for another number of cores. */
    public Tuning withCores(int count) {
        return with(count, maxBuckets, hostShuffle, wholeRowGroups, scannedPerRouted);
    }

    public Tuning withWholeRowGroups() {
        return with(cores, maxBuckets, hostShuffle, true, scannedPerRouted);
    }

    public Tuning withScannedPerRouted(int ratio) {
        return with(cores, maxBuckets, hostShuffle, wholeRowGroups, ratio);
    }

    public Tuning with(HostShuffle other) {
        return with(cores, maxBuckets, other, wholeRowGroups, scannedPerRouted);
    }

    /** Returns the sizes for planning the routes of a second pass. */
    public Tuning forSecondPass() {
        int buckets = hostShuffle.maxBuckets();
        return with(
                cores,
                buckets,
                new HostShuffle(HostShuffle.Mode.ALWAYS, hostShuffle.hosts(), buckets),
                wholeRowGroups,
                scannedPerRouted);
    }

    private Tuning with(int count, int buckets, HostShuffle shuffle, boolean wholeGroups, int ratio) {
        return new Tuning(
                count,
                taskMemoryBytes,
                batchRows,
                minTaskRows,
                maxFanOut,
                sampleStride,
                buckets,
                fixedOrder,
                workers,
                maxTaskRows,
                shuffle,
                wholeGroups,
                ratio);
    }

    /** About how many shuffle blocks a hot key has at least, if its rows are in all parts of both tables. */
    public int blocksPerHotKey() {
        return 2 * (hostShuffle.mode() == HostShuffle.Mode.ALWAYS ? hostShuffle.hosts() : cores);
    }

    /** The size of the parts that a bucket is joined in: about half of a core's own cache. */
    public long cacheBytes() {
        return batchRows * 160L;
    }

    /** The number of shuffle blocks for each core above which their fixed costs alone add up to seconds. */
    public int manyBlocks() {
        return batchRows;
    }

    /** The fewest pairs of a product that is output as a tile. A smaller one is cheaper to list. */
    public int minTilePairs() {
        return batchRows / 4;
    }
}
