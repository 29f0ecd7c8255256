package io.evenjoin.storage.parquet;

import java.util.ArrayList;
import java.util.List;

/** Builds one side's column chunks of one row group after another. */
final class SideWriter {
    private final SideBuffer stage;
    private final PageEncoder pageEncoder;
    private final ColumnChunkSpec shape;
    private final List<ColumnChunkWriter> chunks = new ArrayList<>();

    SideWriter(SideBuffer stage, PageEncoder pageEncoder, ColumnChunkSpec shape) {
        this.stage = stage;
        this.pageEncoder = pageEncoder;
        this.shape = shape;
        startChunks();
    }

    SideBuffer stage() {
        return stage;
    }

    boolean suitsStage() {
        return chunks.stream().allMatch(chunk -> chunk.suits(stage.spans()));
    }

    long encodedBytes() {
        return chunks.stream().mapToLong(ColumnChunkWriter::heldBytes).sum();
    }

    void encodeStage() {
        for (ColumnChunkWriter chunk : chunks) {
            chunk.addStage(stage.spans());
        }
        stage.clear();
    }

    /** Returns the chunks of all that has been encoded. Rows that are only staged go to the next row group. */
    List<ColumnChunk> finishChunks() {
        List<ColumnChunk> finished = new ArrayList<>(chunks.size());
        for (int i = 0; i < chunks.size(); i++) {
            finished.add(chunks.get(i).finish(stage.ordinal(i)));
        }
        startChunks();
        return finished;
    }

    private void startChunks() {
        chunks.clear();
        for (LeafBuffer leaf : stage.leaves()) {
            chunks.add(new ColumnChunkWriter(leaf, pageEncoder, shape));
        }
    }
}
