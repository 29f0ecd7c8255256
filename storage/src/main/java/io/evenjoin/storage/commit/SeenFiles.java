package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.version.FileVersion;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * The files that an overwrite may replace, with their versions. A statement's rows may decide which partitions it replaces,
 * and the others may change freely. So they are compared only in the commit, once that has shut out other writers.
 */
record SeenFiles(Configuration hadoop, Path root) {
    private static final List<String> ALL = List.of("");
    private static final FileVersion FOLDER = new FileVersion(0, 0, "", "");

    /** Notes the folders that the statement names, or all if it names none. */
    Baseline note(Statement statement) {
        List<String> named = statement.replaced().apply(List.of());
        return new Baseline(Baseline.NOTHING.content(), in(named.isEmpty() ? ALL : named));
    }

    /** For a commit that compares the names and lengths of the folder's files by itself. */
    Baseline addTo(Baseline names) {
        return names.equals(Baseline.NOTHING) ? names : new Baseline(names.content(), in(ALL));
    }

    /** Throws if one of these folders has a file which came, or was rewritten, after the baseline. */
    void requireAllSeen(Baseline submitted, List<String> replaced) {
        in(replaced).forEach((path, version) -> {
            if (!submitted.files().containsKey(path)) {
                throw changed("added", path);
            }
            requireSame(submitted, path, version);
        });
    }

    /** The check that goes with {@link #addTo}. */
    void requireNoneRewritten(Baseline submitted) {
        if (!submitted.files().isEmpty()) {
            in(ALL).forEach((path, version) -> requireSame(submitted, path, version));
        }
    }

    /** A change of permissions or of owner is no rewrite. */
    private static void requireSame(Baseline submitted, String path, FileVersion now) {
        FileVersion seen = submitted.files().getOrDefault(path, now);
        if (!now.isMissing() && !(seen.isSameFileAs(now) && seen.modifiedMillis() == now.modifiedMillis())) {
            throw changed("rewritten", path);
        }
    }

    private static EvenJoinException changed(String how, String path) {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "Another writer has " + how + " " + path + " since this job was submitted.",
                "Run this job again if it should replace what is there now.");
    }

    private Map<String, FileVersion> in(List<String> folders) {
        Map<String, FileVersion> found = new HashMap<>();
        try {
            FileSystem files = root.getFileSystem(hadoop);
            List<Path> level =
                    folders.stream().map(name -> Location.child(root, name)).toList();
            while (!level.isEmpty()) {
                List<Path> partitions = new ArrayList<>();
                for (List<FileStatus> entries : Concurrently.map(level, folder -> list(files, folder))) {
                    for (FileStatus entry : entries) {
                        String name = entry.getPath().getName();
                        if (entry.isDirectory() && name.matches("(?s)[^.].*=.*")) {
                            partitions.add(entry.getPath());
                        } else if (!name.matches("(?s)[._].*")) {
                            found.put(
                                    entry.getPath().toString(), entry.isFile() ? FileVersion.ofListed(entry) : FOLDER);
                        }
                    }
                }
                level = partitions;
            }
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
        return found;
    }

    /** A partition that the user may not list is of no concern: its replacement would be denied. */
    private static List<FileStatus> list(FileSystem files, Path folder) throws IOException {
        try {
            return List.of(files.listStatus(folder));
        } catch (FileNotFoundException | AccessDeniedException | AccessControlException nothingToReplace) {
            return List.of();
        }
    }
}
