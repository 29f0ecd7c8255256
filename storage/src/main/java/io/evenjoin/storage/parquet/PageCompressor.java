package io.evenjoin.storage.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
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

        /** Only repeated bytes are removed, which takes little time if they come in long stretches. */
        MATCHES(-1),

        /** The remaining bytes get Huffman codes as well. On most columns, no higher level does better. */
        HUFFMAN(1),

        /** For long repeats among many short ones, such as numbers' high bytes, which the lower levels miss. */
        THOROUGH(3);

        private final int level;

        Effort(int level) {
            this.level = level;
        }
    }

    /**
     * Zstd's choice for large inputs. On a small one it would take shorter matches, each of which costs as much time as
     * twenty other bytes, and a sample would not compress as its page does.
     */
    private static final int MIN_MATCH_BYTES = 7;

    /** A page up to this size gets a hash table that fits in the first-level cache. */
    private static final int SMALL_PAGE_BYTES = 256 << 10;

    private static final int SMALL_HASH_BITS = 12;

    /** The magic number; a descriptor that announces four bytes of content size; and a window of one block. */
    private static final byte[] FRAME_HEADER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, (byte) 0x80, 0x38};

    private static final int MAX_BLOCK_BYTES = 128 << 10;
    private static final int BLOCK_HEADER_BYTES = 3;

    private interface Target {
        void write(byte[] bytes, int from, int length);
    }

    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private final ByteList frame = new ByteList();
    private final ByteList headerBytes = new ByteList();
    private final CRC32 crc = new CRC32();

    Page dataPage(ByteList body, int entries, Encoding encoding, Effort effort, PageMemory memory) {
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(entries, encoding, Encoding.RLE, Encoding.RLE));
        return page(header, body, effort, memory);
    }

    Page dictionaryPage(ByteList body, int entries, PageMemory memory) {
        PageHeader header = new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN));
        return page(header, body, Effort.HUFFMAN, memory);
    }

    /** Returns the size of the body's frame. */
    int compress(ByteList body, Effort effort) {
        if (effort == Effort.NONE) {
            int blocks = (body.size() - 1) / MAX_BLOCK_BYTES + 1;
            return FRAME_HEADER.length + Integer.BYTES + blocks * BLOCK_HEADER_BYTES + body.size();
        }
        boolean thorough = effort == Effort.THOROUGH;
        // Zero stands for the level's own setting.
        zstd.setLevel(effort.level)
                .setMinMatch(thorough ? 0 : MIN_MATCH_BYTES)
                .setHashLog(thorough || body.size() > SMALL_PAGE_BYTES ? 0 : SMALL_HASH_BITS);
        frame.truncate(0);
        frame.extend(Zstd.compressBound(body.size()));
        frame.truncate(zstd.compressByteArray(frame.array(), 0, frame.size(), body.array(), 0, body.size()));
        return frame.size();
    }

    @Override
    public void close() {
        zstd.close();
    }

    private Page page(PageHeader header, ByteList body, Effort effort, PageMemory memory) {
        int size = compress(body, effort);
        crc.reset();
        writeFrame(body, effort, crc::update);
        serialize(header.setUncompressed_page_size(body.size())
                .setCompressed_page_size(size)
                .setCrc((int) crc.getValue()));
        Page page = new Page(memory, memory.size(), headerBytes.size() + size, headerBytes.size() + body.size());
        memory.add(headerBytes.array(), 0, headerBytes.size());
        writeFrame(body, effort, memory::add);
        return page;
    }

    /** Writes the frame of the body that was last compressed. A stored body is not copied on the way. */
    private void writeFrame(ByteList body, Effort effort, Target out) {
        if (effort != Effort.NONE) {
            out.write(frame.array(), 0, frame.size());
            return;
        }
        frame.truncate(0);
        frame.write(FRAME_HEADER, 0, FRAME_HEADER.length);
        frame.writeNumber(body.size(), Integer.BYTES);
        for (int from = 0, size; from < body.size(); from += size) {
            size = Math.min(MAX_BLOCK_BYTES, body.size() - from);
            int isLast = from + size == body.size() ? 1 : 0;
            frame.writeNumber((long) size << 3 | isLast, BLOCK_HEADER_BYTES);
            out.write(frame.array(), 0, frame.size());
            out.write(body.array(), from, size);
            frame.truncate(0);
        }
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
