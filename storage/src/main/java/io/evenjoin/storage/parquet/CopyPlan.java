package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy.Mode;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.storage.parquet.InputChunks.Chunk;
import io.evenjoin.storage.parquet.InputChunks.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/** Decides which row groups and fields of a stretch of an input file are copied into the result. */
final class CopyPlan {
    /** Smaller row groups are decoded, so that the result gets larger ones. */
    private static final long MIN_GROUP_BYTES = 512 << 10;

    /** The least part of the side's bytes that must be copied, to make up for reading the rest in a second pass. */
    private static final double MIN_COPIED_PART = 0.5;

    /** The codecs that every reader has, and that are nearly as small as zstd. */
    private static final Set<CompressionCodec> SMALL_CODECS = EnumSet.of(CompressionCodec.ZSTD, CompressionCodec.GZIP);

    /** @param place its column among those of the files */
    private record Leaf(int index, ColumnDescriptor descriptor, ResultColumn field, int place) {}

    private final ResultLayout layout;
    private final Set<ResultColumn> encodedFields = new HashSet<>();
    private final Map<Integer, Integer> placeOfCopiedLeaf = new HashMap<>();
    private final List<Group> groups;

    CopyPlan(ResultLayout layout, Side side, StoredRows rows, List<Group> offered) {
        this.layout = layout;
        List<Leaf> leaves = leavesOf(layout, side, rows);
        for (Leaf leaf : leaves) {
            if (leaf.place() == StoredRows.NOT_STORED || !offered.stream().allMatch(group -> canCopy(leaf, group))) {
                encodedFields.add(leaf.field());
            }
        }
        leaves.stream()
                .filter(leaf -> !encodedFields.contains(leaf.field()))
                .forEach(leaf -> placeOfCopiedLeaf.put(leaf.index(), leaf.place()));
        groups = offered.stream()
                .filter(group -> !placeOfCopiedLeaf.isEmpty() && (layout.copyMode() == Mode.ALWAYS || pays(group)))
                .toList();
    }

    /** Whether enough of these rows would be copied, to judge by their longest stretch. */
    static boolean copiesMost(ResultLayout layout, Side side, StoredRows rows) {
        if (!(rows.files() instanceof InputChunks files) || files.rows() == 0) {
            return false;
        }
        long longest = Collections.max(files.stretchRows());
        try (InputChunks.Stretch stretch = files.open(files.stretchRows().indexOf(longest))) {
            long copied = new CopyPlan(layout, side, rows, stretch.groups())
                    .groups.stream().mapToLong(Group::rows).sum();
            return layout.copyMode() == Mode.ALWAYS || (double) copied >= MIN_COPIED_PART * (double) longest;
        }
    }

    List<Group> groups() {
        return groups;
    }

    /** Whether this is a field of the stored side that is decoded and encoded. */
    boolean encodes(ResultColumn field) {
        return encodedFields.contains(field);
    }

    /** The chunk to copy for a leaf column of the result, if there is one. */
    Optional<Chunk> chunk(Group group, int leaf) {
        return Optional.ofNullable(placeOfCopiedLeaf.get(leaf)).flatMap(group.chunks()::get);
    }

    /** Whether the chunk's pages stay as they are. Otherwise they are compressed anew, but still not decoded. */
    boolean keepsCompression(Chunk chunk) {
        CompressionCodec codec = chunk.metadata().getCodec();
        FileOptions options = layout.options();
        // A table's codec is one of its properties, so it counts as named.
        boolean isFree = !options.namesCodec() && !layout.reportsStatistics();
        return chunk.hasLevels()
                && (isFree
                        ? SMALL_CODECS.contains(codec) || (codec == CompressionCodec.SNAPPY && !options.savesBytes())
                        : codec == (options.snappy() ? CompressionCodec.SNAPPY : CompressionCodec.ZSTD));
    }

    private boolean pays(Group group) {
        Set<Integer> places = Set.copyOf(placeOfCopiedLeaf.values());
        long storedBytes = places.stream()
                .mapToLong(place ->
                        group.chunks().get(place).orElseThrow().metadata().getTotal_compressed_size())
                .sum();
        double copied = places.stream().mapToDouble(group.decodedBytes()::get).sum();
        double all =
                group.decodedBytes().stream().mapToDouble(Long::doubleValue).sum();
        return storedBytes >= MIN_GROUP_BYTES && copied >= MIN_COPIED_PART * all;
    }

    private boolean canCopy(Leaf leaf, Group group) {
        return group.chunks()
                .get(leaf.place())
                .filter(chunk -> hasType(chunk, leaf.descriptor().getPrimitiveType()))
                .filter(chunk -> layout.allowsVersion2Encodings() || hasVersion1Encodings(chunk.metadata()))
                .filter(chunk -> !layout.reportsStatistics() || chunk.isFlat())
                .isPresent();
    }

    private static boolean hasType(Chunk chunk, PrimitiveType type) {
        Type stored = chunk.metadata().getType();
        return stored == ChunkEncoder.physicalType(type)
                && (stored != Type.FIXED_LEN_BYTE_ARRAY || chunk.typeLength() == type.getTypeLength());
    }

    /** A footer does not say whether RLE is the encoding of a boolean's values, or only of its levels. */
    private static boolean hasVersion1Encodings(ColumnMetaData chunk) {
        return chunk.getType() != Type.BOOLEAN
                && !chunk.getEncodings().contains(Encoding.DELTA_LENGTH_BYTE_ARRAY)
                && !chunk.getEncodings().contains(Encoding.DELTA_BYTE_ARRAY);
    }

    private static List<Leaf> leavesOf(ResultLayout layout, Side side, StoredRows rows) {
        MessageType schema = layout.schema();
        List<Leaf> leaves = new ArrayList<>();
        int first = 0;
        for (int i = 0; i < schema.getFieldCount(); i++) {
            ResultField field = layout.fields().get(i);
            List<ColumnDescriptor> own = new MessageType("", schema.getType(i)).getColumns();
            for (int leaf = 0; field.source().side() == side && leaf < own.size(); leaf++) {
                int place = field instanceof ResultField.Shredded
                        ? StoredRows.NOT_STORED
                        : rows.places().get(field.source().index() + leaf);
                leaves.add(new Leaf(first + leaf, own.get(leaf), field.source(), place));
            }
            first += own.size();
        }
        return leaves;
    }
}
