package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * What the stage "build" has found in one split of the built side. Every later reading of the split must find the same.
 *
 * @param chunkRows how many rows each of its chunks has
 * @param heldBytes the memory that it takes in the table
 * @param checksum of every value and its position
 */
public record LoadedSplit(List<Integer> chunkRows, Volume size, int maxRowBytes, long heldBytes, long checksum)
        implements Serializable {
    /** The ids of rows are ints that are not negative. */
    private static final int MAX_CHUNKS = 1 << (Integer.SIZE - 1 - TableChunk.ROW_BITS);

    /** The cells of one part of the index are an array, and one key may have all the rows. */
    private static final int MAX_ROWS = 1 << 29;

    static LoadedSplit of(List<TableChunk> chunks) {
        return new LoadedSplit(
                chunks.stream().map(TableChunk::rows).toList(),
                chunks.stream()
                        .map(chunk -> new Volume(chunk.rows(), (double) chunk.sizeBytes()))
                        .reduce(Volume.NONE, Volume::plus),
                chunks.stream().mapToInt(TableChunk::maxRowBytes).max().orElse(0),
                chunks.stream().mapToLong(TableChunk::heldBytes).sum(),
                chunks.stream().mapToLong(TableChunk::checksum).reduce(0, (sum, chunk) -> Key.mix(sum + chunk)));
    }

    public static Volume total(List<LoadedSplit> splits) {
        return splits.stream().map(LoadedSplit::size).reduce(Volume.NONE, Volume::plus);
    }

    /** About the most memory that rows of this size take in a table. */
    public static long estimateHeldBytes(Volume size) {
        return (long) (size.bytes() + TableChunk.ROW_OVERHEAD_BYTES * size.rows());
    }

    public static boolean fit(List<LoadedSplit> splits, StreamPlan plan) {
        return splits.stream().mapToLong(LoadedSplit::heldBytes).sum() <= plan.maxTableBytes()
                && firstChunk(splits, splits.size()) <= MAX_CHUNKS
                && total(splits).rows() <= MAX_ROWS;
    }

    /** Returns the ids of all the rows of one of the splits. */
    public static RoaringBitmap rowsOf(List<LoadedSplit> splits, int split) {
        RoaringBitmap ids = new RoaringBitmap();
        long first = (long) firstChunk(splits, split) << TableChunk.ROW_BITS;
        for (int rows : splits.get(split).chunkRows()) {
            ids.add(first, first + rows);
            first += TableChunk.MAX_ROWS;
        }
        return ids;
    }

    static int firstChunk(List<LoadedSplit> splits, int split) {
        return splits.stream()
                .limit(split)
                .mapToInt(each -> each.chunkRows().size())
                .sum();
    }
}
