package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.rows.Iterators;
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
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockResult;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.LongAccumulator;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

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
 *
 * @param id names the copies as the partitions of an RDD, which lets Spark remove them all at once
 */
public record BucketCache(int id, boolean wanted, LongAccumulator refetched) implements Serializable {
    public static BucketCache of(SparkContext spark) {
        return new BucketCache(spark.newRddId(), !spark.isLocal(), spark.longAccumulator());
    }

    public void keep(Fetch bucket, List<Frame> blocks) {
        store().putIterator(
                        idOf(bucket),
                        CollectionConverters.asScala(Iterators.map(blocks.iterator(), BucketCache::toBytes)),
                        StorageLevel.DISK_ONLY(),
                        false,
                        ClassTag.apply(byte[].class));
    }

    /** A task that has failed once leaves the copy alone: it may be why. */
    public Optional<Iterator<Frame>> find(Fetch fetch, TaskContext context) {
        Option<BlockResult> copy = fetch.round() == 1 && context.attemptNumber() == 0
                ? store().getLocalValues(idOf(fetch))
                : Option.empty();
        return copy.isEmpty()
                ? Optional.empty()
                : Optional.of(Iterators.map(
                        CollectionConverters.asJava(copy.get().data()), bytes -> toBlock((byte[]) bytes)));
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
            var unused = CompletableFuture.runAsync(() -> store().master().removeRdd(id, false));
        }
    }

    /** A bucket is one slot of the first round. */
    private BlockId idOf(Fetch fetch) {
        return new RDDBlockId(id, fetch.spans().get(0).partition());
    }

    private static BlockManager store() {
        return SparkEnv.get().blockManager();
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
