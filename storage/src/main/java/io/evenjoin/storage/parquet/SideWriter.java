package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.Chunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds one side's column chunks, for one row group after another. */
final class SideWriter {
    private final SideBuffer buffer;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec spec;
    private final List<ColumnChunkWriter> chunks = new ArrayList<>();

    SideWriter(SideBuffer buffer, PageEncoder pageEncoder, ColumnChunkSpec spec) {
        this.buffer = buffer;
        this.pageEncoder = pageEncoder;
        this.spec = spec;
        startChunks();
    }

    SideBuffer buffer() {
        return buffer;
    }

    boolean acceptsBuffer() {
        return chunks.stream().allMatch(chunk -> chunk.accepts(buffer.rowRanges()));
    }

    long encodedBytes() {
        return chunks.stream().mapToLong(ColumnChunkWriter::heldBytes).sum();
    }

    void encodeBuffer() {
        for (ColumnChunkWriter chunk : chunks) {
            chunk.addBuffer(buffer.rowRanges());
        }
        buffer.clear();
    }

    /** Returns the column chunks of the encoded rows. Rows that are still buffered go to the next row group. */
    Map<Integer, Chunk> finishChunks() {
        Map<Integer, Chunk> finished = new HashMap<>();
        for (int i = 0; i < chunks.size(); i++) {
            finished.put(buffer.ordinal(i), chunks.get(i).finish());
        }
        startChunks();
        return finished;
    }

    private void startChunks() {
        chunks.clear();
        for (LeafBuffer leaf : buffer.leaves()) {
            chunks.add(new ColumnChunkWriter(leaf, pageEncoder, spec));
        }
    }
}
