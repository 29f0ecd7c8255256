package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.security.AccessControlException;

/**
 * The partitions that one overwrite replaces. Each takes two renames, and so is always old, new, or for a moment
 * missing. Where it stands can be read from the job's folder:
 *
 * <pre>
 *                   OUT/day=1    JOB/aside/0    JOB/result/day=1
 *   at first        old                         new
 *   set aside                    old            new                 after a crash, {@link #putBack}
 *   replaced        new          old                                if a later one has changed, {@link #takeBack}
 * </pre>
 *
 * @param store rooted at OUT
 * @param job the job's folder, under the name of its present state
 */
record ReplacedPartitions(Store store, String job, List<String> folders) {
    /** How often a swap is tried, because other jobs may create the partition again between its two renames. */
    private static final int SWAP_ATTEMPTS = 10;

    /** A partition has a file that the overwrite may not replace, so no rerun could finish it either. */
    static final class ChangedException extends IOException {
        private static final long serialVersionUID = 1;

        ChangedException(String folder) {
            super("another writer has changed " + folder + " meanwhile");
        }
    }

    /**
     * Makes the folders that the renames need, durably. A partition without new files is replaced by an empty folder.
     */
    void prepare() throws IOException {
        requireDeletable();
        for (String folder : folders) {
            makeIfAbsent(job + JobFolder.RESULT + "/", PartitionFolders.ancestors(folder + "/"));
        }
        makeIfAbsent(job, List.of(JobFolder.ASIDE));
    }

    /** The files that the partitions have now, by their paths in OUT. */
    Set<Store.Entry> oldFiles() throws IOException {
        Set<Store.Entry> files = ConcurrentHashMap.newKeySet();
        PartitionFolders.changeAll(folders, folder -> files.addAll(filesIn(folder, folder)));
        return files;
    }

    /**
     * Replaces the partitions that have not been replaced yet.
     *
     * @param old from {@link #oldFiles}. It stops at a partition that has any other file, since no rename has a condition.
     */
    void swap(Set<Store.Entry> old) throws IOException {
        makeIfAbsent("", List.copyOf(parents()));
        for (int i = 0; i < folders.size(); i++) {
            for (int attempt = 0; store.exists(staged(i)) && !trySwap(i, old); attempt++) {
                if (attempt == SWAP_ATTEMPTS) {
                    throw new IOException("Could not replace " + folders.get(i));
                }
            }
        }
    }

    /**
     * Undoes {@link #swap} for a job that is still running. A partition keeps the files that others have added to it. Stops
     * if a file of the job's own is gone, since its rows may be in one of those.
     */
    void takeBack(List<DataFile> own) throws IOException {
        for (DataFile file : own) {
            if (!store.exists(file.name()) && !store.exists(job + JobFolder.RESULT + "/" + file.name())) {
                return;
            }
        }
        for (int i = folders.size() - 1; i >= 0; i--) {
            boolean wasAdded = !store.exists(staged(i)) && !store.exists(aside(i));
            if (wasAdded) {
                makeIfAbsent("", List.of(aside(i)));
            }
            if (!store.exists(staged(i))) {
                store.rename(folders.get(i), staged(i));
            }
            if (lacksAnyOf(own, i)) {
                store.rename(staged(i), folders.get(i));
                return;
            }
            if (putBack(i) && wasAdded) {
                PartitionFolders.deleteIfWithoutFiles(store, folders.get(i));
            }
        }
    }

    /**
     * Puts back the old partition that a fenced job has set aside and not replaced. Returns false if its name is taken,
     * even by an empty folder, which a truncation leaves.
     */
    boolean putBack() throws IOException {
        boolean done = true;
        for (int i = 0; i < folders.size(); i++) {
            done &= putBack(i);
        }
        force();
        return done;
    }

    private boolean putBack(int i) throws IOException {
        return !store.exists(staged(i))
                || !store.exists(aside(i))
                || (keepOthersFiles(i) && !store.exists(folders.get(i)) && store.rename(aside(i), folders.get(i)))
                || !store.exists(aside(i));
    }

    /** Moves what others have added to a new partition, before that was taken back, to the old one. Returns false if they have replaced any file. */
    private boolean keepOthersFiles(int i) throws IOException {
        Optional<Manifest> manifest = Manifest.in(store, job + JobFolder.RESULT);
        if (manifest.isEmpty()) {
            return true;
        }
        Set<String> others = new TreeSet<>();
        filesIn(staged(i), folders.get(i)).forEach(file -> others.add(file.name()));
        manifest.get().files().forEach(own -> others.remove(own.name()));
        if (!others.isEmpty() && lacksAnyOf(manifest.get().files(), i)) {
            return false;
        }
        for (String file : others) {
            String name = file.substring(folders.get(i).length() + 1);
            String kept = aside(i) + "/" + name;
            makeIfAbsent(aside(i) + "/", PartitionFolders.ancestors(name));
            if (store.exists(kept) || !store.rename(staged(i) + "/" + name, kept)) {
                return false;
            }
            store.force(kept.substring(0, kept.lastIndexOf('/')));
        }
        return true;
    }

    private boolean lacksAnyOf(List<DataFile> own, int i) throws IOException {
        for (DataFile file : own) {
            if (file.name().startsWith(folders.get(i) + "/")
                    && !store.exists(job + JobFolder.RESULT + "/" + file.name())) {
                return true;
            }
        }
        return false;
    }

    /** Where an old partition lies that {@link #putBack} cannot put back. */
    Optional<String> displaced() throws IOException {
        for (int i = 0; i < folders.size(); i++) {
            if (store.exists(staged(i)) && store.exists(folders.get(i)) && store.exists(aside(i))) {
                return Optional.of(aside(i));
            }
        }
        return Optional.empty();
    }

    /** Whether a partition is set aside, and nothing is in its place. */
    boolean anyIsMissing() throws IOException {
        for (int i = 0; i < folders.size(); i++) {
            if (store.exists(aside(i))
                    && store.exists(staged(i))
                    && store.list(folders.get(i)).orElse(List.of()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Whether any partition is set aside or replaced. */
    boolean haveChanged() throws IOException {
        for (int i = 0; i < folders.size(); i++) {
            if (!store.exists(staged(i)) || store.exists(aside(i))) {
                return true;
            }
        }
        return false;
    }

    boolean areAllReplaced() throws IOException {
        for (int i = 0; i < folders.size(); i++) {
            if (store.exists(staged(i))) {
                return false;
            }
        }
        return true;
    }

    /** Finds a file that readers see in a replaced partition, and that is not one of the job's own. */
    Optional<String> laterFile(List<DataFile> own) throws IOException {
        Set<String> visible = new TreeSet<>();
        for (int i = 0; i < folders.size(); i++) {
            String folder = folders.get(i);
            if (!store.exists(staged(i))) {
                filesIn(folder, folder).forEach(file -> visible.add(file.name()));
            }
        }
        own.forEach(file -> visible.remove(file.name()));
        return visible.stream().findFirst();
    }

    /** A digest of the old files' names and sizes, wherever they are by now. */
    String oldContent() throws IOException {
        List<Store.Entry> files = new ArrayList<>();
        for (int i = 0; i < folders.size(); i++) {
            String folder = folders.get(i);
            PartitionFolders.list(store, store.exists(staged(i)) ? folder : aside(i))
                    .orElse(List.of())
                    .forEach(file -> files.add(file.in(folder)));
        }
        files.sort(Comparator.comparing(Store.Entry::name));
        return UUID.nameUUIDFromBytes(files.toString().getBytes(UTF_8)).toString();
    }

    /** Makes the renames survive a power loss, which must come before the old files are deleted. */
    void force() throws IOException {
        for (String parent : parents()) {
            if (store.exists(parent)) {
                store.force(parent);
            }
        }
        store.force("");
    }

    private void requireDeletable() throws IOException {
        for (String folder : folders) {
            try {
                store.requireDeletable(folder);
            } catch (AccessDeniedException | AccessControlException denied) {
                throw StorageFailure.opening("the partition " + folder, denied);
            }
        }
    }

    private boolean trySwap(int i, Set<Store.Entry> old) throws IOException {
        String folder = folders.get(i);
        if (store.exists(folder) && !store.rename(folder, aside(i))) {
            requireOnly(old, folder, folder);
            store.rename(folder, aside(i) + "-" + UUID.randomUUID());
        }
        requireOnly(old, aside(i), folder);
        return store.rename(staged(i), folder);
    }

    private void requireOnly(Set<Store.Entry> old, String place, String folder) throws IOException {
        if (!old.containsAll(filesIn(place, folder))) {
            throw new ChangedException(folder);
        }
    }

    /** What readers see of the partition that lies in this place. */
    private List<Store.Entry> filesIn(String place, String folder) throws IOException {
        return PartitionFolders.list(store, place).orElse(List.of()).stream()
                .filter(file -> !DataFile.baseName(file.name()).matches("(?s)[._].*"))
                .map(file -> file.in(folder))
                .toList();
    }

    private void makeIfAbsent(String prefix, List<String> paths) throws IOException {
        for (String path : paths) {
            String folder = prefix + path;
            if (!store.exists(folder)) {
                store.makeFolder(folder);
                store.force(folder.substring(0, Math.max(0, folder.lastIndexOf('/'))));
            }
        }
    }

    private Set<String> parents() {
        Set<String> parents = new TreeSet<>();
        folders.forEach(folder -> parents.addAll(PartitionFolders.ancestors(folder)));
        return parents;
    }

    private String staged(int i) {
        return job + JobFolder.RESULT + "/" + folders.get(i);
    }

    private String aside(int i) {
        return job + JobFolder.ASIDE + "/" + i;
    }
}
