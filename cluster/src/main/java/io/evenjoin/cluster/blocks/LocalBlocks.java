package io.evenjoin.cluster.blocks;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.ReplicaAccessor;
import org.apache.hadoop.hdfs.ReplicaAccessorBuilder;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier;
import org.apache.hadoop.security.token.Token;

/**
 * HDFS's client asks this before each read of a block. It gets the block's file only if all of this holds, and otherwise
 * turns to a data node as usual:
 *
 * <ul>
 *   <li>The file is closed, and the node's store has a finished copy with the generation that the name node gave.
 *   <li>The block's token names this store, so the name node counts that copy. A store that is old, new or foreign is not read.
 *   <li>No read of that copy has failed in this process.
 * </ul>
 */
public final class LocalBlocks extends ReplicaAccessorBuilder {
    /** The data node's folder. Its worker gives this system property to the executors, which run as the same user. */
    public static final String STORE_PROPERTY = "evenjoin.blockStore";

    public static final Map<String, String> SETTINGS =
            Map.of(HdfsClientConfigKeys.REPLICA_ACCESSOR_BUILDER_CLASSES_KEY, LocalBlocks.class.getName());

    private static final Set<Path> FAILED = ConcurrentHashMap.newKeySet();

    private long id;
    private String pool;
    private long generation;
    private long end;
    private boolean isClosed;
    private byte[] token;

    /** Returns null to leave the read to a data node. */
    @Override
    public ReplicaAccessor build() {
        String store = System.getProperty(STORE_PROPERTY);
        if (store == null || !isClosed) {
            return null;
        }
        Path current = Path.of(store, "current");
        // The data node's layout, which has not changed since Hadoop 2.8.
        Path folder = current.resolve(
                Path.of(pool, "current", "finalized", "subdir" + (id >> 16 & 31), "subdir" + (id >> 8 & 31)));
        Path checksums = folder.resolve("blk_" + id + "_" + generation + ".meta");
        try {
            return !FAILED.contains(checksums) && checksums.toFile().exists() && isCounted(current)
                    ? new BlockFile(folder.resolve("blk_" + id), checksums, end, () -> FAILED.add(checksums))
                    : null;
        } catch (IOException goneOrDamaged) {
            return null;
        }
    }

    private boolean isCounted(Path current) throws IOException {
        Properties store = new Properties();
        try (InputStream version =
                new FileInputStream(current.resolve("VERSION").toFile())) {
            store.load(version);
        }
        Token<BlockTokenIdentifier> signed = new Token<>();
        signed.readFields(new DataInputStream(new ByteArrayInputStream(token)));
        BlockTokenIdentifier access = new BlockTokenIdentifier();
        access.readFields(new DataInputStream(new ByteArrayInputStream(signed.getIdentifier())));
        return access.getStorageIds() != null
                && List.of(access.getStorageIds()).contains(store.getProperty("storageID", ""));
    }

    @Override
    public LocalBlocks setBlock(long blockId, String blockPoolId) {
        id = blockId;
        pool = blockPoolId;
        return this;
    }

    @Override
    public LocalBlocks setGenerationStamp(long stamp) {
        generation = stamp;
        return this;
    }

    /** HDFS gives the end of the range that it will read. */
    @Override
    public LocalBlocks setVisibleLength(long length) {
        end = length;
        return this;
    }

    @Override
    public LocalBlocks setAllowShortCircuitReads(boolean fileIsClosed) {
        isClosed = fileIsClosed;
        return this;
    }

    @Override
    public LocalBlocks setBlockAccessToken(byte[] bytes) {
        token = bytes;
        return this;
    }

    /** The checksums are verified in any case. */
    @Override
    public LocalBlocks setVerifyChecksum(boolean verifies) {
        return this;
    }

    @Override
    public LocalBlocks setFileName(String name) {
        return this;
    }

    @Override
    public LocalBlocks setClientName(String name) {
        return this;
    }

    @Override
    public LocalBlocks setConfiguration(Configuration conf) {
        return this;
    }
}
