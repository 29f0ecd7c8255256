package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.schema.MessageType;

/** One side's share of some result rows, copied out of their batches and waiting to be encoded. */
final class SideBuffer {
    /** What a staged entry takes beside a binary's own bytes: a level, and a number or a length and an offset. */
    private static final int ENTRY_BYTES = 12;

    /** Roughly what a span takes, together with its stretch in the leaf being encoded. */
    private static final int SPAN_BYTES = 64;

    /** Stands in for the columns of a side that is all padding, whose batch need not have any. */
    private static final Column NO_COLUMN = new LongColumn(new long[0], null);

    private record Field(int column, FieldBuffer stage) {}

    private final List<Field> fields = new ArrayList<>();
    private final List<LeafBuffer> leaves = new ArrayList<>();
    private final List<Integer> leafOrdinals = new ArrayList<>();
    private final List<RepeatedRows> spans = new ArrayList<>();
    private final DefinitionLevels rows = new DefinitionLevels();

    SideBuffer(Side side, MessageType schema, List<ResultField> resultFields) {
        DefinitionLevels scratch = new DefinitionLevels();
        int ordinal = 0;
        for (int i = 0; i < resultFields.size(); i++) {
            ResultField field = resultFields.get(i);
            MessageType alone = new MessageType(schema.getName(), schema.getType(i));
            int end = ordinal + alone.getPaths().size();
            if (field.source().side() == side) {
                FieldBuffer stage = FieldBuffer.of(field, alone, scratch);
                fields.add(new Field(field.source().index(), stage));
                leaves.addAll(stage.leaves());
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

    /** Where one of {@link #leaves} stands among the leaves of the whole schema. */
    int ordinal(int leaf) {
        return leafOrdinals.get(leaf);
    }

    List<RepeatedRows> spans() {
        return spans;
    }

    long heldBytes() {
        long bytes = (long) SPAN_BYTES * spans.size();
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
                }
            }
        }
        return bytes;
    }

    /** The first of these rows, at least one, that fit in so many bytes. */
    Selection firstWithin(Selection selection, long bytes) {
        Selection first = selection;
        while (first.rows() > 1 && bytesOf(first) > bytes) {
            first = first.first(first.rows() / 2);
        }
        return first;
    }

    void add(SideRows slice) {
        Selection selection = slice.selection();
        rows.findRows(selection);
        boolean padding = rows.positions().size() == 0;
        for (Field field : fields) {
            field.stage().add(padding ? NO_COLUMN : selection.batch().column(field.column()), selection, rows);
        }
        for (RepeatedRows span : slice.spans()) {
            addSpan(span);
        }
    }

    private void addSpan(RepeatedRows span) {
        int last = spans.size() - 1;
        if (span.repeats() == 1 && last >= 0 && spans.get(last).repeats() == 1) {
            spans.set(last, new RepeatedRows(spans.get(last).rows() + span.rows(), 1));
        } else {
            spans.add(span);
        }
    }

    void clear() {
        leaves.forEach(LeafBuffer::clear);
        spans.clear();
    }
}
