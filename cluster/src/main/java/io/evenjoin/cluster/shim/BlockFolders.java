package io.evenjoin.cluster.shim;

import io.evenjoin.cluster.layout.PrivateFiles;
import java.io.File;
import java.io.IOException;
import org.apache.spark.SparkContext;

/** The folders in which a driver keeps blocks, and an embedded Spark also its shuffle and spill files. */
public final class BlockFolders {
    private BlockFolders() {}

    /** Spark creates them readable by every user. Call this before the first job, while they are empty. */
    public static void makePrivate(SparkContext spark) {
        for (File folder : spark.env().blockManager().diskBlockManager().localDirs()) {
            try {
                PrivateFiles.close(folder.toPath());
            } catch (IOException | UnsupportedOperationException noModes) {
                // On a file system without modes, such as FAT, the mount says who may read.
            }
        }
    }
}
