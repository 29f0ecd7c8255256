package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Builds one leaf column's chunk, a buffer at a time. The first buffer that has a value decides the encoding. */
final class ColumnChunkWriter {
    private final LeafBuffer leaf;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec spec;
    private final ColumnChunkStatistics statistics;
    private final List<Page> pages = new ArrayList<>();
    private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    private Optional<ValueEncoder> encoder = Optional.empty();
    private long entries;
    private long dataBytes;

    ColumnChunkWriter(LeafBuffer leaf, PageEncoder pageEncoder, ColumnChunkSpec spec) {
        this.leaf = leaf;
        this.pageEncoder = pageEncoder;
        this.spec = spec;
        this.statistics = new ColumnChunkStatistics(leaf.values().type());
    }

    /** Whether the chunk's encoding can take the buffered rows without expanding too many repeats. */
    boolean accepts(List<RepeatedRows> rowRanges) {
        return encoder.isEmpty()
                || encoder.get().hasRuns()
                || !EncodingTrial.needsNewRowGroup(leaf.values(), leaf.entryRanges(rowRanges), spec);
    }

    long heldBytes() {
        return dataBytes + dictionary().map(ColumnDictionary::heldBytes).orElse(0L);
    }

    void addBuffer(List<RepeatedRows> rowRanges) {
        List<RepeatedEntries> ranges = leaf.entryRanges(rowRanges);
        List<Page> added = encode(ranges);
        pages.addAll(added);
        dataBytes += Page.bytesOf(added);
        statistics.add(leaf.values());
        for (RepeatedEntries range : ranges) {
            entries += (long) range.entries() * range.repeats();
            statistics.addNulls((long) (range.entries() - range.values()) * range.repeats());
        }
    }

    private List<Page> encode(List<RepeatedEntries> ranges) {
        if (encoder.isEmpty() && leaf.values().count() > 0) {
            EncodingTrial.Choice choice = new EncodingTrial(leaf, ranges, pageEncoder, spec).choose();
            encoder = Optional.of(choice.encoder());
            encodings.add(choice.encoder().encoding());
            return choice.pages();
        }
        ValueEncoder current = encoder.orElseGet(PlainEncoder::new);
        encodings.add(current.encoding());
        return pageEncoder.dataPages(leaf, ranges, current, spec.pageBytes());
    }

    Chunk finish() {
        Optional<Page> dictionaryPage = dictionary().map(pageEncoder::dictionaryPage);
        List<Page> all = new ArrayList<>(pages);
        if (dictionaryPage.isPresent()) {
            all.add(0, dictionaryPage.get());
            encodings.add(Encoding.PLAIN);
        }
        ColumnMetaData metadata = new ColumnMetaData()
                .setType(physicalType())
                .setEncodings(List.copyOf(encodings))
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(entries)
                .setTotal_uncompressed_size(Page.rawBytesOf(all))
                .setTotal_compressed_size(Page.bytesOf(all))
                .setStatistics(statistics.toFooter());
        return new Chunk(metadata, dictionaryPage.isPresent(), all);
    }

    private Optional<ColumnDictionary> dictionary() {
        return encoder.flatMap(ValueEncoder::dictionary);
    }

    private Type physicalType() {
        return switch (leaf.values().type().getPrimitiveTypeName()) {
            case BOOLEAN -> Type.BOOLEAN;
            case INT32 -> Type.INT32;
            case INT64 -> Type.INT64;
            case INT96 -> Type.INT96;
            case FLOAT -> Type.FLOAT;
            case DOUBLE -> Type.DOUBLE;
            case BINARY -> Type.BYTE_ARRAY;
            case FIXED_LEN_BYTE_ARRAY -> Type.FIXED_LEN_BYTE_ARRAY;
        };
    }
}
