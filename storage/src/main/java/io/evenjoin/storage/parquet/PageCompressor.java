package io.evenjoin.storage.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** Compresses a page's body with zstd, and adds the page header with its checksum. */
final class PageCompressor implements AutoCloseable {
    /** The fastest zstd level with Huffman coding of literals. On most columns, no higher level does better. */
    static final int LEVEL = 1;

    /**
     * The level for pages of repeated values. Level 1 takes short matches, such as numbers' high bytes, and misses the
     * long ones.
     */
    static final int LEVEL_FOR_REPEATS = 3;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private final ByteList compressed = new ByteList();
    private final ByteList headerBytes = new ByteList();

    Page dataPage(ByteList body, int entries, Encoding encoding, int level) {
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(entries, encoding, Encoding.RLE, Encoding.RLE));
        return page(header, body.array(), body.size(), level);
    }

    Page dictionaryPage(PlainValues entries) {
        PageHeader header = new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entries.count(), Encoding.PLAIN));
        return page(header, entries.array(), entries.offset(entries.count()), LEVEL);
    }

    private Page page(PageHeader header, byte[] body, int bodyBytes, int level) {
        compressed.truncate(0);
        compressed.extend(Zstd.compressBound(bodyBytes));
        int size = zstd.setLevel(level).compressByteArray(compressed.array(), 0, compressed.size(), body, 0, bodyBytes);
        CRC32 crc = new CRC32();
        crc.update(compressed.array(), 0, size);
        serialize(header.setUncompressed_page_size(bodyBytes)
                .setCompressed_page_size(size)
                .setCrc((int) crc.getValue()));
        byte[] bytes = Arrays.copyOf(headerBytes.array(), headerBytes.size() + size);
        System.arraycopy(compressed.array(), 0, bytes, headerBytes.size(), size);
        return new Page(bytes, headerBytes.size() + bodyBytes);
    }

    private void serialize(PageHeader header) {
        headerBytes.truncate(0);
        try {
            Util.writePageHeader(header, headerBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        zstd.close();
    }
}
