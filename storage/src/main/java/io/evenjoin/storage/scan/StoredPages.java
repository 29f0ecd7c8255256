package io.evenjoin.storage.scan;

import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.parquet.InputChunks;
import io.evenjoin.storage.scan.StoredRanges.StoredChunk;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/**
 * Reads one file's pages for a writer that copies them. The usual decoder reads each chunk, its values are dropped, and
 * the writer gets the pages that it has fetched. Checksums cannot replace that: they cover neither a page's header nor
 * the footer, which say what its bytes mean.
 */
final class StoredPages implements AutoCloseable {
    private static final int WINDOW_ROWS = 1024;

    private final InputParquetFile file;
    private final Decompressor decompressor;
    private final PageReader reader;
    private final Presence presence = new Presence(WINDOW_ROWS);
    private final PageBuffer buffer = new PageBuffer();

    StoredPages(InputParquetFile file, Decompressor decompressor) {
        this.file = file;
        this.decompressor = decompressor;
        reader = new PageReader(decompressor);
    }

    boolean beginsWithVersion1(ColumnMetaData other) {
        return file.hasVersion1Pages(() -> {
            reader.open(file, null, other);
            return reader.firstDataPageType() == PageType.DATA_PAGE;
        });
    }

    /** See {@link InputChunks.Chunk#forEachPage}. */
    void read(StoredChunk chunk, boolean wasDecoded, Consumer<InputChunks.Page> pages) {
        Handover handover = new Handover(chunk.metadata(), pages);
        try {
            reader.observe(handover);
            if (wasDecoded) {
                passOn(chunk.metadata(), handover);
            } else if (chunk.column().isRepeated()) {
                decodeEntries(chunk);
            } else {
                decodeRows(chunk);
            }
            reader.skipStream();
        } catch (RuntimeException failure) {
            // A failure to write says nothing about the input.
            throw handover.isWriting ? failure : file.explain(failure);
        }
    }

    @Override
    public void close() {
        reader.close();
        buffer.release();
        decompressor.close();
    }

    private void passOn(ColumnMetaData chunk, Handover handover) {
        reader.open(file, null, chunk);
        for (long left = chunk.getNum_values(); left > 0; ) {
            PageHeader header = reader.nextHeader();
            left -= reader.takeRows(header);
            handover.accept(header, reader.body(header), null);
        }
    }

    private void decodeRows(StoredChunk chunk) {
        ColumnReader column = new ColumnReader(chunk.column().with(null), WINDOW_ROWS, reader, presence);
        column.open(file, chunk.source(), chunk.group());
        for (long left = chunk.group().getNum_rows(); left > 0; ) {
            int rows = column.nextWindowRows(left);
            column.decode(rows, null, rows);
            left -= rows;
        }
    }

    /** Putting a list's entries together as rows would check nothing more. */
    private void decodeEntries(StoredChunk chunk) {
        StoredLeaf leaf = chunk.source().leaf();
        int maxRepetition = leaf.path().maxRepetition();
        reader.open(file, chunk.source().element(), chunk.metadata(), maxRepetition, leaf.maxDefinition());
        EntryBlock block = new EntryBlock(
                reader,
                leaf,
                new EntryFormat(maxRepetition, leaf.path().maxDefinition()),
                chunk.metadata().getNum_values(),
                chunk.group().getNum_rows());
        while (block.advance()) {
            // Each block checks itself.
        }
    }

    private final class Handover implements PageReader.Observer, InputChunks.Page {
        private final ColumnMetaData chunk;
        private final Consumer<InputChunks.Page> writer;
        private boolean isWriting;
        private PageHeader header;
        private ByteCursor body;
        private ByteCursor content;

        Handover(ColumnMetaData chunk, Consumer<InputChunks.Page> writer) {
            this.chunk = chunk;
            this.writer = writer;
        }

        @Override
        public void accept(PageHeader next, ByteCursor nextBody, ByteCursor nextContent) {
            MalformedFileException.check(
                    next.getType() == PageType.DICTIONARY_PAGE
                            ? header == null && next.isSetDictionary_page_header()
                            : next.getType() == PageType.DATA_PAGE
                                    && chunk.getEncodings()
                                            .contains(next.getData_page_header().getEncoding()),
                    "a page is not of the kind that its footer and its other pages say");
            header = next;
            body = nextBody;
            content = nextContent;
            isWriting = true;
            writer.accept(this);
            isWriting = false;
        }

        @Override
        public PageHeader header() {
            return header;
        }

        @Override
        public ByteBuffer compressed() {
            return wrap(body);
        }

        @Override
        public ByteBuffer decompressed() {
            if (content == null) {
                isWriting = false;
                content = buffer.reserve(header.getUncompressed_page_size());
                decompressor.decompress(chunk.getCodec(), body, content.bytes(), content.remaining());
                isWriting = true;
            }
            return wrap(content);
        }
    }

    private static ByteBuffer wrap(ByteCursor bytes) {
        return ByteBuffer.wrap(bytes.bytes(), bytes.position(), bytes.remaining());
    }
}
