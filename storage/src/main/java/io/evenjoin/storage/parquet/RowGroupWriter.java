package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;

/** Collects slices of the result into row groups: they are staged, each full stage is encoded, each full group written. */
final class RowGroupWriter {
    private final SideWriter left;
    private final SideWriter right;
    private final WriterLimits limits;
    private final ResultFiles files;
    private long stagedRows;
    private long encodedRows;

    RowGroupWriter(SideWriter left, SideWriter right, WriterLimits limits, ResultFiles files) {
        this.left = left;
        this.right = right;
        this.limits = limits;
        this.files = files;
    }

    SideBuffer stage(Side side) {
        return side.of(left, right).stage();
    }

    /** Adds the two sides of so many rows, no more than a row group may have. */
    void add(SideRows leftSlice, SideRows rightSlice, int rows) {
        if (encodedRows + stagedRows + rows > files.groupRows()) {
            flush();
        }
        left.stage().add(leftSlice);
        right.stage().add(rightSlice);
        stagedRows += rows;
        if (left.stage().heldBytes() + right.stage().heldBytes() >= limits.stageBytes()) {
            encodeStage();
        }
    }

    void flush() {
        encodeStage();
        writeGroup();
    }

    private void encodeStage() {
        if (stagedRows == 0) {
            return;
        }
        if (!left.suitsStage() || !right.suitsStage()) {
            writeGroup();
        }
        left.encodeStage();
        right.encodeStage();
        encodedRows += stagedRows;
        stagedRows = 0;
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
