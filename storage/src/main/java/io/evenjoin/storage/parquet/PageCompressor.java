package io.evenjoin.storage.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import io.evenjoin.storage.shim.ZstdParameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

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
        /** The same, and the remaining bytes get a Huffman code. */
        KNOWN_MATCHES_AND_HUFFMAN(0),
        /** The library searches for matches, which takes little time if they come in long stretches. */
        SEARCH(-1),

        /** The same, and the remaining bytes get a Huffman code. On most columns, no higher level does better. */
        SEARCH_AND_HUFFMAN(1),

        /** The same with a larger hash table, which finds more words in long text. */
        LONGER_SEARCH(1),
        /** For long repeats among many short ones, such as numbers' high bytes, which the lower levels miss. */
        THOROUGH_SEARCH(3);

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
            return this == KNOWN_MATCHES ? SEARCH : this == KNOWN_MATCHES_AND_HUFFMAN ? SEARCH_AND_HUFFMAN : this;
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

    /** A page after compression. It is a function, so that a body which is stored as it is need not be copied first. */
    private record Content(int bytes, Consumer<ZstdFrames.Target> writer) {
        static Content of(ByteList list) {
            return new Content(list.size(), out -> out.write(list.array(), 0, list.size()));
        }
    }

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
            return page(header, body.size(), frameOf(body, effort), memory);
        }
        compress(body, effort);
        extendedFrame.truncate(0);
        ZstdFrames.extend(frame, body.size(), cycleBytes, copiedBytes, extendedFrame);
        return page(header, body.size() + copiedBytes, Content.of(extendedFrame), memory);
    }

    Page dictionaryPage(PageBody body, int entries, PageMemory memory) {
        PageHeader header = new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN));
        return page(header, body, memory);
    }

    /** Makes a page of a body about which nothing is known. */
    Page page(PageHeader header, PageBody body, PageMemory memory) {
        return page(header, body.size(), frameOf(body, Effort.SEARCH_AND_HUFFMAN), memory);
    }

    /** Makes a page of a body that is already compressed, in any codec. */
    Page copiedPage(PageHeader header, int rawBytes, ByteBuffer body, PageMemory memory) {
        Content content = new Content(
                body.remaining(),
                out -> out.write(body.array(), body.arrayOffset() + body.position(), body.remaining()));
        return store(header, rawBytes, content, memory);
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
        boolean thorough = effort == Effort.THOROUGH_SEARCH;
        zstd.setLevel(effort.level);
        int hashBits = thorough || body.size() > SMALL_PAGE_BYTES ? 0 : SMALL_HASH_BITS;
        ZstdParameters.set(
                zstd, thorough ? 0 : MIN_MATCH_BYTES, effort == Effort.LONGER_SEARCH ? LARGE_HASH_BITS : hashBits);
        frame.extend(Zstd.compressBound(body.size()));
        frame.truncate(zstd.compressByteArray(frame.array(), 0, frame.size(), body.array(), 0, body.size()));
    }

    private Content frameOf(PageBody body, Effort effort) {
        int bytes = compress(body, effort);
        return effort == Effort.NONE
                ? new Content(bytes, out -> ZstdFrames.store(body.literals(), frame, out))
                : Content.of(frame);
    }

    /** Completes the header, and stores it in the memory, followed by the frame in the files' codec. */
    private Page page(PageHeader header, int rawBytes, Content zstdFrame, PageMemory memory) {
        Content content = snappy == null ? zstdFrame : Content.of(snappy.convert(zstdFrame.writer(), rawBytes));
        return store(header, rawBytes, content, memory);
    }

    private Page store(PageHeader header, int rawBytes, Content content, PageMemory memory) {
        crc.reset();
        content.writer().accept(crc::update);
        serialize(header.setUncompressed_page_size(rawBytes)
                .setCompressed_page_size(content.bytes())
                .setCrc((int) crc.getValue()));
        Page page =
                new Page(memory, memory.size(), headerBytes.size() + content.bytes(), headerBytes.size() + rawBytes);
        memory.add(headerBytes.array(), 0, headerBytes.size());
        content.writer().accept(memory::add);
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

    /**
     * Turns a page's zstd frame into Snappy. The encoders leave a page's repeats to zstd and never write them out, so
     * the frame is the only whole form of the page. A page that a tile repeats is still converted only once.
     */
    private static final class SnappyPages {
        private final ByteList compressed = new ByteList();
        private final ByteList raw = new ByteList();

        /** The result is valid until the next call. */
        ByteList convert(Consumer<ZstdFrames.Target> frame, int rawBytes) {
            compressed.truncate(0);
            frame.accept(compressed::write);
            raw.truncate(0);
            raw.extend(rawBytes);
            long found = Zstd.decompressByteArray(raw.array(), 0, rawBytes, compressed.array(), 0, compressed.size());
            if (found != rawBytes) {
                throw new IllegalStateException("A page of " + rawBytes + " bytes gave " + found);
            }
            compressed.truncate(0);
            compressed.extend(Snappy.maxCompressedLength(rawBytes));
            try {
                compressed.truncate(Snappy.compress(raw.array(), 0, rawBytes, compressed.array(), 0));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return compressed;
        }
    }
}
