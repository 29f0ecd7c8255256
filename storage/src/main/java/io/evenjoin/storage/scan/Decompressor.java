package io.evenjoin.storage.scan;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** Decompresses one task's pages. Zstd, Snappy and raw LZ4 work from array to array, with no stream in between. */
final class Decompressor implements AutoCloseable {
    private static final int GZIP_BUFFER_BYTES = 16 << 10;

    private final Configuration hadoop;
    private HeldPages heldPages = HeldPages.NONE;
    private ZstdDecompressCtx zstd;
    private CodecFactory otherCodecs;

    Decompressor(Configuration hadoop) {
        this.hadoop = hadoop;
    }

    /** The pages that other readers of the task have decompressed, or will need. */
    HeldPages heldPages() {
        return heldPages;
    }

    void share(HeldPages pages) {
        heldPages = pages;
    }

    /**
     * Whether Spark ships without this codec. Such files go to Spark's reader, which finds the user's codec or fails.
     */
    static boolean needsPlugIn(CompressionCodec codec) {
        return codec == CompressionCodec.LZO || codec == CompressionCodec.BROTLI;
    }

    /** The largest possible uncompressed size, given each codec's best ratio. */
    static long maxBytes(CompressionCodec codec, long compressedBytes) {
        return switch (codec) {
            case UNCOMPRESSED -> compressedBytes;
            case SNAPPY, LZ4, LZ4_RAW -> compressedBytes * 256;
            case GZIP, ZSTD -> compressedBytes * 32_768;
            case LZO, BROTLI -> Long.MAX_VALUE;
        };
    }

    void decompress(CompressionCodec stated, ByteCursor source, byte[] target, int length) {
        CompressionCodec codec =
                stated == CompressionCodec.LZ4 && !isFramed(source.fork(), length) ? CompressionCodec.LZ4_RAW : stated;
        // Hadoop's framing starts with two lengths, and its code allocates whatever the second says.
        MalformedFileException.check(
                codec != CompressionCodec.LZ4 || length == 0 || firstBlockFits(source.fork()),
                "a page is not framed as its codec requires");
        try {
            int actual = length == 0
                    ? 0
                    : decompress(codec, source.bytes(), source.position(), source.remaining(), target, length);
            MalformedFileException.check(actual == length, "a page is not as long as its header says");
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
    }

    private int decompress(
            CompressionCodec codec, byte[] source, int start, int sourceLength, byte[] target, int length)
            throws IOException {
        return switch (codec) {
            case UNCOMPRESSED -> {
                System.arraycopy(source, start, target, 0, sourceLength);
                yield sourceLength;
            }
            case ZSTD -> zstd().decompressByteArray(target, 0, length, source, start, sourceLength);
            // The native code trusts the length that the data states, and would write past the array.
            case SNAPPY ->
                Snappy.uncompressedLength(source, start, sourceLength) == length
                        ? Snappy.uncompress(source, start, sourceLength, target, 0)
                        : -1;
            // The stream of Parquet 1.13 never ends if a page is shorter than its header says.
            case LZ4_RAW -> {
                // Older libraries let a damaged page keep bytes of the array, which may be from another file.
                Arrays.fill(target, 0, length, (byte) 0);
                yield LZ4Factory.fastestInstance()
                        .safeDecompressor()
                        .decompress(source, start, sourceLength, target, 0, length);
            }
            case GZIP -> {
                try (InputStream gzip =
                        new GZIPInputStream(new ByteArrayInputStream(source, start, sourceLength), GZIP_BUFFER_BYTES)) {
                    // Reading on to the end verifies the checksum.
                    yield gzip.readNBytes(target, 0, length) + (gzip.read() < 0 ? 0 : 1);
                }
            }
            default ->
                otherCodecs()
                        .getDecompressor(CompressionCodecName.fromParquet(codec))
                        .decompress(BytesInput.from(source, start, sourceLength), length)
                        .toInputStream()
                        .readNBytes(target, 0, length);
        };
    }

    /**
     * Whether an LZ4 page has Hadoop's framing, as parquet-java writes it. Fastparquet and early Arrow write raw LZ4
     * blocks under the same codec name. The framing starts with a length of at most the page's. A raw block's first
     * byte is at least 16, which would make that length 256 MiB.
     */
    private static boolean isFramed(ByteCursor page, int length) {
        return page.remaining() >= 2 * Integer.BYTES
                && Integer.compareUnsigned(Integer.reverseBytes(page.readInt()), length) <= 0;
    }

    private static boolean firstBlockFits(ByteCursor frame) {
        frame.advance(Integer.BYTES);
        return Integer.toUnsignedLong(Integer.reverseBytes(frame.readInt())) <= frame.remaining();
    }

    private ZstdDecompressCtx zstd() {
        if (zstd == null) {
            zstd = new ZstdDecompressCtx();
        }
        return zstd;
    }

    private CodecFactory otherCodecs() {
        if (otherCodecs == null) {
            otherCodecs = new CodecFactory(hadoop, 0);
        }
        return otherCodecs;
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
        }
        if (otherCodecs != null) {
            otherCodecs.release();
        }
    }
}
