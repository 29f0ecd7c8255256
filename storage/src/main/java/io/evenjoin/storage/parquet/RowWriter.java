package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowPairs;

/** Encodes output batches as row groups: listed pairs by a {@link PairWriter}, and tiles by a {@link TileWriter}. */
final class RowWriter {
    private final RowGroups groups;
    private final PairWriter pairs;

    /** Null until the first tile. */
    private TileWriter tiles;

    RowWriter(RowGroups groups) {
        this.groups = groups;
        this.pairs = new PairWriter(groups);
    }

    void write(OutputBatch output) {
        if (output.rows() == 0) {
            return;
        }
        groups.expect(output.rows());
        if (output instanceof RowPairs listed) {
            pairs.write(listed);
        } else {
            if (tiles == null) {
                tiles = new TileWriter(groups, pairs, output);
            }
            tiles.write(output);
        }
    }

    void flush() {
        groups.flush();
    }
}
