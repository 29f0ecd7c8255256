package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;

/**
 * The files of one append. They move into the output folder with as few renames as possible:
 *
 * <pre>
 *   result/day=1/part-7  -->  OUT/day=1/part-7       day=1 exists: file by file
 *   result/day=2/        -->  OUT/day=2/             day=2 is new: all at once
 * </pre>
 *
 * @param store rooted at OUT
 */
record AppendedFiles(Store store, List<DataFile> files) {
    /** Moves the files that have not moved yet. */
    void moveFrom(String result) throws IOException {
        Set<String> moved = new HashSet<>();
        for (String folder : folders()) {
            if (!isInAny(moved, folder) && !store.exists(folder) && store.rename(result + "/" + folder, folder)) {
                moved.add(folder);
            }
        }
        PartitionFolders.changeAll(
                files.stream().filter(file -> !isInAny(moved, file.name())).toList(), file -> {
                    if (!store.rename(result + "/" + file.name(), file.name()) && !store.exists(file.name())) {
                        throw new IOException("Could not move " + file.name() + " into place");
                    }
                    return file;
                });
    }

    boolean anyIsInPlace() throws IOException {
        for (DataFile file : files) {
            if (store.exists(file.name())) {
                return true;
            }
        }
        return false;
    }

    /** Makes the moves, or the deletions, survive a power loss. */
    void force() throws IOException {
        for (String folder : folders()) {
            if (store.exists(folder)) {
                store.force(folder);
            }
        }
        store.force("");
    }

    /** Deletes only files with the job's id in their names, whatever its manifest lists. */
    void delete(String jobId) throws IOException {
        for (DataFile file : files) {
            if (file.baseName().contains(jobId)) {
                store.delete(file.name());
            }
        }
        force();
    }

    private NavigableSet<String> folders() {
        return PartitionFolders.of(files);
    }

    private static boolean isInAny(Set<String> folders, String path) {
        return PartitionFolders.ancestors(path).stream().anyMatch(folders::contains);
    }
}
