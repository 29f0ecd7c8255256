package io.evenjoin.spark.script;

import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * A statement that version 0.2.0 has begun. It noted that before the statement's work, and not just before its commit.
 *
 * @param state "any" if it took a second run for safe; otherwise "absent", or a hash of the paths of the target's files
 * @param context a hash of how often the batch had the statement, its database and its temporary views
 * @param identity names it in the record of an interrupted commit
 */
record OldLine(String state, String context, String identity) {
    boolean hasMeaning(List<String> meaning) {
        return context.equals(LineRecord.hash(List.of(String.join("\n", meaning))));
    }

    /**
     * Whether a write that is not done can run again. Spark's own commit, which 0.2.0 used for all but joins, leaves no
     * record, so its target must have the same files as before. That version also missed some ways to read the own target.
     */
    boolean canRunAgain(FileSystem files, Path target, boolean readsTarget) throws IOException {
        if (state.equals("any")) {
            return !readsTarget;
        }
        List<String> paths = new ArrayList<>();
        if (files.exists(target)) {
            addVisible(files, target, paths);
        }
        Collections.sort(paths);
        return state.equals(paths.isEmpty() ? "absent" : DigestUtils.sha256Hex(String.join("\n", paths)));
    }

    private static void addVisible(FileSystem files, Path folder, List<String> paths) throws IOException {
        for (FileStatus entry : files.listStatus(folder, path -> TableFiles.isVisible(path.getName()))) {
            if (entry.isDirectory()) {
                addVisible(files, entry.getPath(), paths);
            } else {
                paths.add(entry.getPath().toUri().getPath());
            }
        }
    }
}
