package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.size.StoredSize;
import io.evenjoin.core.size.TileSizeEstimator;
import java.io.OutputStream;

/** Estimates the size of output batches in Parquet, by writing them to a stream that discards them. */
public record ParquetSizeEstimator(ResultLayout layout) implements TileSizeEstimator {
    @Override
    public int maxSideRows() {
        return TileWriter.stripRows(layout.limits().maxGroupRows());
    }

    @Override
    public StoredSize estimate(OutputBatches outputs, double taskRows) {
        long overheadBytes =
                ResultWriter.writeEmpty(layout, new DiscardingFiles()).bytes();
        DiscardingFiles files = new DiscardingFiles();
        try (ResultWriter writer = new ResultWriter(layout, files)) {
            // Row groups grow as a task goes on.
            writer.assumeEarlierRows((long) Math.min(taskRows / 2, Long.MAX_VALUE / 2.0));
            long rows = 0;
            for (OutputBatch output; !files.hasGroup && (output = outputs.next()) != null; rows += output.rows()) {
                writer.accept(output);
            }
            long bytes = writer.finish().stream()
                    .mapToLong(file -> file.bytes() - overheadBytes)
                    .sum();
            return new StoredSize((double) rows, (double) bytes);
        }
    }

    private static final class DiscardingFiles implements FileSource {
        private boolean hasGroup;

        @Override
        public NewFile create() {
            return new NewFile("trial", OutputStream.nullOutputStream());
        }

        @Override
        public void written(long rows, long bytes) {
            hasGroup = true;
        }
    }
}
