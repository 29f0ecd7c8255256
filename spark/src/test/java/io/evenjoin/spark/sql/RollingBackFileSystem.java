package io.evenjoin.spark.sql;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** Its first listing of a folder lacks a data file, as if the folder had been away when Hadoop looked for that. */
public final class RollingBackFileSystem extends RawLocalFileSystem {
    /** A setting: how many listings lack the file. */
    static final String SHORT_LISTINGS = "test.short-listings";

    @Override
    public FileStatus[] listStatus(Path folder) throws FileNotFoundException, IOException {
        FileStatus[] all = super.listStatus(folder);
        boolean isFirst = isAmongTheFirst(folder);
        return Arrays.stream(all)
                .filter(file -> !(isFirst && file.getPath().getName().startsWith("part-00001")))
                .toArray(FileStatus[]::new);
    }

    private boolean isAmongTheFirst(Path folder) throws IOException {
        for (int listing = 0; listing < getConf().getInt(SHORT_LISTINGS, 1); listing++) {
            if (new File(pathToFile(folder) + ".listed" + listing).createNewFile()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String getScheme() {
        return "file";
    }
}
