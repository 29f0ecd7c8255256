package io.evenjoin.cluster.blocks;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.ReplicaAccessor;
import org.apache.hadoop.hdfs.security.token.block.InvalidBlockTokenException;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.util.DataChecksum;
import org.slf4j.LoggerFactory;

/** A copy of a block on this machine. No byte is handed on before its checksum has been verified. */
final class BlockFile extends ReplicaAccessor {
    /** Small enough to stay in a core's cache from the read to the copy. */
    private static final int WINDOW_BYTES = 64 << 10;

    private final Path path;
    private final long end;
    private final Runnable onFailure;
    // Unlike channels, these survive an interrupt of the thread.
    private RandomAccessFile data;
    private RandomAccessFile checksums;
    private DataChecksum checksum;
    private long length;

    private byte[] window = {};
    private long windowStart;
    private int windowBytes;

    /** @param end no byte from here on is read */
    BlockFile(Path path, Path checksumsPath, long end, Runnable onFailure) throws IOException {
        this.path = path;
        this.end = end;
        this.onFailure = onFailure;
        try {
            data = new RandomAccessFile(path.toFile(), "r");
            checksums = new RandomAccessFile(checksumsPath.toFile(), "r");
            BlockMetadataHeader header = BlockMetadataHeader.readHeader(checksums);
            checksum = header.getChecksum();
            length = data.length();
            if (header.getVersion() != BlockMetadataHeader.VERSION
                    || checksum.getChecksumSize() == 0
                    || checksum.getBytesPerChecksum() > WINDOW_BYTES
                    || length < end) {
                throw new IOException(path + " is short, or has unusual checksums");
            }
        } catch (IOException | RuntimeException failure) {
            close();
            throw failure;
        }
    }

    @Override
    public int read(long position, byte[] target, int offset, int count) throws IOException {
        return read(position, ByteBuffer.wrap(target, offset, count));
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
        if (position >= end) {
            return -1;
        }
        long stop = Math.min(end, position + target.remaining());
        for (long next = position; next < stop; ) {
            if (next < windowStart || next >= windowStart + windowBytes) {
                load(next);
            }
            int count = (int) (Math.min(stop, windowStart + windowBytes) - next);
            target.put(window, (int) (next - windowStart), count);
            next += count;
        }
        return (int) (stop - position);
    }

    /**
     * HDFS does not say which data node it has chosen, and would report that one's copy after a wrong checksum here. After the
     * exception that this throws, it asks the same node again, by the socket. So a copy is blamed only for its own bytes.
     */
    private void load(long position) throws InvalidBlockTokenException {
        int chunkBytes = checksum.getBytesPerChecksum();
        long firstChunk = position / chunkBytes;
        int chunks = (int) Math.min(WINDOW_BYTES / chunkBytes, (end - 1) / chunkBytes + 1 - firstChunk);
        windowStart = firstChunk * chunkBytes;
        windowBytes = 0;
        int bytes = (int) Math.min((long) chunks * chunkBytes, length - windowStart);
        window = window.length < bytes ? new byte[bytes] : window;
        byte[] sums = new byte[chunks * checksum.getChecksumSize()];
        try {
            data.seek(windowStart);
            data.readFully(window, 0, bytes);
            checksums.seek(BlockMetadataHeader.getHeaderSize() + firstChunk * checksum.getChecksumSize());
            checksums.readFully(sums);
            checksum.verifyChunkedSums(
                    ByteBuffer.wrap(window, 0, bytes), ByteBuffer.wrap(sums), path.toString(), windowStart);
            windowBytes = bytes;
        } catch (IOException failure) {
            onFailure.run();
            LoggerFactory.getLogger(BlockFile.class).warn("Leaving {} to the data nodes: {}", path, failure.toString());
            throw new InvalidBlockTokenException("The local copy cannot be read");
        }
    }

    @Override
    public void close() {
        IOUtils.closeStreams(data, checksums);
    }

    @Override
    public boolean isLocal() {
        return true;
    }

    @Override
    public boolean isShortCircuit() {
        return true;
    }
}
