package io.evenjoin.storage.table;

import java.io.File;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Hadoop lists a local folder by reading its names, and skips those that it then cannot find. So if an overwrite moves the
 * folder aside meanwhile, and then fails and moves it back, the listing has only some of the files, and they can be read.
 */
public final class LocalListing {
    /** How often to list a folder. One that keeps lacking files is being added to. */
    public static final int ATTEMPTS = 3;

    private LocalListing() {}

    /** Whether the folder has all the listed files, and others that readers do not skip. Java reads the names in one step. */
    public static boolean isPartial(Path folder, Collection<FileStatus> listed) {
        File[] entries = new File(folder.toUri().getPath()).listFiles();
        if (entries == null) {
            return false;
        }
        Set<String> names =
                listed.stream().map(file -> file.getPath().getName()).collect(Collectors.toSet());
        return Arrays.stream(entries)
                                .filter(entry -> names.contains(entry.getName()))
                                .count()
                        == names.size()
                && Arrays.stream(entries)
                        .filter(entry -> !names.contains(entry.getName()) && TableFiles.isVisible(entry.getName()))
                        .anyMatch(entry -> entry.isFile() && entry.length() > 0);
    }
}
