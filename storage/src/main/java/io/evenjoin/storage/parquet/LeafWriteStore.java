package io.evenjoin.storage.parquet;

import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;

/**
 * Lets parquet-java compute the levels of nested values, and collects them in leaf buffers instead of encoding them.
 */
record LeafWriteStore(List<LeafBuffer> leaves) implements ColumnWriteStore {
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
            leaf.addEntry(repetition, definition);
            leaf.values().addNumber(value);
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
            leaf.addEntry(repetition, definition);
            leaf.values().addBytes(value.getBytesUnsafe(), 0, value.length());
        }

        @Override
        public void writeNull(int repetition, int definition) {
            leaf.addEntry(repetition, definition);
        }

        @Override
        public long getBufferedSizeInMemory() {
            return leaf.heldBytes();
        }

        @Override
        public void close() {}
    }
}
