package io.evenjoin.storage.parquet;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Builds one leaf's column chunk, a stage at a time. The first stage that has a value decides the encoding. */
final class ColumnChunkWriter {
    private final LeafBuffer leaf;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec shape;
    private final ColumnChunkStatistics statistics;
    private final List<Page> pages = new ArrayList<>();
    private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    private Optional<ValueEncoder> encoder = Optional.empty();
    private long entries;
    private long dataBytes;

    ColumnChunkWriter(LeafBuffer leaf, PageEncoder pageEncoder, ColumnChunkSpec shape) {
        this.leaf = leaf;
        this.pageEncoder = pageEncoder;
        this.shape = shape;
        this.statistics = new ColumnChunkStatistics(leaf.values().type());
    }

    /** Whether the chunk's encoding can take the rows that are staged now at a bearable cost. */
    boolean suits(List<RepeatedRows> spans) {
        return encoder.isEmpty()
                || encoder.get().hasRuns()
                || !EncodingTrial.needsRunsAtOnce(leaf.values(), leaf.stretches(spans), shape);
    }

    long heldBytes() {
        return dataBytes + dictionary().map(ColumnDictionary::heldBytes).orElse(0L);
    }

    void addStage(List<RepeatedRows> spans) {
        List<RepeatedEntries> stretches = leaf.stretches(spans);
        List<Page> added = encode(stretches);
        pages.addAll(added);
        dataBytes += Page.bytesOf(added);
        statistics.add(leaf.values());
        for (RepeatedEntries stretch : stretches) {
            entries += (long) stretch.entries() * stretch.repeats();
            statistics.addNulls((long) (stretch.entries() - stretch.values()) * stretch.repeats());
        }
    }

    private List<Page> encode(List<RepeatedEntries> stretches) {
        if (encoder.isEmpty() && leaf.values().count() > 0) {
            EncodingTrial.Choice choice = new EncodingTrial(leaf, stretches, pageEncoder, shape).choose();
            encoder = Optional.of(choice.encoder());
            encodings.add(choice.encoder().encoding());
            return choice.pages();
        }
        ValueEncoder current = encoder.orElseGet(PlainEncoder::new);
        encodings.add(current.encoding());
        return pageEncoder.dataPages(leaf, stretches, current, shape.pageBytes());
    }

    ColumnChunk finish(int ordinal) {
        Optional<Page> dictionaryPage = dictionary().map(pageEncoder::dictionaryPage);
        List<Page> all = new ArrayList<>(pages);
        if (dictionaryPage.isPresent()) {
            all.add(dictionaryPage.get());
            encodings.add(Encoding.PLAIN);
        }
        ColumnMetaData metadata = new ColumnMetaData()
                .setType(physicalType())
                .setPath_in_schema(List.of(leaf.descriptor().getPath()))
                .setEncodings(List.copyOf(encodings))
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(entries)
                .setTotal_uncompressed_size(Page.rawBytesOf(all))
                .setTotal_compressed_size(Page.bytesOf(all))
                .setStatistics(statistics.toFooter());
        return new ColumnChunk(ordinal, metadata, dictionaryPage, pages);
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
