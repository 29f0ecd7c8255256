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
 * A bucket that passes keys on is read again by the next round. Where every bucket has such a key, that would double the
 * shuffle; so its worker keeps the blocks on its own disk.
 *
 * <pre>
 *   every mapper --> bucket --+--> the light keys' pairs
 *                             +--> copy --> route 2, on the same worker; anywhere else it fetches the bucket again
 * </pre>
 *
 * A copy has the very blocks that a fetch would bring, and is checked like them. So none is ever needed.
 */
public record BucketCache(LocalBlocks store, boolean wanted, LongAccumulator refetched) implements Serializable {
    public static BucketCache of(SparkContext spark) {
        return new BucketCache(LocalBlocks.create(spark), !spark.isLocal(), spark.longAccumulator());
    }

    public void keep(Fetch bucket, List<Frame> blocks) {
        store.put(idOf(bucket), Iterators.map(blocks.iterator(), BucketCache::toBytes));
    }

    /** A task that has failed once leaves the copy alone: it may be why. */
    public Optional<Iterator<Frame>> find(Fetch fetch, TaskContext context) {
        return fetch.round() == 1 && context.attemptNumber() == 0
                ? store.get(idOf(fetch)).map(copy -> Iterators.map(copy, bytes -> toBlock((byte[]) bytes)))
                : Optional.empty();
    }

    /** Call once a later round's mapper has received its rows. */
    public void count(Fetch fetch, TaskContext context) {
        if (context.taskMetrics().shuffleReadMetrics().remoteBytesRead() > 0) {
            refetched.add(fetch.bytes());
        }
    }

    public long refetchedBytes() {
        return refetched.sum();
    }

    /** Does not wait. */
    public void removeAll() {
        if (wanted) {
            store.removeAll();
        }
    }

    /** A bucket is one slot of the first round. */
    private static int idOf(Fetch fetch) {
        return fetch.spans().get(0).partition();
    }

    private static byte[] toBytes(Frame block) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            block.writeTo(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static Frame toBlock(byte[] bytes) {
        try {
            return Frame.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the copy of a bucket", e);
        }
    }
}
