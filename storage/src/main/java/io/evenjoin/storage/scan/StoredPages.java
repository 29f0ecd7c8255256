package io.evenjoin.storage.scan;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.evenjoin.storage.parquet.InputChunks;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** Reads one file's pages for a writer that copies them. It decodes no value, but looks for damage. */
final class StoredPages implements InputChunks.Pages, AutoCloseable {
    private static final int PIECE_BYTES = 128 << 10;

    private final InputParquetFile file;
    private final Decompressor decompressor;
    private final PageReader reader;
    private final PageBuffer buffer = new PageBuffer();
    private ColumnMetaData chunk;
    private long rows;
    private boolean hasLevels;
    private PageHeader header;

    // The entries of the chunk that the latest page has.
    private long firstEntry;
    private long endEntry;

    StoredPages(InputParquetFile file, Decompressor decompressor) {
        this.file = file;
        this.decompressor = decompressor;
        reader = new PageReader(decompressor);
    }

    StoredPages open(ColumnMetaData opened, long groupRows, boolean withLevels) {
        chunk = opened;
        rows = groupRows;
        hasLevels = withLevels;
        header = null;
        endEntry = 0;
        return withFileErrors(() -> {
            reader.open(file, null, chunk);
            return this;
        });
    }

    boolean beginsWithVersion1(ColumnMetaData other) {
        reader.open(file, null, other);
        return reader.firstDataPageType() == PageType.DATA_PAGE;
    }

    @Override
    public PageHeader next() {
        return endEntry == chunk.getNum_values() ? null : withFileErrors(this::nextHeader);
    }

    @Override
    public ByteBuffer compressed(BitSet decodedRows) {
        return withFileErrors(() -> {
            ByteCursor body = reader.body(header);
            if (!header.isSetCrc() && !isDecoded(decodedRows)) {
                decompressOnTrial(body);
            }
            return wrap(body);
        });
    }

    @Override
    public ByteBuffer decompressed() {
        return withFileErrors(() -> wrap(decompress(reader.body(header))));
    }

    @Override
    public void close() {
        reader.close();
        buffer.release();
        decompressor.close();
    }

    /** No checksum covers a header, so it must at least agree with the footer. */
    private PageHeader nextHeader() {
        boolean isFirst = header == null;
        header = reader.nextHeader();
        firstEntry = endEntry;
        endEntry += reader.takeRows(header);
        MalformedFileException.check(
                header.getType() == PageType.DICTIONARY_PAGE
                        ? isFirst && header.isSetDictionary_page_header()
                        : header.getType() == PageType.DATA_PAGE
                                && chunk.getEncodings()
                                        .contains(header.getData_page_header().getEncoding())
                                && (!hasLevels
                                        || header.getData_page_header().getDefinition_level_encoding() == Encoding.RLE),
                "a page is not of the kind that its footer and its other pages say");
        return header;
    }

    /** A reader may stop within a giant page. Within a list, nothing says which rows a page has, unless it has all. */
    private boolean isDecoded(BitSet decodedRows) {
        if (isGiant()) {
            return false;
        }
        if (header.getType() == PageType.DICTIONARY_PAGE || endEntry - firstEntry == chunk.getNum_values()) {
            return !decodedRows.isEmpty();
        }
        int next = chunk.getNum_values() == rows ? decodedRows.nextSetBit((int) firstEntry) : -1;
        return next >= 0 && next < endEntry;
    }

    private boolean isGiant() {
        return header.getUncompressed_page_size() > PageReader.OVERSIZED_BYTES
                && chunk.getCodec() == CompressionCodec.ZSTD;
    }

    private void decompressOnTrial(ByteCursor body) {
        if (!isGiant()) {
            var unused = decompress(body);
            return;
        }
        byte[] piece = buffer.reserve(PIECE_BYTES).bytes();
        long missing = header.getUncompressed_page_size();
        try (InputStream zstd = new ZstdInputStreamNoFinalizer(
                new ByteArrayInputStream(body.bytes(), body.position(), body.remaining()))) {
            for (int read = 0; read >= 0 && missing >= 0; read = zstd.read(piece, 0, PIECE_BYTES)) {
                missing -= read;
            }
        } catch (IOException failure) {
            throw new MalformedFileException("a page cannot be decompressed", failure);
        }
        MalformedFileException.check(missing == 0, "a page is not as long as its header says");
    }

    private ByteCursor decompress(ByteCursor body) {
        ByteCursor page = buffer.reserve(header.getUncompressed_page_size());
        decompressor.decompress(chunk.getCodec(), body, page.bytes(), page.remaining());
        return page;
    }

    private static ByteBuffer wrap(ByteCursor bytes) {
        return ByteBuffer.wrap(bytes.bytes(), bytes.position(), bytes.remaining());
    }

    private <T> T withFileErrors(Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException failure) {
            throw file.explain(failure);
        }
    }
}
