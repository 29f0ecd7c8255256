package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.LocalBlocks;
import io.evenjoin.spark.shim.SharedBlocks;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskThread;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.executor.ShuffleReadMetrics;
import org.apache.spark.util.LongAccumulator;
import org.slf4j.LoggerFactory;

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
 * <p>A bucket that defers only a few keys keeps just their rows, however large it is, and any worker can fetch those. So the
 * next round costs what it routes, wherever Spark puts its mappers.
 */
public record BucketCache(
        LocalBlocks store, SharedBlocks deferred, boolean enabled, boolean keepsDeferred, LongAccumulator refetched)
        implements Serializable {
    /** The worker that has a copy may be paused or cut off, and Spark would wait for it for minutes. */
    private static final Duration COPY_WAIT = Duration.ofSeconds(10);

    public static BucketCache of(SparkContext spark, JoinSpec spec) {
        // Whether a task has the memory for the rows decides their order in the next round.
        boolean keepsDeferred = spec.tuning().hostShuffle().mode() != HostShuffle.Mode.OFF
                && spec.defers()
                && !spec.tuning().fixedOrder();
        return new BucketCache(
                LocalBlocks.create(spark),
                SharedBlocks.create(spark),
                !spark.isLocal(),
                keepsDeferred,
                spark.longAccumulator());
    }

    public void keep(Fetch bucket, List<Frame> frames) {
        store.put(idOf(bucket), Iterators.map(frames.iterator(), frame -> toBytes(List.of(frame))));
    }

    public void keepDeferred(Fetch bucket, List<Frame> frames) {
        deferred.put(idOf(bucket), toBytes(frames));
    }

    /** A task that has failed once ignores the cache, which may be what made it fail. */
    public Optional<Iterator<Frame>> find(Fetch fetch, TaskContext context) {
        return fetch.round() == 1 && context.attemptNumber() == 0
                ? store.get(idOf(fetch))
                        .map(copy -> Iterators.flatMap(
                                copy, bytes -> toFrames((byte[]) bytes).iterator()))
                : Optional.empty();
    }

    /** Empty if the copy is lost or damaged, or does not arrive in time. */
    public Optional<Iterator<Frame>> findDeferred(Fetch bucket, TaskContext context) {
        AtomicReference<byte[]> copy = new AtomicReference<>();
        try {
            new TaskThread(context, "deferred", () -> deferred.get(idOf(bucket)).ifPresent(copy::set))
                    .awaitOrStop(COPY_WAIT);
            if (copy.get() != null && !deferred.isHere(idOf(bucket))) {
                refetched.add(copy.get().length);
            }
            return Optional.ofNullable(copy.get()).map(bytes -> toFrames(bytes).iterator());
        } catch (Exception miss) { // Scala throws checked exceptions without declaring them.
            TaskKill.throwIfKilled(context);
            LoggerFactory.getLogger(BucketCache.class).warn("The rows that a bucket has deferred cannot be read", miss);
            return Optional.empty();
        }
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
    public void removeAll(SparkContext spark) {
        if (enabled) {
            store.removeAll();
        }
        if (keepsDeferred) {
            deferred.removeAll(spark);
        }
    }

    /** A bucket is one partition of the first round.  */
    private static int idOf(Fetch fetch) {
        return fetch.spans().get(0).partition();
    }

    private static byte[] toBytes(List<Frame> frames) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            for (Frame frame : frames) {
                frame.writeTo(new DataOutputStream(bytes));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static List<Frame> toFrames(byte[] bytes) {
        List<Frame> frames = new ArrayList<>();
        try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes))) {
            while (input.available() > 0) {
                frames.add(Frame.readFrom(input));
            }
            return frames;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the copy of a bucket", e);
        }
    }
}
