package io.evenjoin.storage.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import io.evenjoin.storage.shim.ZstdParameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/**
 * Compresses a page's body with zstd, and adds the page header with its checksum.
 *
 * <p>A body that zstd would hardly shrink is stored as it is, in a zstd frame of raw blocks. Every zstd reader copies
 * those. Parquet has one codec for a whole column chunk, and in this way each page can still decide for itself.
 */
final class PageCompressor implements AutoCloseable {
    /** How hard zstd tries. */
    enum Effort {
        /** The body is stored as it is. */
        NONE(0),

        /** Only the matches that the encoder knows of are removed, and none are searched for. */
        KNOWN_MATCHES(0),
        /** The remaining bytes get a Huffman code. */
        KNOWN_MATCHES_AND_HUFFMAN(0),
        /** The library searches for matches, which takes little time if they come in long stretches. */
        MATCHES(-1),

        /** The remaining bytes get Huffman codes as well. On most columns, no higher level does better. */
        HUFFMAN(1),

        /** The same with a larger hash table, which finds more words in long text. */
        LARGE_TABLE(1),
        /** For long repeats among many short ones, such as numbers' high bytes, which the lower levels miss. */
        THOROUGH(3);

        private final int level;

        Effort(int level) {
            this.level = level;
        }

        /** Whether the body may contain matches. Every other effort needs all its bytes as literals. */
        boolean knowsMatches() {
            return this == KNOWN_MATCHES || this == KNOWN_MATCHES_AND_HUFFMAN;
        }

        /** The equivalent effort for a body whose matches are not known, and must be searched for. */
        Effort withSearch() {
            return this == KNOWN_MATCHES ? MATCHES : this == KNOWN_MATCHES_AND_HUFFMAN ? HUFFMAN : this;
        }
    }

    /**
     * The shortest match to search for, which is zstd's own choice for large inputs. For a small input it would take
     * shorter matches, each as slow as twenty literals, and a sample would then not compress as its page does.
     */
    private static final int MIN_MATCH_BYTES = 7;

    /** A page up to this size gets a hash table that fits in the first-level cache. */
    private static final int SMALL_PAGE_BYTES = 512 << 10;

    private static final int SMALL_HASH_BITS = 12;
    private static final int LARGE_HASH_BITS = 16;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private final ZstdFrames frames = new ZstdFrames();
    private final ByteList frame = new ByteList();
    private final ByteList extendedFrame = new ByteList();
    private final ByteList headerBytes = new ByteList();
    private final CRC32 crc = new CRC32();

    /** Null unless the files are to have that codec. */
    private final SnappyPages snappy;

    PageCompressor(boolean snappy) {
        this.snappy = snappy ? new SnappyPages() : null;
    }

    CompressionCodec codec() {
        return snappy == null ? CompressionCodec.ZSTD : CompressionCodec.SNAPPY;
    }

    /**
     * Makes a data page. Its content is the body, followed by {@code moreCycles} copies of the body's last
     * {@code cycleBytes}.
     */
    Page dataPage(
            PageBody body,
            int cycleBytes,
            int moreCycles,
            int entries,
            Encoding encoding,
            Effort effort,
            PageMemory memory) {
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(entries, encoding, Encoding.RLE, Encoding.RLE));
        int copiedBytes = Math.multiplyExact(cycleBytes, moreCycles);
        if (copiedBytes < ZstdFrames.MIN_COPIED_BYTES || effort == Effort.NONE) {
            body.literals().repeatFrom(body.literals().size() - cycleBytes, 1 + moreCycles);
            return page(header, body, effort, memory);
        }
        compress(body, effort);
        extendedFrame.truncate(0);
        ZstdFrames.extend(frame, body.size(), cycleBytes, copiedBytes, extendedFrame);
        return page(header, body.size() + copiedBytes, extendedFrame, memory);
    }

    Page dictionaryPage(PageBody body, int entries, PageMemory memory) {
        PageHeader header = new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN));
        return page(header, body, Effort.HUFFMAN, memory);
    }

    /** Returns the size of the body's frame. */
    int compress(PageBody body, Effort effort) {
        if (effort == Effort.NONE) {
            return ZstdFrames.storedSize(body.size());
        }
        frame.truncate(0);
        if (effort.knowsMatches()) {
            frames.write(body, effort == Effort.KNOWN_MATCHES_AND_HUFFMAN, frame);
        } else {
            search(body.literals(), effort);
        }
        return frame.size();
    }

    @Override
    public void close() {
        zstd.close();
    }

    private void search(ByteList body, Effort effort) {
        boolean thorough = effort == Effort.THOROUGH;
        zstd.setLevel(effort.level);
        int hashBits = thorough || body.size() > SMALL_PAGE_BYTES ? 0 : SMALL_HASH_BITS;
        ZstdParameters.set(
                zstd, thorough ? 0 : MIN_MATCH_BYTES, effort == Effort.LARGE_TABLE ? LARGE_HASH_BITS : hashBits);
        frame.extend(Zstd.compressBound(body.size()));
        frame.truncate(zstd.compressByteArray(frame.array(), 0, frame.size(), body.array(), 0, body.size()));
    }

    private Page page(PageHeader header, PageBody body, Effort effort, PageMemory memory) {
        int size = compress(body, effort);
        return effort == Effort.NONE
                ? page(header, body.size(), size, out -> ZstdFrames.store(body.literals(), frame, out), memory)
                : page(header, body.size(), frame, memory);
    }

    private Page page(PageHeader header, int rawBytes, ByteList compressed, PageMemory memory) {
        return page(
                header,
                rawBytes,
                compressed.size(),
                out -> out.write(compressed.array(), 0, compressed.size()),
                memory);
    }

    private Page page(
            PageHeader header, int rawBytes, int bytes, Consumer<ZstdFrames.Target> content, PageMemory memory) {
        if (snappy == null) {
            return store(header, rawBytes, bytes, content, memory);
        }
        ByteList converted = snappy.convert(content, rawBytes);
        return store(
                header, rawBytes, converted.size(), out -> out.write(converted.array(), 0, converted.size()), memory);
    }

    private Page store(
            PageHeader header, int rawBytes, int bytes, Consumer<ZstdFrames.Target> content, PageMemory memory) {
        crc.reset();
        content.accept(crc::update);
        serialize(header.setUncompressed_page_size(rawBytes)
                .setCompressed_page_size(bytes)
                .setCrc((int) crc.getValue()));
        Page page = new Page(memory, memory.size(), headerBytes.size() + bytes, headerBytes.size() + rawBytes);
        memory.add(headerBytes.array(), 0, headerBytes.size());
        content.accept(memory::add);
        return page;
    }

    private void serialize(PageHeader header) {
        headerBytes.truncate(0);
        try {
            Util.writePageHeader(header, headerBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
