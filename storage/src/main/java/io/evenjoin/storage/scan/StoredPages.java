package io.evenjoin.storage.scan;

import com.github.luben.zstd.Zstd;
import io.evenjoin.core.batch.Column;
import io.evenjoin.storage.parquet.InputChunks;
import io.evenjoin.storage.parquet.PickedRows;
import io.evenjoin.storage.scan.StoredRanges.StoredChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.xerial.snappy.Snappy;

/**
 * Reads one file's pages for a writer that copies or thins them. Each level, id and length of a copied chunk is checked,
 * and the writer gets the pages that were fetched for that. Checksums cannot replace it: they cover neither a page's
 * header nor the footer, which say what its bytes mean.
 */
final class StoredPages implements AutoCloseable {
    /** DuckDB pads each bit-packed run to this many values, and no known writer to more. */
    private static final int LONGEST_PADDED_RUN = 256;

    private final InputParquetFile file;
    private final Decompressor decompressor;
    private final PageReader reader;
    private final ChunkWalker walker;
    private final PageBuffer buffer = new PageBuffer();

    /** A failure to write says nothing about the input. */
    private boolean isWriting;

    StoredPages(InputParquetFile file, Decompressor decompressor) {
        this.file = file;
        this.decompressor = decompressor;
        reader = new PageReader(decompressor);
        walker = new ChunkWalker(file, reader);
    }

    boolean beginsWithVersion1(ColumnMetaData other) {
        try {
            return file.hasVersion1Pages(() -> {
                reader.open(file, null, other);
                return reader.firstDataPageType() == PageType.DATA_PAGE;
            });
        } catch (RuntimeException failure) {
            throw file.explain(failure);
        }
    }

    /** See {@link InputChunks.Chunk#forEachPage}. */
    long read(StoredChunk chunk, Consumer<InputChunks.Page> pages, ObjIntConsumer<Column> values) {
        try {
            reader.observe(new Handover(chunk, pages));
            long nulls = walker.check(chunk, values);
            reader.skipStream();
            return nulls;
        } catch (RuntimeException failure) {
            throw isWriting ? failure : file.explain(failure);
        }
    }

    /** See {@link InputChunks.Chunk#pick}. */
    void pick(StoredChunk chunk, PickedRows rows, InputChunks.Entries target) {
        try {
            reader.observe(null);
            walker.pick(chunk, rows, target);
        } catch (RuntimeException failure) {
            throw file.explain(failure);
        }
    }

    @Override
    public void close() {
        reader.close();
        buffer.release();
        decompressor.close();
    }

    private final class Handover implements PageReader.Observer, InputChunks.Page {
        private final ColumnMetaData chunk;
        private final PaddedRuns runs;
        private final Consumer<InputChunks.Page> writer;

        private PageHeader header;
        private ByteCursor body;
        private ByteCursor content;

        Handover(StoredChunk stored, Consumer<InputChunks.Page> writer) {
            StoredLeaf leaf = stored.source().leaf();
            this.runs = leaf == null
                    ? new PaddedRuns(0, stored.hasLevels() ? 1 : 0)
                    : new PaddedRuns(leaf.path().maxRepetition(), leaf.maxDefinition());
            this.chunk = stored.metadata();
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
            if (next.getType() == PageType.DATA_PAGE) {
                try {
                    mendRuns();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            isWriting = true;
            writer.accept(this);
            isWriting = false;
        }

        private void mendRuns() throws IOException {
            // A page that the decoder streams is huge, and has runs only in its levels.
            if (content == null && header.getData_page_header().getNum_values() >= LONGEST_PADDED_RUN) {
                return;
            }
            decompressed();
            isWriting = false;
            Optional<byte[]> mended = runs.mend(header.getData_page_header(), content);
            if (mended.isPresent()) {
                byte[] compressed = compress(mended.get());
                content = new ByteCursor(mended.get(), 0, mended.get().length);
                body = new ByteCursor(compressed, 0, compressed.length);
                header = header.deepCopy()
                        .setUncompressed_page_size(content.remaining())
                        .setCompressed_page_size(compressed.length);
            }
        }

        /** A writer keeps only these codecs, and otherwise takes the content. */
        private byte[] compress(byte[] page) throws IOException {
            return switch (chunk.getCodec()) {
                case ZSTD -> Zstd.compress(page);
                case SNAPPY -> Snappy.compress(page);
                case GZIP -> {
                    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                    try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
                        gzip.write(page);
                    }
                    yield bytes.toByteArray();
                }
                default -> page;
            };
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
