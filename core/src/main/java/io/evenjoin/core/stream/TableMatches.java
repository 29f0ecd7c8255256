package io.evenjoin.core.stream;

import java.util.Arrays;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.RoaringBitmap;

/** The rows of a table that have matched in one task. Only a chunk with a match takes memory. */
final class TableMatches {
    private static final int CHUNK_WORDS = TableChunk.MAX_ROWS / Long.SIZE;

    private long[][] byChunk = {};

    /** Adds {@code ids[positions[0 .. count)]}. */
    void add(int[] ids, int[] positions, int count) {
        for (int i = 0; i < count; i++) {
            int id = ids[positions[i]];
            wordsOf(id >>> TableChunk.ROW_BITS)[TableChunk.positionOf(id) / Long.SIZE] |= 1L << id;
        }
    }

    RoaringBitmap toBitmap() {
        RoaringBitmap ids = new RoaringBitmap();
        for (int chunk = 0; chunk < byChunk.length; chunk++) {
            if (byChunk[chunk] != null) {
                ids.append((char) chunk, new BitmapContainer(byChunk[chunk], -1).repairAfterLazy());
            }
        }
        return ids;
    }

    private long[] wordsOf(int chunk) {
        if (chunk >= byChunk.length) {
            byChunk = Arrays.copyOf(byChunk, 2 * chunk + 1);
        }
        if (byChunk[chunk] == null) {
            byChunk[chunk] = new long[CHUNK_WORDS];
        }
        return byChunk[chunk];
    }
}
