package io.evenjoin.storage.store;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;

/**
 * An HDFS file each of whose blocks is forced to disk on enough machines, or else the write fails.
 *
 * <p>HDFS forces nothing unless asked, and carries on quietly when a pipeline shrinks to one machine. The name node
 * would then make more copies, but those are not forced. So the writer counts, at the end of every block, the machines
 * that have confirmed a sync.
 */
final class ForcedBlockStream extends OutputStream {
    private static final long FEWEST_BLOCKS_IN_FREE_SPACE = 512;
    private static final long SMALLEST_BLOCK_BYTES = 8 << 20;

    private final Path file;
    private final HdfsDataOutputStream out;
    private final long blockBytes;
    private final int requiredCopies;
    private boolean closed;

    private ForcedBlockStream(Path file, HdfsDataOutputStream out, long blockBytes, int requiredCopies) {
        this.file = file;
        this.out = out;
        this.blockBytes = blockBytes;
        this.requiredCopies = requiredCopies;
    }

    static OutputStream create(DistributedFileSystem hdfs, Path file, int requiredCopies) throws IOException {
        long blockBytes = blockBytes(hdfs, file);
        HdfsDataOutputStream out = (HdfsDataOutputStream) hdfs.createFile(file)
                .overwrite(false)
                .replicate() // An erasure-coded file cannot be synced.
                .replication((short) Math.max(hdfs.getDefaultReplication(file), requiredCopies))
                .blockSize(blockBytes)
                .syncBlock()
                .build();
        return new ForcedBlockStream(file, out, blockBytes, requiredCopies);
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    /** The pipeline is gone once a block is full, so it is counted one byte before. That byte is forced as well. */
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
     * A data node reserves a whole block for each open file, also for those of killed tasks, until they time out. On
     * small disks a dozen of them would leave no room for the reruns.
     */
    private static long blockBytes(DistributedFileSystem hdfs, Path file) throws IOException {
        long share = Long.highestOneBit(hdfs.getStatus().getRemaining() / FEWEST_BLOCKS_IN_FREE_SPACE);
        return Math.min(hdfs.getDefaultBlockSize(file), Math.max(share, SMALLEST_BLOCK_BYTES));
    }

    private void forceAndCount() throws IOException {
        out.hsync();
        int copies = out.getCurrentBlockReplication();
        if (copies < requiredCopies) {
            throw ReplicaCheck.tooFew(file, copies, requiredCopies);
        }
    }
}
