package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The folders inside a partitioned result, named as Hive names them: {@code day=2/country=fr}. */
final class PartitionFolders {
    private static final Pattern NAME = Pattern.compile("[^/=]+=[^/]*");

    /** So few changes take no longer than starting threads for them. */
    private static final int MAX_SERIAL_CHANGES = 16;

    private PartitionFolders() {}

    /**
     * Moves each file from the top of the result into its partition folder. Tasks write all files to one folder,
     * because a zombie task that could create folders could recreate a dead job's staging directory.
     */
    static void arrange(Store store, String result, List<DataFile> files) throws IOException {
        Map<Integer, List<String>> byDepth = of(files).stream()
                .collect(groupingBy(folder -> ancestors(folder).size(), TreeMap::new, toList()));
        for (List<String> level : byDepth.values()) {
            changeAll(level, folder -> {
                store.makeFolder(result + "/" + folder);
                return folder;
            });
        }
        changeAll(files.stream().filter(DataFile::isInFolder).toList(), file -> {
            if (!store.rename(result + "/" + file.baseName(), result + "/" + file.name())) {
                throw new IOException("Could not move " + file.name() + " into its folder");
            }
            return file;
        });
    }

    /** Makes changes that do not depend on each other. None takes effect after this has returned or thrown. */
    static <F> void changeAll(List<F> items, Concurrently.FileTask<F, ?> change) throws IOException {
        if (items.size() > MAX_SERIAL_CHANGES) {
            Concurrently.change(items, change);
            return;
        }
        for (F item : items) {
            change.apply(item);
        }
    }

    /** Lists a folder and its partition folders recursively, with relative paths. Partition folders are not entries. */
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

    /** A file that comes meanwhile keeps its folders. */
    static void deleteIfWithoutFiles(Store store, String folder) throws IOException {
        if (list(store, folder).filter(List::isEmpty).isPresent()) {
            for (Store.Entry partition : store.list(folder).orElse(List.of())) {
                deleteIfWithoutFiles(store, folder + "/" + partition.name());
            }
            store.deleteIfEmpty(folder);
        }
    }

    /** Whether all folders on a file's path are partition folders, so that the path stays inside its result. */
    static boolean contain(DataFile file) {
        return !file.isInFolder() || isPartition(file.folder());
    }

    static boolean isPartition(String path) {
        return Stream.of(path.split("/", -1)).allMatch(NAME.asMatchPredicate());
    }

    /** The folders that hold these files, parents before children. */
    static NavigableSet<String> of(List<DataFile> files) {
        return files.stream().flatMap(file -> ancestors(file.name()).stream()).collect(toCollection(TreeSet::new));
    }

    /** The ancestors of a relative path, outermost first. */
    static List<String> ancestors(String path) {
        List<String> folders = new ArrayList<>();
        for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
            folders.add(path.substring(0, end));
        }
        return folders;
    }

    /** Whether a path is the folder or lies in it. The whole output is "". */
    static boolean isIn(String path, String folder) {
        return folder.isEmpty() || (path + "/").startsWith(folder + "/");
    }

    static boolean overlap(String folder, List<String> others) {
        return others.stream().anyMatch(other -> isIn(folder, other) || isIn(other, folder));
    }
}
