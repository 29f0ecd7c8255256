package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.Tile;
import io.evenjoin.core.size.Scale;
import java.io.OutputStream;

/** Weighs a tile by writing it to nowhere, in row groups as large as those of the largest results. */
public record TrialScale(ResultLayout layout) implements Scale {
    private static final FileSource NOWHERE = () -> new NewFile("trial", OutputStream.nullOutputStream());

    @Override
    public int blockRows() {
        return TileWriter.stripRows(layout.limits().maxGroupRows());
    }

    @Override
    public double bytesPerRow(Tile tile) {
        long overheadBytes = ResultWriter.writeEmpty(layout, NOWHERE).bytes();
        try (ResultWriter writer = new ResultWriter(layout, NOWHERE)) {
            writer.useLargestGroups();
            writer.accept(tile);
            long bytes = writer.finish().stream()
                    .mapToLong(file -> file.bytes() - overheadBytes)
                    .sum();
            return (double) bytes / (double) tile.rows();
        }
    }
}
