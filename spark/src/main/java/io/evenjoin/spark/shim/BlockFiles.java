package io.evenjoin.spark.shim;

import java.io.File;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.security.CryptoStreamUtils;
import org.apache.spark.sql.columnar.CachedBatch;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerMaster;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** The files of cached blocks. Spark records each one's size when it writes it, but reads to wherever the file ends. */
public final class BlockFiles {
    private static final String ENDPOINT = "evenjoin-block-sizes";
    private static final Set<SparkContext> ANSWERING = Collections.newSetFromMap(new WeakHashMap<>());

    private BlockFiles() {}

    /** Call it on the driver before a task looks at a block. Spark cannot send a task the sizes of a block's copies. */
    public static synchronized void answerTasks(SparkContext spark) {
        if (ANSWERING.add(spark)) {
            BlockManagerMaster master = spark.env().blockManager().master();
            var unused = new DriverCalls(spark, ENDPOINT, call -> leastSizeOnHost(master, (List<?>) call));
        }
    }

    public static boolean mayHold(InMemoryRelation cache) {
        return cache.cacheBuilder().storageLevel().useDisk();
    }

    public static RDD<CachedBatch> rddOf(InMemoryRelation cache) {
        return cache.cacheBuilder().cachedColumnBuffers();
    }

    public static Option<RDD<CachedBatch>> rddIfFilled(InMemoryRelation cache) {
        var builder = cache.cacheBuilder();
        return builder.isCachedColumnBuffersLoaded() ? Option.apply(builder.cachedColumnBuffers()) : Option.empty();
    }

    /** The host whose files this executor can see. */
    public static String host() {
        return SparkEnv.get().blockManager().blockManagerId().host();
    }

    /**
     * Whether the file from which this executor would read the block is shorter than it was written. That is its own, or
     * else that of another executor on its host. A transfer from another host checks the size by itself.
     */
    public static boolean isTruncated(BlockId block) {
        BlockManager store = SparkEnv.get().blockManager();
        // The lock keeps the block from being written or removed meanwhile.
        if (store.blockInfoManager()
                .lockForReading(block, /* blocking= */ false)
                .isEmpty()) {
            return isTruncatedNextDoor(store, block);
        }
        try {
            return isShorter(
                    store.diskBlockManager().getFile(block), store.diskStore().getSize(block));
        } finally {
            store.releaseLock(block, Option.empty());
        }
    }

    private static boolean isTruncatedNextDoor(BlockManager store, BlockId block) {
        String host = host();
        var found = store.master().getLocationsAndStatus(block, host);
        if (found.isEmpty() || found.get().localDirs().isEmpty()) {
            return false;
        }
        File file = new File(
                ExecutorDiskUtils.getFilePath(found.get().localDirs().get(), store.subDirsPerLocalDir(), block.name()));
        if (found.get().locations().size() == 1) {
            return isShorter(file, found.get().status().diskSize());
        }
        // Copies that were computed apart may have different sizes, and the driver does not say whose file this is.
        Object leastSize = DriverCalls.connect(ENDPOINT, DriverCalls.patience()).apply(List.of(block.name(), host));
        return isShorter(file, (Long) leastSize);
    }

    private static long leastSizeOnHost(BlockManagerMaster master, List<?> blockAndHost) {
        var copies = master.getBlockStatus(BlockId.apply((String) blockAndHost.get(0)), false);
        return CollectionConverters.asJava(copies).entrySet().stream()
                .filter(copy -> copy.getKey().host().equals(blockAndHost.get(1)))
                .mapToLong(copy -> copy.getValue().diskSize())
                .filter(size -> size > 0)
                .min()
                .orElse(0);
    }

    /** Spark notices a missing file by itself. */
    private static boolean isShorter(File file, long recorded) {
        int header =
                SparkEnv.get().serializerManager().encryptionEnabled() ? CryptoStreamUtils.IV_LENGTH_IN_BYTES() : 0;
        return recorded > 0 && file.length() < header + recorded && file.exists();
    }
}
