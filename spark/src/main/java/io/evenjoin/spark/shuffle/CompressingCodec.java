package io.evenjoin.spark.shuffle;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.evenjoin.core.batch.ArrayPool;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.shuffle.Frame;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Stores a payload as sections, of its text and of its records, and compresses each that shrinks enough. That depends on
 * the section's bytes alone, so a rerun writes the same.
 *
 * <pre>
 *   section = length:4 storedLength:4 bytes          the bytes are compressed if the two lengths differ
 * </pre>
 */
abstract class CompressingCodec implements Frame.Codec {
    private static final int MIN_BYTES = 64;

    /** Anything longer is cut into several sections, so that the buffer for one stays small. */
    private static final int MAX_BYTES = 480 << 10;

    /** A section must shrink by this part of its length to be worth decompressing. */
    private static final int MIN_SAVED_PART = 16;

    abstract boolean compressesRecords();

    /** Returns the compressed length. */
    abstract int compress(byte[] source, int from, int length, byte[] target);

    abstract void decompress(byte[] source, int storedLength, byte[] target, int at, int length);

    @Override
    public void write(SerializedRows payload, DataOutput output) throws IOException {
        int text = payload.textLength();
        writeSections(payload.bytes(), payload.from(), payload.from() + text, true, output);
        writeSections(
                payload.bytes(), payload.from() + text, payload.from() + payload.length(), compressesRecords(), output);
    }

    @Override
    public void read(DataInput input, byte[] payload, int payloadLength) throws IOException {
        for (int at = 0, length; at < payloadLength; at += length) {
            length = input.readInt();
            int storedLength = input.readInt();
            if (storedLength <= 0 || storedLength > length || length > Math.min(MAX_BYTES, payloadLength - at)) {
                throw new Frame.DamagedException("A shuffle block has a section of an impossible length", null);
            }
            if (storedLength == length) {
                input.readFully(payload, at, length);
                continue;
            }
            byte[] stored = ArrayPool.borrow(roomFor(storedLength));
            input.readFully(stored, 0, storedLength);
            try {
                decompress(stored, storedLength, payload, at, length);
            } catch (LZ4Exception | ZstdException e) {
                throw new Frame.DamagedException("A shuffle block cannot be decompressed", e);
            }
            ArrayPool.release(stored);
        }
    }

    private void writeSections(byte[] bytes, int from, int to, boolean tries, DataOutput output) throws IOException {
        for (int at = from, length; at < to; at += length) {
            length = Math.min(MAX_BYTES, to - at);
            output.writeInt(length);
            if (!tries || length < MIN_BYTES || !writeIfItShrinks(bytes, at, length, output)) {
                output.writeInt(length);
                output.write(bytes, at, length);
            }
        }
    }

    private boolean writeIfItShrinks(byte[] bytes, int from, int length, DataOutput output) throws IOException {
        byte[] stored = ArrayPool.borrow(roomFor(length));
        int storedLength = compress(bytes, from, length, stored);
        boolean shrinks = storedLength <= length - length / MIN_SAVED_PART;
        if (shrinks) {
            output.writeInt(storedLength);
            output.write(stored, 0, storedLength);
        }
        ArrayPool.release(stored);
        return shrinks;
    }

    /**
     * Returns more than either library needs for bytes that do not shrink. It is a power of two, so that nearly all
     * frames borrow the same array.
     */
    private static int roomFor(int length) {
        return 2 * Integer.highestOneBit(length + length / 128 + 128);
    }

    static final class Lz4 extends CompressingCodec {
        private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

        @Override
        boolean compressesRecords() {
            return false;
        }

        @Override
        int compress(byte[] source, int from, int length, byte[] target) {
            return FACTORY.fastCompressor().compress(source, from, length, target, 0);
        }

        @Override
        void decompress(byte[] source, int storedLength, byte[] target, int at, int length) {
            FACTORY.safeDecompressor().decompress(source, 0, storedLength, target, at, length);
        }
    }

    static final class Zstandard extends CompressingCodec {
        private static final int LEVEL = 1;

        @Override
        boolean compressesRecords() {
            return true;
        }

        @Override
        int compress(byte[] source, int from, int length, byte[] target) {
            return (int) Zstd.compressByteArray(target, 0, target.length, source, from, length, LEVEL);
        }

        @Override
        void decompress(byte[] source, int storedLength, byte[] target, int at, int length) {
            Zstd.decompressByteArray(target, at, length, source, 0, storedLength);
        }
    }
}
