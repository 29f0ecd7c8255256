package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.schema.MessageType;

/** One side's columns of some result rows, copied out of their batches and waiting to be encoded. */
final class SideBuffer {
    /**
     * The bytes of a buffered entry without a binary's content: a level, and either a number or a length and an offset.
     */
    private static final int ENTRY_BYTES = 12;

    /** Roughly the bytes of a {@link RepeatedRows}, and of its {@link RepeatedEntries} in the leaf being encoded. */
    private static final int RANGE_BYTES = 64;

    /** Replaces the columns of a side that is all padding, whose batch may have none. */
    private static final Column NO_COLUMN = new LongColumn(new long[0], null);

    private record Field(int column, FieldBuffer buffer) {}

    private final List<Field> fields = new ArrayList<>();
    private final List<LeafBuffer> leaves = new ArrayList<>();
    private final List<Integer> leafOrdinals = new ArrayList<>();
    private final List<RepeatedRows> rowRanges = new ArrayList<>();
    private final DefinitionLevels rows = new DefinitionLevels();

    SideBuffer(Side side, MessageType schema, List<ResultField> resultFields) {
        DefinitionLevels scratch = new DefinitionLevels();
        int ordinal = 0;
        for (int i = 0; i < resultFields.size(); i++) {
            ResultField field = resultFields.get(i);
            MessageType fieldSchema = new MessageType(schema.getName(), schema.getType(i));
            int end = ordinal + fieldSchema.getPaths().size();
            if (field.source().side() == side) {
                FieldBuffer buffer = FieldBuffer.of(field, fieldSchema, scratch);
                fields.add(new Field(field.source().index(), buffer));
                leaves.addAll(buffer.leaves());
                for (int leaf = ordinal; leaf < end; leaf++) {
                    leafOrdinals.add(leaf);
                }
            }
            ordinal = end;
        }
    }

    List<LeafBuffer> leaves() {
        return leaves;
    }

    /** The index of one of {@link #leaves} among the leaf columns of the whole schema. */
    int ordinal(int leaf) {
        return leafOrdinals.get(leaf);
    }

    List<RepeatedRows> rowRanges() {
        return rowRanges;
    }

    long heldBytes() {
        long bytes = (long) RANGE_BYTES * rowRanges.size();
        for (LeafBuffer leaf : leaves) {
            bytes += leaf.heldBytes();
        }
        return bytes;
    }

    /** About how much these rows would add to {@link #heldBytes}. */
    long bytesOf(Selection selection) {
        long bytes = (long) ENTRY_BYTES * leaves.size() * selection.rows();
        if (!selection.isAllPadding()) {
            for (Field field : fields) {
                if (selection.batch().column(field.column()) instanceof BytesColumn column) {
                    bytes += selection.bytesIn(column);
                } else if (selection.batch().column(field.column()) instanceof DictionaryColumn coded) {
                    bytes += selection.bytesIn(coded.others())
                            + (long) coded.dictionary().maxLength() * selection.rows();
                }
            }
        }
        return bytes;
    }

    /** A prefix of these rows that fits in that many bytes, with at least one row. */
    Selection firstWithin(Selection selection, long bytes) {
        Selection first = selection;
        while (first.rows() > 1 && bytesOf(first) > bytes) {
            first = first.first(first.rows() / 2);
        }
        return first;
    }

    void add(SideRows sideRows) {
        Selection selection = sideRows.selection();
        rows.findRows(selection);
        boolean padding = rows.positions().size() == 0;
        for (Field field : fields) {
            field.buffer().add(padding ? NO_COLUMN : selection.batch().column(field.column()), selection, rows);
        }
        for (RepeatedRows rowRange : sideRows.rowRanges()) {
            addRange(rowRange);
        }
    }

    private void addRange(RepeatedRows rowRange) {
        int last = rowRanges.size() - 1;
        if (rowRange.repeats() == 1 && last >= 0 && rowRanges.get(last).repeats() == 1) {
            rowRanges.set(last, new RepeatedRows(rowRanges.get(last).rows() + rowRange.rows(), 1));
        } else {
            rowRanges.add(rowRange);
        }
    }

    void clear() {
        leaves.forEach(LeafBuffer::clear);
        rowRanges.clear();
    }
}
