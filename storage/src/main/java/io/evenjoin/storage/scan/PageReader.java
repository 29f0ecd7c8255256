package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Volume;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;

/** The data pages of one column, a chunk at a time, in buffers that are used again for the next page. */
final class PageReader {
    /** No buffer larger than this is kept: some writers make pages of 100 MB, and a table may have many columns. */
    static final int GIANT_BYTES = 8 << 20;

    private final Decompressor decompressor;
    private final ColumnChunkInput input = new ColumnChunkInput();
    private SchemaElement column;
    private ColumnMetaData chunk;
    private DecodedDictionary dictionary;
    private long rowsLeft;
    private byte[] buffer = new byte[0];
    private int giantPageBytes;

    /**
     * @param rowsPassed the rows of the pages before this one that were not read
     * @param levels 1 for each value and 0 for each null, or {@code null} in a column that allows no nulls
     */
    record Page(long rowsPassed, int rows, RleBitPackingDecoder levels, Decoder values, boolean giant) {}

    PageReader(Decompressor decompressor) {
        this.decompressor = decompressor;
    }

    static int roomFor(int bytes) {
        return bytes > GIANT_BYTES ? bytes : Math.min(GIANT_BYTES, bytes + bytes / 8);
    }

    void open(InputParquetFile file, SchemaElement column, ColumnMetaData chunk) {
        this.column = column;
        this.chunk = chunk;
        dictionary = DecodedDictionary.NONE;
        rowsLeft = chunk.getNum_values();
        long dictionaryAt = chunk.getDictionary_page_offset();
        long dataAt = chunk.getData_page_offset();
        input.open(
                file,
                dictionaryAt > 0 && dictionaryAt < dataAt ? dictionaryAt : dataAt,
                chunk.getTotal_compressed_size());
    }

    /** Returns the page that holds the row this many rows ahead. Those before it are not even fetched. */
    Page next(long rowsAhead) {
        long rowsPassed = 0;
        while (true) {
            PageHeader header = nextHeader();
            int rows = takeRows(header);
            if (header.getType() == PageType.DICTIONARY_PAGE) {
                readDictionary(header);
            } else if (rowsPassed + rows <= rowsAhead) {
                input.pass(header.getCompressed_page_size());
                rowsPassed += rows;
            } else {
                return header.getType() == PageType.DATA_PAGE
                        ? version1(header, rowsPassed)
                        : version2(header, rowsPassed);
            }
        }
    }

    /** Passes over the rest of the chunk, and tells the rows and the uncompressed size of each data page. */
    List<Volume> sizes() {
        List<Volume> sizes = new ArrayList<>();
        while (rowsLeft > 0) {
            PageHeader header = nextHeader();
            int rows = takeRows(header);
            if (rows > 0) {
                sizes.add(new Volume(rows, header.getUncompressed_page_size()));
            }
            input.pass(header.getCompressed_page_size());
        }
        return sizes;
    }

    /** The memory of its buffers, its dictionary and the latest page. */
    long heldBytes() {
        return input.heldBytes()
                + buffer.length
                + giantPageBytes
                + dictionary.bytes().length
                + (long) Long.BYTES * dictionary.entries().length;
    }

    private PageHeader nextHeader() {
        PageHeader header = Thrift.read(new PageHeader(), input, input.remainingBytes(), "a page's header");
        int length = header.getUncompressed_page_size();
        long mostBytes = Math.min(
                chunk.getTotal_uncompressed_size(),
                Decompressor.mostBytes(chunk.getCodec(), header.getCompressed_page_size()));
        MalformedFileException.unless(
                length >= 0 && length <= Math.max(GIANT_BYTES, mostBytes), "a page is larger than it can be");
        return header;
    }

    private int takeRows(PageHeader header) {
        int rows = rows(header);
        // No checksum covers a header, and a count that is too large would shift all later values to other rows.
        MalformedFileException.unless(rows >= 0 && rows <= rowsLeft, "its pages and its footer count different rows");
        rowsLeft -= rows;
        return rows;
    }

    private static int rows(PageHeader header) {
        return switch (header.getType()) {
            case DATA_PAGE -> header.getData_page_header().getNum_values();
            case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values();
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    }

    private void readDictionary(PageHeader header) {
        ByteCursor page = ByteCursor.allocate(header.getUncompressed_page_size());
        decompressor.decompress(chunk.getCodec(), body(header), page.bytes(), page.remaining());
        dictionary = DecodedDictionary.read(
                column, page, header.getDictionary_page_header().getNum_values());
    }

    /** The levels are compressed together with the values, and start with their length. */
    private Page version1(PageHeader header, long rowsPassed) {
        DataPageHeader data = header.getData_page_header();
        ByteCursor page = decompress(chunk.getCodec(), body(header), header.getUncompressed_page_size());
        MalformedFileException.unless(
                !allowsNulls() || data.getDefinition_level_encoding() == Encoding.RLE, "its levels are not runs");
        ByteCursor levels = page.copy(allowsNulls() ? page.readInt() : 0);
        return page(header, rowsPassed, levels, data.getEncoding(), page);
    }

    /** The levels come first, uncompressed. */
    private Page version2(PageHeader header, long rowsPassed) {
        DataPageHeaderV2 data = header.getData_page_header_v2();
        ByteCursor body = body(header);
        body.advance(data.getRepetition_levels_byte_length());
        ByteCursor levels = body.copy(data.getDefinition_levels_byte_length());
        int length = header.getUncompressed_page_size() - data.getRepetition_levels_byte_length() - levels.remaining();
        ByteCursor values =
                decompress(data.isIs_compressed() ? chunk.getCodec() : CompressionCodec.UNCOMPRESSED, body, length);
        return page(header, rowsPassed, levels, data.getEncoding(), values);
    }

    private Page page(PageHeader header, long rowsPassed, ByteCursor levels, Encoding encoding, ByteCursor values) {
        return new Page(
                rowsPassed,
                rows(header),
                allowsNulls() ? new RleBitPackingDecoder(levels, 1) : null,
                // A page of nothing but nulls may leave out even its encoding's header.
                values.remaining() == 0
                        ? new PlainDecoder(column, values)
                        : Decoder.of(encoding, column, values, rows(header), dictionary),
                values.bytes().length > GIANT_BYTES);
    }

    private ByteCursor body(PageHeader header) {
        ByteCursor body = input.take(header.getCompressed_page_size());
        if (header.isSetCrc()) {
            CRC32 crc = new CRC32();
            crc.update(body.bytes(), body.position(), body.remaining());
            MalformedFileException.unless(
                    (int) crc.getValue() == header.getCrc(), "a page does not match its checksum");
        }
        return body;
    }

    private ByteCursor decompress(CompressionCodec codec, ByteCursor source, int length) {
        byte[] target = length + SLACK_BYTES <= buffer.length ? buffer : new byte[roomFor(length + SLACK_BYTES)];
        giantPageBytes = target.length > GIANT_BYTES ? target.length : 0;
        if (giantPageBytes == 0) {
            buffer = target;
        }
        decompressor.decompress(codec, source, target, length);
        return new ByteCursor(target, 0, length);
    }

    private boolean allowsNulls() {
        return column.getRepetition_type() == FieldRepetitionType.OPTIONAL;
    }
}
