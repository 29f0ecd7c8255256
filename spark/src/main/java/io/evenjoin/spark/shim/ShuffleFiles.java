package io.evenjoin.spark.shim;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;

/**
 * Removes the shuffles of a finished join. The public API waits for a garbage collection, or blocks. Files that go early are
 * never flushed to the disk that the result needs.
 */
public final class ShuffleFiles {
    private ShuffleFiles() {}

    /** Runs in the background. */
    public static void remove(SparkContext spark, List<Integer> shuffleIds) {
        var unused = CompletableFuture.runAsync(() -> {
            shuffleIds.forEach(id -> spark.shuffleDriverComponents().removeShuffle(id, false));
        });
    }
}
