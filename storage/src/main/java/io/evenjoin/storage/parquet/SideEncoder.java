package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.parquet.schema.MessageType;

/**
 * Builds the column chunks of one side, for one row group after another. It copies each row out of its batch once, into
 * a buffer for each leaf column, and notes in one {@link IndexList} where the result has that row.
 */
final class SideEncoder {

    /** The bytes that a buffered entry may take besides its size in a batch. */
    private static final int LEVEL_BYTES = Integer.BYTES;

    private static final int SHORT_ENTRY_BYTES = 64;

    /** One top-level field of the result. */
    private static final class Field {
        final int column;
        final List<ChunkEncoder> leaves;

        /** The index of its first leaf among those of the whole schema. */
        final int firstLeaf;

        /** Null unless the field is shredded. */
        final NestedField nested;

        /** Null unless the field has a column for each leaf. */
        final ResultField.Leaves inLeaves;

        boolean skipped;

        Field(ResultField field, List<ChunkEncoder> leaves, int firstLeaf, NestedField nested) {
            this.column = field.source().index();
            this.inLeaves = field instanceof ResultField.Leaves columns ? columns : null;
            this.leaves = leaves;
            this.firstLeaf = firstLeaf;
            this.nested = nested;
        }
    }

    private final List<Field> fields = new ArrayList<>();
    private final IndexList order = new IndexList();

    /** The encoders of all leaves that are not skipped. */
    private final List<ChunkEncoder> chunks = new ArrayList<>();

    /** Made when it is first needed. */
    private LeafGatherer leafGatherer;

    private int bufferedRows;

    SideEncoder(Side side, RowGroups groups, int pageBytes) {
        this(column -> column.side() == side, groups, pageBytes);
    }

    /** For only some of a side's columns. */
    SideEncoder(Predicate<ResultColumn> isEncoded, RowGroups groups, int pageBytes) {
        MessageType schema = groups.schema();
        int firstLeaf = 0;
        for (int i = 0; i < schema.getFieldCount(); i++) {
            ResultField field = groups.layout().fields().get(i);
            MessageType own = new MessageType(schema.getName(), schema.getType(i));
            if (isEncoded.test(field.source())) {
                List<LeafBuffer> leaves =
                        own.getColumns().stream().map(LeafBuffer::new).toList();
                List<ChunkEncoder> encoders = leaves.stream()
                        .map(leaf -> new ChunkEncoder(leaf, order, groups.pageEncoder(), pageBytes))
                        .toList();
                NestedField nested = field instanceof ResultField.Shredded shredded
                        ? new NestedField(own, shredded.shredder(), leaves)
                        : null;
                fields.add(new Field(field, encoders, firstLeaf, nested));
                chunks.addAll(encoders);
            }
            firstLeaf += own.getPaths().size();
        }
    }

    List<ChunkEncoder> chunks() {
        return chunks;
    }

    /** Stops or resumes the encoding of the field whose first leaf has that index. No rows may have been added. */
    void setSkipped(int leaf, boolean skipped) {
        chunks.clear();
        for (Field field : fields) {
            field.skipped = field.firstLeaf == leaf ? skipped : field.skipped;
            if (!field.skipped) {
                chunks.addAll(field.leaves);
            }
        }
    }

    long bufferedBytes() {
        long bytes = 2 * order.heldBytes(); // Encoding a page lists its rows again.
        for (ChunkEncoder chunk : chunks) {
            bytes += chunk.leaf().heldBytes();
        }
        return bytes;
    }

    /** Whether these rows are a single one, or would add no more than that to {@link #bufferedBytes}. */
    boolean fits(Chunk rows, long maxBytes) {

        long bytes = (long) LEVEL_BYTES * chunks.size() * rows.rows();
        for (Field field : fields) {
            bytes += field.skipped || rows.rows() == 0 ? 0 : bytesOf(field, rows);
        }
        return rows.rows() <= 1 || bytes <= maxBytes;
    }

    /** Adds distinct rows, which occur in the result in the order {@code indexes[0 .. count)}. */
    void addListed(Chunk rows, int[] indexes, int count) {
        if (rows.rows() == 1) {
            addOuter(rows, count);
            return;
        }
        int first = gather(rows);
        int at = order.indexes().extend(count);
        int[] target = order.indexes().array();
        for (int i = 0; i < count; i++) {
            target[at + i] = first + indexes[i];
        }
        order.endSpan(1);
    }

    /** Adds rows of which each occurs that many times before the next. */
    void addOuter(Chunk rows, int times) {
        for (int row = gather(rows); row < bufferedRows; row++) {
            order.indexes().add(row);
            order.endSpan(times);
        }
    }

    /** Adds rows that occur in their order, again and again. */
    void addInner(Chunk rows, int times) {
        int first = gather(rows);
        order.indexes().addRange(first, bufferedRows);
        order.endSpan(times);
    }

    void addPadding(int times) {
        order.indexes().add(bufferNulls());
        order.endSpan(times);
    }

    /** Like {@link #addListed}, but an index may be {@link RowPairs#PADDING}. It cannot be mixed with the other ways to add. */
    void addWithPadding(Chunk rows, int[] indexes, int count) {
        int first = rows.rows() == 0 ? 0 : gather(rows);
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= indexes[i];
        }
        if (signs < 0 && order.padding() < 0) {
            order.setPadding(bufferNulls());
        }
        int toPadding = order.padding() - (first + RowPairs.PADDING);
        int at = order.indexes().extend(count);
        int[] target = order.indexes().array();
        for (int i = 0; i < count; i++) {
            target[at + i] = first + indexes[i] + (toPadding & (indexes[i] >> 31));
        }
        order.endSpan(1);
    }

    private int bufferNulls() {
        for (ChunkEncoder chunk : chunks) {
            chunk.leaf().addNull(0, 0);
        }
        return bufferedRows++;
    }

    /** Encodes the buffered rows as pages. Every chunk that needs an encoding must have been given one. */
    void encodeBuffer(PageMemory memory) {
        chunks.forEach(chunk -> chunk.encodeBuffer(memory));
        order.clear();
        bufferedRows = 0;
    }

    /** Stores the chunks of the encoded rows by their index in the schema. Buffered rows go to the next row group. */
    void finishChunks(ColumnChunk[] columns, PageMemory memory) {
        for (Field field : fields) {
            for (int leaf = 0; !field.skipped && leaf < field.leaves.size(); leaf++) {
                columns[field.firstLeaf + leaf] = field.leaves.get(leaf).finish(memory);
            }
        }
    }

    private static long bytesOf(Field field, Chunk rows) {
        if (field.inLeaves == null) {
            return bytesOf(rows.batch().column(field.column), rows);
        }
        long bytes = 0;
        for (int leaf = 0; leaf < field.leaves.size(); leaf++) {
            int growth = field.leaves.get(leaf).leaf().isRepeated() ? LeafGatherer.MAX_GROWTH : 1;
            bytes += growth * bytesOf(rows.batch().column(field.inLeaves.column(leaf)), rows);
        }
        return bytes;
    }

    /**
     * Returns an upper bound on the rows' bytes in a column. If it has a dictionary of short entries, no id is read.
     */
    private static long bytesOf(Column column, Chunk rows) {
        if (column instanceof DictionaryColumn coded && coded.dictionary().maxLength() <= SHORT_ENTRY_BYTES) {
            return (long) coded.dictionary().maxLength() * rows.rows() + bytesOf(coded.others(), rows);
        }
        return column.sizeBytes(rows.positions(), rows.from(), rows.to());
    }

    /** Returns the index of the first of these rows in the buffer. */
    private int gather(Chunk rows) {
        for (Field field : fields) {
            Column column = rows.batch().column(field.column);
            if (field.nested != null) {
                field.nested.gather(column, rows.positions(), rows.from(), rows.to());
            } else if (field.inLeaves != null) {
                gatherLeaves(field, rows);
            } else if (!field.skipped) {
                field.leaves.get(0).leaf().gather(column, rows.positions(), rows.from(), rows.to());
            }
        }
        bufferedRows += rows.rows();
        return bufferedRows - rows.rows();
    }

    private void gatherLeaves(Field field, Chunk rows) {
        leafGatherer = leafGatherer == null ? new LeafGatherer() : leafGatherer;
        for (int leaf = 0; leaf < field.leaves.size(); leaf++) {
            leafGatherer.gather(field.inLeaves, leaf, field.leaves.get(leaf).leaf(), rows);
        }
    }
}
