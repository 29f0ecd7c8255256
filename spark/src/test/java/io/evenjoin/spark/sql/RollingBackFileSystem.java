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
    @Override
    public FileStatus[] listStatus(Path folder) throws FileNotFoundException, IOException {
        FileStatus[] all = super.listStatus(folder);
        boolean isFirst = new File(pathToFile(folder) + ".listed").createNewFile();
        return Arrays.stream(all)
                .filter(file -> !(isFirst && file.getPath().getName().startsWith("part-00001")))
                .toArray(FileStatus[]::new);
    }

    @Override
    public String getScheme() {
        return "file";
    }
}
