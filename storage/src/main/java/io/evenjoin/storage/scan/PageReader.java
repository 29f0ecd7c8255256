package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Volume;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Reads the pages of one column, a column chunk at a time. Its buffers are reused for the next page. */
final class PageReader implements Pages, AutoCloseable {
    /** No more than this is held without need: some writers make pages of 100 MB, and a table may have many columns. */
    static final int OVERSIZED_BYTES = 8 << 20;

    private final Decompressor decompressor;
    private final ColumnChunkInput input;
    private final DecodedDictionary dictionary;
    private final PageBuffer buffer = new PageBuffer();
    private final PageBuffer repetitionBuffer = new PageBuffer();
    private final PageBuffer levelBuffer = new PageBuffer();
    private GroupMemory memory;
    private SchemaElement column;
    private ColumnMetaData chunk;
    private int repetitionBits;
    private int definitionBits;
    private long rowsLeft;
    private long dataPages;
    private StreamingDecoder stream;
    private Observer observer;
    private int dictionaryPages;

    // Where the latest header began and how long it was, and its page if that is held.
    private long headerPosition;
    private int headerBytes;
    private HeldPages.Page held;

    /** Sees each dictionary page and each data page of version 1 before it is decoded. */
    interface Observer {
        /** @param content the body decompressed, or null if the reader does not hold that */
        void accept(PageHeader header, ByteCursor body, ByteCursor content);
    }

    /**
     * @param rowsSkipped the rows of the pages before this one that were not read
     * @param rows within a list, these and {@code rowsSkipped} count entries
     * @param repetitions null unless the column is within a list
     * @param levels the definition levels, or {@code null} in a column that allows no nulls. In a flat column they are
     *     1 for each value and 0 for each null.
     * @param valueBytes the memory that {@link #releaseValues} would free
     */
    record Page(
            long rowsSkipped,
            int rows,
            RleBitPackingDecoder repetitions,
            RleBitPackingDecoder levels,
            Decoder values,
            int valueBytes) {
        /** A page of values that are made as they are read. */
        static Page withoutNulls(long rowsSkipped, int rows, Decoder values) {
            return new Page(rowsSkipped, rows, null, null, values, 0);
        }

        Page withLevels(RleBitPackingDecoder others) {
            return new Page(rowsSkipped, rows, repetitions, others, values, valueBytes);
        }
    }

    PageReader(Decompressor decompressor) {
        this(decompressor, null, 1);
    }

    /**
     * @param jobDictionary what dictionary pages are translated to, or null
     * @param columns how many are read side by side
     */
    PageReader(Decompressor decompressor, Dictionary jobDictionary, int columns) {
        input = new ColumnChunkInput(columns);
        dictionary = new DecodedDictionary(jobDictionary);
        this.decompressor = decompressor;
    }

    static int capacityFor(int bytes) {
        return bytes > OVERSIZED_BYTES ? bytes : Math.min(OVERSIZED_BYTES, bytes + bytes / 8);
    }

    void observe(Observer other) {
        observer = other;
    }

    /** Opens a chunk whose data pages will not be decoded. */
    void open(InputParquetFile file, SchemaElement column, ColumnMetaData chunk) {
        open(file, column, chunk, 0, 0);
    }

    void open(InputParquetFile file, SchemaElement column, ColumnMetaData chunk, int maxRepetition, int maxDefinition) {
        close();
        repetitionBits = BytesUtils.getWidthFromMaxInt(maxRepetition);
        definitionBits = BytesUtils.getWidthFromMaxInt(maxDefinition);
        memory = file.memory();
        this.column = column;
        this.chunk = chunk;
        dataPages = 0;
        dictionaryPages = 0;
        rowsLeft = chunk.getNum_values();
        input.open(file, Footer.startOf(chunk), chunk.getTotal_compressed_size());
    }

    /**
     * Returns the page that holds the row this many rows ahead. The pages before it are skipped without being fetched.
     */
    @Override
    public Page next(long rowsAhead) {
        skipStream();
        long rowsSkipped = 0;
        while (true) {
            PageHeader header = nextHeader();
            int rows = takeRows(header);
            if (header.getType() == PageType.DICTIONARY_PAGE) {
                dictionaryPages++;
                readDictionary(header);
            } else if (rowsSkipped + rows <= rowsAhead) {
                input.skip(header.getCompressed_page_size());
                rowsSkipped += rows;
            } else if (isStreamed(header)) {
                return streamed(header, rowsSkipped);
            } else {
                expect(header);
                return header.getType() == PageType.DATA_PAGE
                        ? version1(header, rowsSkipped)
                        : version2(header, rowsSkipped);
            }
        }
    }

    /** Reads the page that a column chunk begins with, if that is a dictionary of at most this size. It is valid until the next chunk is opened. */
    Optional<DecodedDictionary> dictionaryPage(int maxBytes) {
        input.readAhead(chunk.getData_page_offset() - Footer.startOf(chunk));
        PageHeader header = rowsLeft > 0 ? nextHeader() : new PageHeader();
        if (header.getType() != PageType.DICTIONARY_PAGE || header.getUncompressed_page_size() > maxBytes) {
            return Optional.empty();
        }
        readDictionary(header);
        return Optional.of(dictionary);
    }

    /** Skips the rest of the column chunk, and returns the rows and uncompressed size of each data page. */
    List<Volume> sizes() {
        input.readLittleAhead();
        List<Volume> sizes = new ArrayList<>();
        while (rowsLeft > 0) {
            PageHeader header = nextHeader();
            int rows = takeRows(header);
            if (rows > 0) {
                sizes.add(new Volume(rows, header.getUncompressed_page_size()));
            }
            input.skip(header.getCompressed_page_size());
        }
        return sizes;
    }

    /**
     * Checks that the pages' rows add up to the chunk's, if a page after the first was read. Otherwise a damaged count
     * would shift values to other rows unnoticed, where nobody reads the chunk to its end.
     */
    void checkCounts() {
        if (dataPages > 1) {
            skipStream();
            var unused = sizes();
        }
    }

    /** The memory of its buffers, its dictionary and the latest page. */
    @Override
    public long heldBytes() {
        return input.heldBytes()
                + buffer.bytes().length
                + repetitionBuffer.bytes().length
                + levelBuffer.bytes().length
                + (stream == null ? 0 : stream.bytes().length)
                + dictionary.heldBytes();
    }

    /** See {@link ColumnChunkInput#expectOnlyPart}. */
    void expectOnlyPart() {
        input.expectOnlyPart();
    }

    /** How many the open chunk has had so far. */
    int dictionaryPages() {
        return dictionaryPages;
    }

    /** Gives up the memory of the latest page's values, but not of its levels. */
    void releaseValues() {
        buffer.release();
    }

    /** Gives up its buffers, and frees the native memory of a page that is being streamed. */
    @Override
    public void close() {
        closeStream();
        input.close();
        dictionary.clear();
        buffer.release();
        repetitionBuffer.release();
        levelBuffer.release();
    }

    /** Moves past a page that is being streamed. An observer has seen all of it, so its end is then checked too. */
    void skipStream() {
        if (stream != null) {
            if (observer != null) {
                stream.checkRest();
            }
            stream.skipRest();
            closeStream();
        }
    }

    private void closeStream() {
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    /** Reads no more than the headers up to the first data page. */
    PageType firstDataPageType() {
        input.readLittleAhead();
        PageHeader header = nextHeader();
        if (header.getType() != PageType.DICTIONARY_PAGE) {
            return header.getType();
        }
        input.skip(header.getCompressed_page_size());
        return nextHeader().getType();
    }

    private PageHeader nextHeader() {
        headerPosition = input.filePosition();
        held = heldPages().at(headerPosition);
        if (held != null) {
            input.skip(held.headerBytes());
            return held.header();
        }
        PageHeader header = Thrift.read(new PageHeader(), input, input.remainingBytes(), "a page's header");
        headerBytes = (int) (input.filePosition() - headerPosition);
        int length = header.getUncompressed_page_size();
        long maxBytes = Math.min(
                chunk.getTotal_uncompressed_size(),
                Decompressor.maxBytes(chunk.getCodec(), header.getCompressed_page_size()));
        MalformedFileException.check(
                length >= 0 && length <= Math.max(OVERSIZED_BYTES, maxBytes), "a page is larger than it can be");
        return header;
    }

    private int takeRows(PageHeader header) {
        int rows = rows(header);
        // No checksum covers a header, and a count that is too large would shift all later values to other rows.
        MalformedFileException.check(rows >= 0 && rows <= rowsLeft, "its pages and its footer count different rows");
        rowsLeft -= rows;
        dataPages += header.getType() == PageType.DICTIONARY_PAGE ? 0 : 1;
        return rows;
    }

    private static int rows(PageHeader header) {
        return switch (header.getType()) {
            case DATA_PAGE -> header.getData_page_header().getNum_values();
            case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values();
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    }

    private void expect(PageHeader header) {
        memory.expectPage(
                (long) header.getCompressed_page_size() + header.getUncompressed_page_size() - buffer.bytes().length);
    }

    private void readDictionary(PageHeader header) {
        Optional<SharedDictionaries> shared = memory.shared().filter(any -> observer == null);
        if (shared.isEmpty()) {
            decodeDictionary(header);
            return;
        }
        long unread = input.remainingBytes();
        dictionary.use(shared.get().get(Footer.startOf(chunk), () -> {
            decodeDictionary(header);
            return dictionary.content();
        }));
        if (input.remainingBytes() == unread) {
            input.skip(header.getCompressed_page_size());
        }
    }

    private void decodeDictionary(PageHeader header) {
        expect(header);
        ByteCursor page = dictionary.reserve(header.getUncompressed_page_size());
        ByteCursor content = content(header, page::fork);
        if (held != null) {
            System.arraycopy(content.bytes(), 0, page.bytes(), 0, content.remaining());
        }
        dictionary.read(column, page, header.getDictionary_page_header().getNum_values());
    }

    /**
     * Reads a version 1 data page, whose levels are compressed together with the values and start with their length.
     */
    private Page version1(PageHeader header, long rowsSkipped) {
        DataPageHeader data = header.getData_page_header();
        ByteCursor page = content(header, () -> buffer.reserve(header.getUncompressed_page_size()));
        MalformedFileException.check(hasRleLevels(data), "its repetition or definition levels are not RLE-encoded");
        ByteCursor repetitions = isRepeated() ? repetitionBuffer.copy(page, page.readInt()) : null;
        ByteCursor levels = levelBuffer.copy(page, allowsNulls() ? page.readInt() : 0);
        return page(header, rowsSkipped, repetitions, levels, data.getEncoding(), page);
    }

    private boolean hasRleLevels(DataPageHeader data) {
        return (!allowsNulls() || data.getDefinition_level_encoding() == Encoding.RLE)
                && (!isRepeated() || data.getRepetition_level_encoding() == Encoding.RLE);
    }

    /** A page with a checksum is read whole, since its values may be used only once that has been checked. */
    private boolean isStreamed(PageHeader header) {
        return header.getUncompressed_page_size() > heldPages().maxWholePageBytes()
                && header.getType() == PageType.DATA_PAGE
                && !header.isSetCrc()
                && chunk.getCodec() == CompressionCodec.ZSTD
                && column.getType() == Type.BYTE_ARRAY
                && header.getData_page_header().getEncoding() == Encoding.PLAIN
                && hasRleLevels(header.getData_page_header());
    }

    private Page streamed(PageHeader header, long rowsSkipped) {
        if (observer != null) {
            observer.accept(header, input.peek(header.getCompressed_page_size()), null);
        }
        stream = new StreamingDecoder(
                column, input, header.getCompressed_page_size(), header.getUncompressed_page_size());
        RleBitPackingDecoder repetitions =
                isRepeated() ? new RleBitPackingDecoder(stream.levels(), repetitionBits) : null;
        RleBitPackingDecoder levels = allowsNulls() ? new RleBitPackingDecoder(stream.levels(), definitionBits) : null;
        return new Page(rowsSkipped, rows(header), repetitions, levels, stream, 0);
    }

    /** Reads a version 2 data page, whose levels come first and are not compressed. */
    private Page version2(PageHeader header, long rowsSkipped) {
        MalformedFileException.check(observer == null, "its pages are of different versions");
        DataPageHeaderV2 data = header.getData_page_header_v2();
        ByteCursor page = content(header, () -> buffer.reserve(header.getUncompressed_page_size()));
        ByteCursor values = page.slice(page.remaining() - levelBytes(data));
        ByteCursor repetitions = repetitionBuffer.copy(page, data.getRepetition_levels_byte_length());
        ByteCursor levels = levelBuffer.copy(page, data.getDefinition_levels_byte_length());
        return page(header, rowsSkipped, repetitions, levels, data.getEncoding(), values);
    }

    private Page page(
            PageHeader header,
            long rowsSkipped,
            ByteCursor repetitions,
            ByteCursor levels,
            Encoding encoding,
            ByteCursor values) {
        int valueBytes = values.remaining();
        return new Page(
                rowsSkipped,
                rows(header),
                isRepeated() ? new RleBitPackingDecoder(repetitions, repetitionBits) : null,
                allowsNulls() ? new RleBitPackingDecoder(levels, definitionBits) : null,
                // A page of nothing but nulls may leave out even its encoding's header.
                valueBytes == 0
                        ? new PlainDecoder(column, values)
                        : Decoder.of(encoding, column, values, rows(header), dictionary),
                valueBytes);
    }

    ByteCursor body(PageHeader header) {
        ByteCursor body = input.take(header.getCompressed_page_size());
        if (header.isSetCrc()) {
            CRC32 crc = new CRC32();
            crc.update(body.bytes(), body.position(), body.remaining());
            MalformedFileException.check((int) crc.getValue() == header.getCrc(), "a page does not match its checksum");
        }
        return body;
    }

    /** @param ownRoom is used unless the page is held for other readers too */
    private ByteCursor content(PageHeader header, Supplier<ByteCursor> ownRoom) {
        if (held != null && observer == null) {
            input.skip(header.getCompressed_page_size());
            return held.content();
        }
        ByteCursor body = body(header);
        boolean isFilled = held != null;
        held = isFilled ? held : heldPages().add(headerPosition, header, headerBytes);
        ByteCursor target = held == null ? ownRoom.get() : held.content();
        if (!isFilled) {
            decompress(header, body.fork(), target);
        }
        if (observer != null) {
            observer.accept(header, body, target);
        }
        input.trim();
        return target;
    }

    /** In a page of version 2, it puts the levels after the values. */
    private void decompress(PageHeader header, ByteCursor body, ByteCursor target) {
        if (header.getType() != PageType.DATA_PAGE_V2) {
            decompressor.decompress(chunk.getCodec(), body, target.bytes(), target.remaining());
            return;
        }
        DataPageHeaderV2 data = header.getData_page_header_v2();
        int levels = body.advance(levelBytes(data));
        int length = target.remaining() - levelBytes(data);
        MalformedFileException.check(length >= 0, "a page has a negative length");
        decompressor.decompress(
                data.isIs_compressed() ? chunk.getCodec() : CompressionCodec.UNCOMPRESSED,
                body,
                target.bytes(),
                length);
        System.arraycopy(body.bytes(), levels, target.bytes(), length, levelBytes(data));
    }

    /** A reader of headers alone has no decompressor. */
    private HeldPages heldPages() {
        return decompressor == null ? HeldPages.NONE : decompressor.heldPages();
    }

    private static int levelBytes(DataPageHeaderV2 data) {
        return Math.addExact(data.getRepetition_levels_byte_length(), data.getDefinition_levels_byte_length());
    }

    private boolean allowsNulls() {
        return definitionBits > 0;
    }

    private boolean isRepeated() {
        return repetitionBits > 0;
    }
}
