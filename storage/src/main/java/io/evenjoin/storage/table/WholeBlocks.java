package io.evenjoin.storage.table;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.hadoop.io.compress.Decompressor;
import org.apache.hadoop.io.compress.DecompressorStream;

/**
 * Reads the blocks of Hadoop's Snappy and LZ4. Hadoop's own stream takes a cut inside a block for the end of the file.
 *
 * <pre>
 *   file  = block ...
 *   block = int uncompressed bytes, and chunks until they hold as many
 *   chunk = int compressed bytes, and those bytes
 * </pre>
 */
final class WholeBlocks extends DecompressorStream {
    private int bytesLeftInBlock;

    WholeBlocks(InputStream stored, Decompressor decompressor) throws IOException {
        super(stored, decompressor);
    }

    @Override
    protected int decompress(byte[] target, int offset, int length) throws IOException {
        while (bytesLeftInBlock == 0) {
            byte[] header = in.readNBytes(Integer.BYTES);
            if (header.length == 0) {
                eof = true;
                return -1;
            }
            bytesLeftInBlock = sizeIn(header);
        }
        int count = decompressor.decompress(target, offset, length);
        while (count == 0) {
            int size = sizeIn(in.readNBytes(Integer.BYTES));
            decompressor.setInput(whole(in.readNBytes(size), size), 0, size);
            count = decompressor.decompress(target, offset, length);
        }
        bytesLeftInBlock -= count;
        return count;
    }

    private static int sizeIn(byte[] header) throws IOException {
        int size = ByteBuffer.wrap(whole(header, Integer.BYTES)).getInt();
        if (size < 0) {
            throw new IOException("It is not in Hadoop's format of compressed blocks");
        }
        return size;
    }

    private static byte[] whole(byte[] bytes, int expected) throws EOFException {
        if (bytes.length < expected) {
            throw new EOFException("It ends inside a compressed block");
        }
        return bytes;
    }
}
