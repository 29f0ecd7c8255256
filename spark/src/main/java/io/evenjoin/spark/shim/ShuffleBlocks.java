package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.serializer.SerializerManager;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.apache.spark.shuffle.BlockStoreShuffleReader;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.execution.UnsafeExternalRowSorter.PrefixComputer;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Tuple2;
import scala.Tuple3;
import scala.collection.Iterator;
import scala.collection.Seq;

/**
 * Fetches a task's shuffle blocks as Spark does, with many in one request, and then sorts their rows into the order of the map tasks.
 * The public reader does not say from which block a row comes. See journal/ordered-fetches.md.
 */
record ShuffleBlocks(ShuffleHandle shuffle, int firstMapper, int endMapper, int firstReducer, int endReducer) {
    /** To sort more than this costs about as much as a request for each map task. */
    private static final long MAX_BYTES_OF_MAPPER = 32 << 10;

    boolean areWorthSorting() {
        int mappers = endMapper - firstMapper;
        if (mappers < 2
                || (long) mappers * endReducer > Integer.MAX_VALUE
                || SparkEnv.get().shuffleManager().getClass() != SortShuffleManager.class) {
            return false;
        }
        long[] bytes = {0};
        asJava(locations()).forEachRemaining(host -> asJava(host._2()).forEach(block -> bytes[0] += (Long) block._2()));
        return bytes[0] <= mappers * MAX_BYTES_OF_MAPPER;
    }

    @SuppressWarnings("unchecked")
    Iterator<InternalRow> sortedRows(StructType schema, TaskContext task, ShuffleReadMetricsReporter metrics) {
        SparkEnv env = SparkEnv.get();
        Position position = new Position();
        // Spark opens a block when the rows of the one before it have been read.
        SerializerManager watched = new SerializerManager(env.serializer(), env.conf()) {
            @Override
            public InputStream wrapStream(BlockId block, InputStream bytes) {
                position.begin(block);
                return env.serializerManager().wrapStream(block, bytes);
            }
        };
        var reader = new BlockStoreShuffleReader<>(
                (BaseShuffleHandle<Integer, ?, UnsafeRow>) shuffle,
                locations(),
                task,
                metrics,
                watched,
                env.blockManager(),
                env.mapOutputTracker(),
                SortShuffleManager.canUseBatchFetch(firstReducer, endReducer, task));
        try {
            return RowSorter.byPrefix(schema, position).sort(reader.read().map(record -> record._2()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sort the rows of a shuffle", e);
        }
    }

    private Iterator<Tuple2<BlockManagerId, Seq<Tuple3<BlockId, Object, Object>>>> locations() {
        return SparkEnv.get()
                .mapOutputTracker()
                .getMapSizesByExecutorId(shuffle.shuffleId(), firstMapper, endMapper, firstReducer, endReducer);
    }

    /** The number of a row's block in the upper half, and its place in that block in the lower. */
    private final class Position extends PrefixComputer {
        private final Prefix prefix = new Prefix();
        private final Map<Long, Integer> mapperOfOutput = new HashMap<>();

        Position() {
            asJava(locations())
                    .forEachRemaining(host -> asJava(host._2())
                            .forEach(block ->
                                    mapperOfOutput.put(((ShuffleBlockId) block._1()).mapId(), (Integer) block._3())));
        }

        void begin(BlockId block) {
            ShuffleBlockId first = block instanceof ShuffleBlockBatchId batch
                    ? new ShuffleBlockId(batch.shuffleId(), batch.mapId(), batch.startReduceId())
                    : (ShuffleBlockId) block;
            long mapper = (long) mapperOfOutput.get(first.mapId()) - firstMapper;
            prefix.value = (mapper * endReducer + first.reduceId()) << Integer.SIZE;
        }

        @Override
        public Prefix computePrefix(InternalRow row) {
            prefix.value++;
            return prefix;
        }
    }
}
