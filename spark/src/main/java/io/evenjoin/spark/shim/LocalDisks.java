package io.evenjoin.spark.shim;

import java.io.File;
import java.nio.file.Files;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkEnv;

/** The disks under this process's local folders. Cluster managers choose those folders, and no public API names them. */
public final class LocalDisks {
    private LocalDisks() {}

    /** Returns the name of a new temporary file. Spark deletes what is left of those when the executor ends. */
    public static File newFile() {
        return SparkEnv.get()
                .blockManager()
                .diskBlockManager()
                .createTempLocalBlock()
                ._2();
    }

    /** How many more bytes fit. Spark spreads its files evenly, so the fullest disk decides. */
    public static double freeBytes() {
        File[] folders = Stream.of(
                        SparkEnv.get().blockManager().diskBlockManager().localDirs())
                .filter(File::exists)
                .toArray(File[]::new);
        long disks = Stream.of(folders)
                .map(folder -> Failable.get(() -> Files.getAttribute(folder.toPath(), "unix:dev")))
                .distinct()
                .count();
        return (double) disks
                * Stream.of(folders).mapToLong(File::getUsableSpace).min().orElse(0);
    }
}
