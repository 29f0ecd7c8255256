package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.result.RowPairs;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;

/** Copies the rows of one top-level field into its leaves. */
sealed interface FieldBuffer {
    List<LeafBuffer> leaves();

    /** {@code rows} tells which of the selected rows are not padding. */
    void add(Column column, Selection selection, DefinitionLevels rows);

    /** The schema has this one field. */
    static FieldBuffer of(ResultField field, MessageType schema, DefinitionLevels scratch) {
        List<LeafBuffer> leaves =
                schema.getColumns().stream().map(LeafBuffer::new).toList();
        if (field instanceof ResultField.Shredded shredded) {
            RecordConsumer consumer =
                    new ColumnIOFactory().getColumnIO(schema).getRecordWriter(new LeafWriteStore(leaves));
            return new Shredded(leaves, consumer, shredded.shredder().writingTo(consumer));
        }
        return new Flat(leaves, scratch);
    }

    record Flat(List<LeafBuffer> leaves, DefinitionLevels scratch) implements FieldBuffer {
        @Override
        public void add(Column column, Selection selection, DefinitionLevels rows) {
            if (column.nulls() == null) {
                leaves.get(0).gather(column, rows);
            } else {
                scratch.findValues(rows, column.nulls());
                leaves.get(0).gather(column, scratch);
            }
        }
    }

    /** A row at a time; but once shredded, a nested row repeats as cheaply as any other. */
    record Shredded(List<LeafBuffer> leaves, RecordConsumer consumer, ObjIntConsumer<Column> writer)
            implements FieldBuffer {
        @Override
        public void add(Column column, Selection selection, DefinitionLevels rows) {
            for (int i = selection.from(); i < selection.to(); i++) {
                int position = selection.positions()[i];
                if (position == RowPairs.PADDING || column.isNull(position)) {
                    consumer.startMessage();
                    consumer.endMessage();
                } else {
                    writer.accept(column, position);
                }
            }
            // The consumer holds nulls back.
            consumer.flush();
        }
    }
}
