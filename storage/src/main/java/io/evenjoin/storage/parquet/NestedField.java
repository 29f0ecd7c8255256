package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;

/**
 * Copies a nested field into the buffers of its leaf columns. The field's {@link Shredder} takes each value apart, and
 * may leave the levels to parquet-java. That is done once for each row, which then repeats as cheaply as a flat one.
 */
final class NestedField implements ColumnWriteStore {
    private final List<LeafBuffer> leaves;
    private final RecordConsumer consumer;
    private final ObjIntConsumer<Column> shredder;

    /** @param schema has only this field */
    NestedField(MessageType schema, Shredder shredder, List<LeafBuffer> leaves) {
        this.leaves = leaves;
        this.consumer = new ColumnIOFactory().getColumnIO(schema).getRecordWriter(this);
        this.shredder = shredder.writingTo(consumer, leaves);
    }

    void gather(Column column, int[] rows, int from, int to) {
        for (int i = from; i < to; i++) {
            if (column.isNull(rows[i])) {
                // The consumer holds back nulls, which must come first.
                consumer.flush();
                leaves.forEach(leaf -> leaf.addNull(0, 0));
            } else {
                shredder.accept(column, rows[i]);
            }
        }
        consumer.flush();
    }

    @Override
    public ColumnWriter getColumnWriter(ColumnDescriptor path) {
        return leaves.stream()
                .filter(leaf -> leaf.descriptor().equals(path))
                .map(LeafWriter::new)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public long getBufferedSize() {
        return leaves.stream().mapToLong(LeafBuffer::heldBytes).sum();
    }

    @Override
    public long getAllocatedSize() {
        return getBufferedSize();
    }

    @Override
    public String memUsageString() {
        return getBufferedSize() + " bytes";
    }

    @Override
    public void endRecord() {}

    @Override
    public void flush() {}

    @Override
    public void close() {}

    private record LeafWriter(LeafBuffer leaf) implements ColumnWriter {
        @Override
        public void write(long value, int repetition, int definition) {
            leaf.addNumber(repetition, value);
        }

        @Override
        public void write(int value, int repetition, int definition) {
            write((long) value, repetition, definition);
        }

        @Override
        public void write(boolean value, int repetition, int definition) {
            write(value ? 1L : 0L, repetition, definition);
        }

        @Override
        public void write(float value, int repetition, int definition) {
            write(Float.floatToRawIntBits(value), repetition, definition);
        }

        @Override
        public void write(double value, int repetition, int definition) {
            write(Double.doubleToRawLongBits(value), repetition, definition);
        }

        @Override
        public void write(Binary value, int repetition, int definition) {
            leaf.addBytes(repetition, value.getBytesUnsafe(), 0, value.length());
        }

        @Override
        public void writeNull(int repetition, int definition) {
            leaf.addNull(repetition, definition);
        }

        @Override
        public long getBufferedSizeInMemory() {
            return leaf.heldBytes();
        }

        @Override
        public void close() {}
    }
}
