package io.evenjoin.storage.parquet;

import io.evenjoin.core.error.CountCheck;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Copies an input's column chunk into the open row group, a page at a time. Only the pages' bodies are the input's. Their
 * headers and the chunk's metadata are made anew, so nothing else is passed on, such as a page's bounds that hide a NaN.
 */
final class ChunkCopier {
    /** Pages are handed to the file once they take this much. */
    private static final int SENT_BYTES = 1 << 20;

    private final RowGroups groups;
    private final FileWriter files;
    private final PageCompressor compressor;
    private final PageBody body = new PageBody();
    private PageMemory memory = new PageMemory();

    ChunkCopier(RowGroups groups, FileWriter files) {
        this.groups = groups;
        this.files = files;
        compressor = groups.pageEncoder().compressor();
    }

    /** What a chunk's pages have added up to so far. */
    private static final class Totals {
        private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
        private final PageIndex index = new PageIndex();
        private long entries;
        private long bytes;
        private long rawBytes;
        private int dictionaryBytes;
        private boolean knowsRows = true;
    }

    /** @param charge is told the memory that each page takes, since the input decides that */
    void copy(InputChunks.Chunk chunk, int rows, PrimitiveType type, boolean keepsCompression, LongConsumer charge) {
        ColumnMetaData stored = chunk.metadata();
        Totals totals = new Totals();
        Consumer<InputChunks.Page> copyPage = input -> {
            PageHeader stated = input.header();
            charge.accept(2L * stated.getCompressed_page_size()
                    + (keepsCompression ? 0 : 3L * stated.getUncompressed_page_size()));
            PageHeader header = headerFor(stated, totals.encodings);
            Page page = keepsCompression
                    ? compressor.copiedPage(header, stated.getUncompressed_page_size(), input.compressed(), memory)
                    : compressAnew(header, chunk, input.decompressed());
            if (header.isSetDictionary_page_header()) {
                totals.dictionaryBytes = page.bytes();
            } else {
                // Within a list, nothing says which rows a page has, unless it has all.
                int entries = header.getData_page_header().getNum_values();
                totals.knowsRows &=
                        entries == stored.getNum_values() || (entries > 0 && stored.getNum_values() == rows);
                totals.index.addCopied(page.bytes(), Math.min(rows, entries));
                totals.entries += entries;
            }
            totals.bytes += page.bytes();
            totals.rawBytes += page.rawBytes();
            add(page);
        };
        DecodedStatistics statistics = new DecodedStatistics(type, groups.pageEncoder());
        long nulls = chunk.forEachPage(copyPage, statistics);
        CountCheck.require(stored.getNum_values() - totals.entries, "values of a column chunk were not copied");
        files.endChunk(
                new ColumnMetaData()
                        .setType(stored.getType())
                        .setEncodings(List.copyOf(totals.encodings))
                        .setCodec(keepsCompression ? stored.getCodec() : compressor.codec())
                        .setNum_values(stored.getNum_values())
                        .setTotal_uncompressed_size(totals.rawBytes)
                        .setTotal_compressed_size(totals.bytes)
                        .setStatistics(statistics.toFooter(nulls)),
                totals.dictionaryBytes,
                totals.knowsRows ? Optional.of(totals.index) : Optional.empty());
    }

    /** Names a dictionary's encodings as the writer does in its own pages. The older name means the same bytes. */
    private static PageHeader headerFor(PageHeader stated, Set<Encoding> encodings) {
        PageHeader header = new PageHeader().setType(stated.getType());
        if (stated.getType() == PageType.DICTIONARY_PAGE) {
            encodings.add(Encoding.PLAIN);
            return header.setDictionary_page_header(
                    new DictionaryPageHeader(stated.getDictionary_page_header().getNum_values(), Encoding.PLAIN));
        }
        DataPageHeader data = stated.getData_page_header();
        Encoding encoding =
                data.getEncoding() == Encoding.PLAIN_DICTIONARY ? Encoding.RLE_DICTIONARY : data.getEncoding();
        encodings.add(encoding);
        return header.setData_page_header(
                new DataPageHeader(data.getNum_values(), encoding, Encoding.RLE, Encoding.RLE));
    }

    private Page compressAnew(PageHeader header, InputChunks.Chunk chunk, ByteBuffer content) {
        body.clear();
        if (header.isSetData_page_header() && !chunk.hasLevels()) {
            RleBitPackingEncoder.writeRunWithLength(
                    1, header.getData_page_header().getNum_values(), body.literals());
        }
        body.literals().write(content.array(), content.arrayOffset() + content.position(), content.remaining());
        return compressor.page(header, body, memory);
    }

    private void add(Page page) {
        files.addPage(page);
        sendIfFull();
    }

    /** Where the open row group's next pages are to be put. */
    PageMemory memory() {
        return memory;
    }

    /** Every page in the {@link #memory} must have been added to the file. */
    void sendIfFull() {
        if (memory.size() >= SENT_BYTES) {
            files.sendPages();
            groups.releaseOnceWritten(memory);
            memory = new PageMemory();
            groups.awaitUnwrittenAtMost(groups.limits().groupBytes() / 2);
        }
    }
}
