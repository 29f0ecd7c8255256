package io.evenjoin.resilience.shim;

import static scala.collection.JavaConverters.seqAsJavaList;

import io.evenjoin.resilience.fetch.DeadExecutorException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.apache.spark.Aggregator;
import org.apache.spark.InterruptibleIterator;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.internal.config.package$;
import org.apache.spark.io.CompressionCodec$;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.shuffle.MetadataFetchFailedException;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockFetcherIterator;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.SystemClock;
import scala.Product2;
import scala.Tuple2;
import scala.Tuple3;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import scala.collection.Seq;

/**
 * Does what Spark's {@code BlockStoreShuffleReader} does, which cannot be given another client. It uses Spark's own
 * block fetcher, so Spark's limits on the bytes in flight, its corruption checks and its metrics all apply.
 *
 * @param inBatches whether the query allows adjacent blocks to be fetched as one
 */
record HedgedShuffleReader<K, C>(
        ExecutorServices executor,
        ShuffleDependency<K, Object, C> shuffle,
        Seq<Tuple2<BlockManagerId, Seq<Tuple3<BlockId, Object, Object>>>> blocksByHolder,
        boolean inBatches,
        TaskContext task,
        ShuffleReadMetricsReporter metrics)
        implements ShuffleReader<K, C> {
    private static final long MAX_PROXIED_BYTES_OF_A_MAP = 16 << 20;
    private static final package$ SETTINGS = package$.MODULE$;

    @Override
    public Iterator<Product2<K, C>> read() {
        Iterator<Product2<K, Object>> records = new InterruptibleIterator<>(task, new Records(fetch()));
        return new InterruptibleIterator<>(task, sorted(combined(records)));
    }

    private Iterator<Tuple2<BlockId, InputStream>> fetch() {
        SparkEnv spark = executor.spark;
        SparkConf conf = spark.conf();
        return new ShuffleBlockFetcherIterator(
                        task,
                        new HedgedBlockClient(executor, bulkyMaps()),
                        spark.blockManager(),
                        spark.mapOutputTracker(),
                        blocksByHolder.iterator(),
                        spark.serializerManager()::wrapStream,
                        (Long) conf.get(SETTINGS.REDUCER_MAX_SIZE_IN_FLIGHT()) << 20,
                        (Integer) conf.get(SETTINGS.REDUCER_MAX_REQS_IN_FLIGHT()),
                        (Integer) conf.get(SETTINGS.REDUCER_MAX_BLOCKS_IN_FLIGHT_PER_ADDRESS()),
                        (Long) conf.get(SETTINGS.MAX_REMOTE_BLOCK_SIZE_FETCH_TO_MEM()),
                        (Integer) conf.get(SETTINGS.SHUFFLE_MAX_ATTEMPTS_ON_NETTY_OOM()),
                        (Boolean) conf.get(SETTINGS.SHUFFLE_DETECT_CORRUPT()),
                        (Boolean) conf.get(SETTINGS.SHUFFLE_DETECT_CORRUPT_MEMORY()),
                        (Boolean) conf.get(SETTINGS.SHUFFLE_CHECKSUM_ENABLED()),
                        conf.get(SETTINGS.SHUFFLE_CHECKSUM_ALGORITHM()),
                        metrics,
                        inBatches && blocksConcatenate(conf),
                        new SystemClock())
                .toCompletionIterator();
    }

    private boolean blocksConcatenate(SparkConf conf) {
        CompressionCodec$ codecs = CompressionCodec$.MODULE$;
        return shuffle.serializer().supportsRelocationOfSerializedObjects()
                && !executor.spark.serializerManager().encryptionEnabled()
                && !(Boolean) conf.get(SETTINGS.SHUFFLE_USE_OLD_FETCH_PROTOCOL())
                && (!(Boolean) conf.get(SETTINGS.SHUFFLE_COMPRESS())
                        || codecs.supportsConcatenationOfSerializedStreams(codecs.createCodec(conf)));
    }

    private Set<Long> bulkyMaps() {
        Map<Long, Long> bytesByMap = new HashMap<>();
        seqAsJavaList(blocksByHolder)
                .forEach(holder -> seqAsJavaList(holder._2())
                        .forEach(block ->
                                bytesByMap.merge(((ShuffleBlockId) block._1()).mapId(), (Long) block._2(), Long::sum)));
        bytesByMap.values().removeIf(bytes -> bytes <= MAX_PROXIED_BYTES_OF_A_MAP);
        return bytesByMap.keySet();
    }

    @SuppressWarnings("unchecked")
    private Iterator<Product2<K, C>> combined(Iterator<Product2<K, Object>> records) {
        Iterator<Product2<K, C>> asCombined = (Iterator<Product2<K, C>>) (Iterator<?>) records;
        if (shuffle.aggregator().isEmpty()) {
            return asCombined;
        }
        Aggregator<K, Object, C> aggregator = shuffle.aggregator().get();
        return (Iterator<Product2<K, C>>) (Iterator<?>)
                (shuffle.mapSideCombine()
                        ? aggregator.combineCombinersByKey(asCombined, task)
                        : aggregator.combineValuesByKey(records, task));
    }

    private Iterator<Product2<K, C>> sorted(Iterator<Product2<K, C>> records) {
        if (shuffle.keyOrdering().isEmpty()) {
            return records;
        }
        return KeySorter.of(task, shuffle).insertAllAndUpdateMetrics(records);
    }

    /** The records of all blocks, as the blocks arrive. */
    private final class Records extends AbstractIterator<Product2<K, Object>> {
        private final Iterator<Tuple2<Object, Object>> records;
        private boolean ended;

        Records(Iterator<Tuple2<BlockId, InputStream>> blocks) {
            SerializerInstance serializer = shuffle.serializer().newInstance();
            records = blocks.flatMap(
                    block -> serializer.deserializeStream(block._2()).asKeyValueIterator());
        }

        @Override
        public boolean hasNext() {
            try {
                if (!ended && !records.hasNext()) {
                    ended = true;
                    task.taskMetrics().mergeShuffleReadMetrics();
                }
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                Platform.throwException(withoutAddressIfDead(failure));
            }
            return !ended;
        }

        @Override
        @SuppressWarnings("unchecked")
        public Product2<K, Object> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            metrics.incRecordsRead(1);
            return (Product2<K, Object>) records.next();
        }

        /**
         * A fetch failure that names an excluded executor makes Spark end it, and its replacement would get tasks on
         * the same bad machine. The driver has already unregistered a dead executor's output, so the failure need name
         * nobody. One that Spark has removed is named, so that Spark can excuse the stage if it was decommissioned.
         */
        private Exception withoutAddressIfDead(Exception failure) {
            return failure.getCause() instanceof DeadExecutorException dead
                            && executor.spark
                                    .blockManager()
                                    .master()
                                    .getExecutorEndpointRef(dead.executor())
                                    .isDefined()
                    ? new MetadataFetchFailedException(shuffle.shuffleId(), task.partitionId(), dead.getMessage())
                    : failure;
        }
    }
}
