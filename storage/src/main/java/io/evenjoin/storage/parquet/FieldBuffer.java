package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.result.RowPairs;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;

/** Copies the rows of one top-level field into the buffers of its leaf columns. */
sealed interface FieldBuffer {
    List<LeafBuffer> leaves();

    /** Adds the selected rows of a column. {@code rows} tells which of them are not padding. */
    void add(Column column, Selection selection, DefinitionLevels rows);

    /** Creates the buffer of a field, given a schema with only that field. */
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

    /** A nested field. It is shredded a row at a time, and then repeats as cheaply as a flat one. */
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
            // The consumer buffers nulls until it is flushed.
            consumer.flush();
        }
    }
}
