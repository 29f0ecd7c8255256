package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.CopyPolicy.Mode;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.parquet.InputChunks.Chunk;
import io.evenjoin.storage.parquet.InputChunks.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Decides which row groups and fields of a stretch of an input file go straight into the result. A chunk is <i>copied</i>
 * if all its rows occur and its pages may be passed on, and is otherwise <i>thinned</i>.
 */
final class CopyPlan {
    /** Smaller row groups are decoded, so that the result gets larger ones. */
    private static final long MIN_GROUP_BYTES = 512 << 10;

    /** The least part of the side's bytes that must go straight, to make up for reading the rest in a second pass. */
    private static final double MIN_COPIED_PART = 0.5;

    /** A thinned chunk is held until it ends. It may be as large as so many of the writer's own row groups. */
    private static final int MAX_THINNED_GROUPS = 4;

    /** The codecs that every reader has, and that are nearly as small as zstd. */
    private static final Set<CompressionCodec> SMALL_CODECS = EnumSet.of(CompressionCodec.ZSTD, CompressionCodec.GZIP);

    /**
     * A row group of the input that becomes one of the result.
     *
     * @param firstRow among all the stored rows
     * @param rows how many of its rows occur
     */
    record Part(Group group, int firstRow, int rows) {
        int endRow() {
            return firstRow + group.rows();
        }

        double share() {
            return (double) rows / (double) group.storedRows();
        }
    }

    /** @param place its column among those of the files */
    private record Leaf(int index, PrimitiveType type, ResultColumn field, int place) {}

    private final ResultLayout layout;
    private final WriterLimits limits;
    private final Set<ResultColumn> encodedFields = new HashSet<>();
    private final Map<Integer, Leaf> straightLeaves = new TreeMap<>();
    private final List<Part> parts;

    /** @param borrowed see {@link StoredPairs.Borrowed#columns} */
    CopyPlan(
            ResultLayout layout,
            WriterLimits limits,
            Side side,
            StoredRows rows,
            Map<Integer, Integer> borrowed,
            List<Part> offered) {
        this.layout = layout;
        this.limits = limits;
        List<Leaf> leaves = leavesOf(layout, side, rows, borrowed);
        for (Leaf leaf : leaves) {
            if (leaf.place() == StoredRows.NOT_STORED
                    || !offered.stream().allMatch(part -> canThin(leaf, part) || canCopy(leaf, part))) {
                encodedFields.add(leaf.field());
            }
        }
        leaves.stream()
                .filter(leaf -> !encodedFields.contains(leaf.field()))
                .forEach(leaf -> straightLeaves.put(leaf.index(), leaf));
        boolean isPossible =
                !straightLeaves.isEmpty() && encodedFields.stream().allMatch(field -> field.side() == side);
        parts = offered.stream()
                .filter(part -> isPossible && (layout.copyMode() == Mode.ALWAYS || pays(part)))
                .toList();
    }

    /** Whether enough of these rows would go straight if they all occurred, to judge by their longest stretch. */
    static boolean copiesMost(ResultLayout layout, Side side, StoredRows rows) {
        if (!(rows.files() instanceof InputChunks files) || files.rows() == 0) {
            return false;
        }
        if (layout.copyMode() == Mode.ALWAYS) {
            return true;
        }
        long longest = Collections.max(files.stretchRows());
        try (InputChunks.Stretch stretch = files.open(files.stretchRows().indexOf(longest))) {
            List<Part> whole = stretch.groups().stream()
                    .map(group -> new Part(group, 0, group.rows()))
                    .toList();
            long copied = new CopyPlan(layout, layout.limits(), side, rows, Map.of(), whole)
                    .parts.stream().mapToLong(Part::rows).sum();
            return (double) copied >= MIN_COPIED_PART * (double) longest;
        }
    }

    List<Part> parts() {
        return parts;
    }

    /** The fields of the stored side that are decoded and encoded. */
    Set<ResultColumn> encodedFields() {
        return encodedFields;
    }

    /** The chunk to copy or to thin for a leaf column of the result, if there is one. */
    Optional<Chunk> chunk(Part part, int leaf) {
        return Optional.ofNullable(straightLeaves.get(leaf)).map(straight -> chunkOf(straight, part));
    }

    /** All those chunks, once each and in the result's order. */
    List<Chunk> chunks(Part part) {
        return straightLeaves.values().stream()
                .mapToInt(Leaf::place)
                .distinct()
                .mapToObj(part.group().chunks()::get)
                .toList();
    }

    /** Whether that chunk is copied. */
    boolean copies(Part part, int leaf) {
        return canCopy(straightLeaves.get(leaf), part);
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

    private boolean pays(Part part) {
        List<Chunk> straight = chunks(part);
        double storedBytes = straight.stream()
                .mapToDouble(chunk -> chunk.metadata().getTotal_compressed_size())
                .sum();
        double copied = straight.stream().mapToDouble(Chunk::decodedBytes).sum();
        double all =
                part.group().chunks().stream().mapToDouble(Chunk::decodedBytes).sum();
        // Only a reader that decodes asks for the memory of a dictionary, or shares it.
        return straight.stream().noneMatch(Chunk::isPartWithLargeDictionary)
                && part.share() * storedBytes >= MIN_GROUP_BYTES
                && CopyPolicy.areEnough(part.rows(), part.group().rows())
                && copied >= MIN_COPIED_PART * all;
    }

    private boolean canCopy(Leaf leaf, Part part) {
        Chunk chunk = chunkOf(leaf, part);
        return part.rows() == part.group().storedRows()
                && hasType(chunk, leaf.type())
                && (layout.allowsVersion2Encodings() || hasVersion1Encodings(chunk.metadata()))
                && chunk.isCopyable();
    }

    private boolean canThin(Leaf leaf, Part part) {
        return part.share() * (double) chunkOf(leaf, part).metadata().getTotal_compressed_size()
                <= (double) MAX_THINNED_GROUPS * limits.groupBytes();
    }

    private static Chunk chunkOf(Leaf leaf, Part part) {
        return part.group().chunks().get(leaf.place());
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

    private static List<Leaf> leavesOf(
            ResultLayout layout, Side side, StoredRows rows, Map<Integer, Integer> borrowed) {
        MessageType schema = layout.schema();
        List<Leaf> leaves = new ArrayList<>();
        int first = 0;
        for (int i = 0; i < schema.getFieldCount(); i++) {
            ResultField field = layout.fields().get(i);
            List<ColumnDescriptor> own = new MessageType("", schema.getType(i)).getColumns();
            int index = field.source().index();
            Integer column = field.source().side() == side ? Integer.valueOf(index) : borrowed.get(index);
            for (int leaf = 0; column != null && leaf < own.size(); leaf++) {
                int place = field instanceof ResultField.Shredded
                        ? StoredRows.NOT_STORED
                        : rows.places().get(column + leaf);
                leaves.add(new Leaf(first + leaf, own.get(leaf).getPrimitiveType(), field.source(), place));
            }
            first += own.size();
        }
        return leaves;
    }
}
