package io.evenjoin.storage.store;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;

/**
 * Writes an HDFS file, and fails unless each of its HDFS blocks is forced to disk on enough data nodes.
 *
 * <p>HDFS forces nothing unless asked, and continues silently when a write pipeline shrinks to one data node. The name
 * node then adds replicas, but those are not forced. So at the end of every HDFS block, this stream counts the data
 * nodes that have confirmed a sync.
 */
final class ForcedBlockStream extends OutputStream {
    private static final long MIN_BLOCKS_IN_FREE_SPACE = 512;

    /**
     * The HDFS blocks of free space for each open file: it reserves three replicas, which may take a quarter of that
     * space.
     */
    private static final long BLOCKS_PER_OPEN_FILE = 12;

    private static final long MIN_BLOCK_BYTES = 8 << 20;

    private final Path file;
    private final HdfsDataOutputStream out;
    private final long blockBytes;
    private final int requiredReplicas;
    private boolean closed;

    private ForcedBlockStream(Path file, HdfsDataOutputStream out, long blockBytes, int requiredReplicas) {
        this.file = file;
        this.out = out;
        this.blockBytes = blockBytes;
        this.requiredReplicas = requiredReplicas;
    }

    static OutputStream create(
            DistributedFileSystem hdfs, Path file, int requiredReplicas, long openFiles, InetSocketAddress... favored)
            throws IOException {
        long blockBytes = blockBytes(hdfs, file, openFiles);
        HdfsDataOutputStream out = (HdfsDataOutputStream) hdfs.createFile(file)
                .favoredNodes(favored)
                .overwrite(false)
                .replicate() // An erasure-coded file cannot be synced.
                .replication((short) Math.max(hdfs.getDefaultReplication(file), requiredReplicas))
                .blockSize(blockBytes)
                .syncBlock()
                .build();
        return new ForcedBlockStream(file, out, blockBytes, requiredReplicas);
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    /**
     * Counts the pipeline one byte before each HDFS block ends, because it closes with the block. HDFS forces that last
     * byte as well.
     */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            long beforeLastByte = blockBytes - 1 - out.getPos() % blockBytes;
            if (beforeLastByte == 0) {
                forceAndCount();
            }
            int step = (int) Math.min(length - done, Math.max(beforeLastByte, 1));
            out.write(bytes, offset + done, step);
            done += step;
        }
    }

    @Override
    public void close() throws IOException {
        if (closed) {
            return;
        }
        closed = true;
        try {
            if (out.getPos() % blockBytes != 0) {
                forceAndCount();
            }
        } catch (IOException | RuntimeException e) {
            DaemonThreads.closeInBackground(out);
            throw e;
        }
        out.close();
    }

    /**
     * The HDFS block size for a new file. A data node reserves a whole block for each open file, including those of
     * killed tasks until they time out. On small disks, a dozen full-size blocks would leave no room for the reruns.
     */
    static long blockBytes(DistributedFileSystem hdfs, Path file, long openFiles) throws IOException {
        long blocks = Math.max(MIN_BLOCKS_IN_FREE_SPACE, BLOCKS_PER_OPEN_FILE * openFiles);
        long share = Long.highestOneBit(hdfs.getStatus().getRemaining() / blocks);
        return Math.min(hdfs.getDefaultBlockSize(file), Math.max(share, MIN_BLOCK_BYTES));
    }

    private void forceAndCount() throws IOException {
        out.hsync();
        int replicas = out.getCurrentBlockReplication();
        if (replicas < requiredReplicas) {
            throw ReplicaCheck.tooFew(file, replicas, requiredReplicas);
        }
    }
}
