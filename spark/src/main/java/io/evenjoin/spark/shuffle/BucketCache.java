package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinSpec;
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
import org.apache.spark.executor.ShuffleReadMetrics;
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
 *
 * @param keepsDeferred whether a bucket that defers only a few keys keeps just their rows, however large it is
 */
public record BucketCache(LocalBlocks store, boolean enabled, boolean keepsDeferred, LongAccumulator refetched)
        implements Serializable {
    public static BucketCache of(SparkContext spark, JoinSpec spec) {
        // Whether a task has the memory for the rows decides their order in the next round.
        boolean keepsDeferred = spec.tuning().hostShuffle().mode() != HostShuffle.Mode.OFF
                && spec.defers()
                && !spec.tuning().fixedOrder();
        return new BucketCache(LocalBlocks.create(spark), !spark.isLocal(), keepsDeferred, spark.longAccumulator());
    }

    public void keep(Fetch bucket, List<Frame> frames) {
        put(idOf(bucket), frames);
    }

    public void keepDeferred(Fetch bucket, List<Frame> frames) {
        put(idOf(bucket) + 1, frames);
    }

    public Optional<Iterator<Frame>> find(Fetch fetch, TaskContext context) {
        return fetch.round() == 1 ? get(idOf(fetch), context) : Optional.empty();
    }

    public Optional<Iterator<Frame>> findDeferred(Fetch bucket, TaskContext context) {
        return get(idOf(bucket) + 1, context);
    }

    /** Counts the bytes of a miss that crossed the network. To be called once a later round's mapper has received its rows. */
    public void count(Fetch fetch, TaskContext context) {
        ShuffleReadMetrics read = context.taskMetrics().shuffleReadMetrics();
        if (read.remoteBytesRead() > 0) {
            refetched.add(Math.round(
                    (double) fetch.bytes() * ((double) read.remoteBytesRead() / (double) read.totalBytesRead())));
        }
    }

    public long refetchedBytes() {
        return refetched.sum();
    }

    /** Runs in the background. */
    public void removeAll() {
        if (enabled || keepsDeferred) {
            store.removeAll();
        }
    }

    private void put(int id, List<Frame> frames) {
        store.put(id, Iterators.map(frames.iterator(), BucketCache::toBytes));
    }

    /** A task that has failed once ignores the cache, which may be what made it fail. */
    private Optional<Iterator<Frame>> get(int id, TaskContext context) {
        return context.attemptNumber() == 0
                ? store.get(id).map(copy -> Iterators.map(copy, bytes -> toFrame((byte[]) bytes)))
                : Optional.empty();
    }

    /** A bucket is one partition of the first round. Its deferred rows have the next id. */
    private static int idOf(Fetch fetch) {
        return 2 * fetch.spans().get(0).partition();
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
