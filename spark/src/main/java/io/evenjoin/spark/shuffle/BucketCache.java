package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.LocalBlocks;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.util.LongAccumulator;

/**
 * A cache of the buckets that defer keys to the next round, which reads them again. If every bucket had such a key,
 * that would double the shuffle; so the worker keeps the bucket's frames on its own disk.
 *
 * <pre>
 *   every mapper --> bucket --+--> the pairs of its light keys
 *                             +--> cache --> route 2, on the same worker; any other worker fetches the bucket again
 * </pre>
 *
 * On a miss the bucket is fetched again. Cached frames are checked like fetched ones.
 */
public record BucketCache(LocalBlocks store, boolean enabled, LongAccumulator refetched) implements Serializable {
    public static BucketCache of(SparkContext spark) {
        return new BucketCache(LocalBlocks.create(spark), !spark.isLocal(), spark.longAccumulator());
    }

    public void keep(Fetch bucket, List<Frame> frames) {
        store.put(idOf(bucket), Iterators.map(frames.iterator(), BucketCache::toBytes));
    }

    /** A task that has failed once ignores the cache, which may be what made it fail. */
    public Optional<Iterator<Frame>> find(Fetch fetch, TaskContext context) {
        return fetch.round() == 1 && context.attemptNumber() == 0
                ? store.get(idOf(fetch)).map(copy -> Iterators.map(copy, bytes -> toFrame((byte[]) bytes)))
                : Optional.empty();
    }

    /** Counts the bytes of a miss. To be called once a later round's mapper has received its rows. */
    public void count(Fetch fetch, TaskContext context) {
        if (context.taskMetrics().shuffleReadMetrics().remoteBytesRead() > 0) {
            refetched.add(fetch.bytes());
        }
    }

    public long refetchedBytes() {
        return refetched.sum();
    }

    /** Runs in the background. */
    public void removeAll() {
        if (enabled) {
            store.removeAll();
        }
    }

    /** A bucket is one partition of the first round. */
    private static int idOf(Fetch fetch) {
        return fetch.spans().get(0).partition();
    }

    private static byte[] toBytes(Frame frame) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            frame.writeTo(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static Frame toFrame(byte[] bytes) {
        try {
            return Frame.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the copy of a bucket", e);
        }
    }
}
