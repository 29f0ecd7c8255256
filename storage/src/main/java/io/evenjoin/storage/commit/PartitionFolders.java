package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toCollection;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The folders inside a partitioned result, named as Hive names them: {@code day=2/country=fr}. */
final class PartitionFolders {
    private static final Pattern NAME = Pattern.compile("[^/=]+=[^/]*");

    private PartitionFolders() {}

    /**
     * Moves each file from the result's own folder to where its name says. Tasks write side by side in one folder, since
     * one that could make folders could bring back a dead job's.
     */
    static void arrange(Store store, String result, List<DataFile> files) throws IOException {
        for (String folder : of(files)) {
            store.makeFolder(result + "/" + folder);
        }
        for (DataFile file : files) {
            if (file.isInFolder() && !store.rename(result + "/" + file.baseName(), result + "/" + file.name())) {
                throw new IOException("Could not move " + file.name() + " into its folder");
            }
        }
    }

    /** Lists a folder and the partition folders in it, by paths from there. Those are no entries themselves. */
    static Optional<List<Store.Entry>> list(Store store, String folder) throws IOException {
        Optional<List<Store.Entry>> own = store.list(folder);
        List<Store.Entry> all = new ArrayList<>();
        for (Store.Entry entry : own.orElse(List.of())) {
            if (entry.folder() && NAME.matcher(entry.name()).matches()) {
                list(store, folder + "/" + entry.name())
                        .orElse(List.of())
                        .forEach(inner -> all.add(inner.in(entry.name())));
            } else {
                all.add(entry);
            }
        }
        return own.map(found -> all);
    }

    /** Whether a path leads through partition folders alone, and so stays inside its result. */
    static boolean leadTo(DataFile file) {
        return above(file.name()).stream()
                .allMatch(folder -> NAME.matcher(DataFile.baseName(folder)).matches());
    }

    /** Each folder comes before those in it. */
    static NavigableSet<String> of(List<DataFile> files) {
        return files.stream().flatMap(file -> above(file.name()).stream()).collect(toCollection(TreeSet::new));
    }

    /** The folders that a path leads through. */
    static List<String> above(String path) {
        List<String> folders = new ArrayList<>();
        for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
            folders.add(path.substring(0, end));
        }
        return folders;
    }
}
