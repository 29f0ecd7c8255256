package io.evenjoin.spark.shuffle;

import io.evenjoin.spark.rows.Expressions;
import java.io.File;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;

/** Removes a finished join's shuffles. Files that are gone early are never written back to the disk that the result needs. */
public final class ShuffleFiles {
    private ShuffleFiles() {}

    /** Does not wait. */
    public static void remove(SparkContext spark, List<Integer> shuffleIds) {
        var unused = CompletableFuture.runAsync(() -> {
            if (spark.isLocal()) {
                deleteTogether(spark, shuffleIds);
            }
            shuffleIds.forEach(id -> spark.shuffleDriverComponents().removeShuffle(id, false));
        });
    }

    /** Freeing a file's cached pages takes the kernel's time, and Spark would delete one file after another. */
    private static void deleteTogether(SparkContext spark, List<Integer> shuffleIds) {
        List<String> prefixes =
                shuffleIds.stream().map(id -> "shuffle_" + id + "_").toList();
        Expressions.list(spark.env().blockManager().diskBlockManager().getAllFiles()).parallelStream()
                .filter(file -> prefixes.stream().anyMatch(file.getName()::startsWith))
                .forEach(File::delete);
    }
}
