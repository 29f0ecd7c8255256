package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;

/**
 * Collects result rows into row groups. It buffers the rows, encodes each full buffer, and writes each full row group.
 */
final class RowGroupWriter {
    private final SideWriter left;
    private final SideWriter right;
    private final WriterLimits limits;
    private final RowGroups files;
    private long bufferedRows;
    private long encodedRows;

    RowGroupWriter(SideWriter left, SideWriter right, WriterLimits limits, RowGroups files) {
        this.left = left;
        this.right = right;
        this.limits = limits;
        this.files = files;
    }

    SideBuffer buffer(Side side) {
        return side.of(left, right).buffer();
    }

    /** Adds the two sides of some result rows, which must be no more than a row group may have. */
    void add(SideRows leftRows, SideRows rightRows, int rows) {
        if (encodedRows + bufferedRows + rows > files.groupRows()) {
            flush();
        }
        left.buffer().add(leftRows);
        right.buffer().add(rightRows);
        bufferedRows += rows;
        if (left.buffer().heldBytes() + right.buffer().heldBytes() >= limits.bufferBytes()) {
            encodeBuffer();
        }
    }

    void flush() {
        encodeBuffer();
        writeGroup();
    }

    private void encodeBuffer() {
        if (bufferedRows == 0) {
            return;
        }
        if (!left.acceptsBuffer() || !right.acceptsBuffer()) {
            writeGroup();
        }
        left.encodeBuffer();
        right.encodeBuffer();
        encodedRows += bufferedRows;
        bufferedRows = 0;
        if (left.encodedBytes() + right.encodedBytes() >= limits.groupBytes()) {
            writeGroup();
        }
    }

    private void writeGroup() {
        if (encodedRows > 0) {
            files.write(left.finishChunks(), right.finishChunks(), encodedRows);
            encodedRows = 0;
        }
    }
}
