package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.LoggerFactory;

/**
 * Notes of the partitions that a job is dropping from a catalog because it found them empty. A catalog has no fence, so the
 * drop may arrive after another job has filled one. Only the job that made a note knows when that danger is over, and removes it.
 * If that job has died, a partition stays in its note until the user drops it.
 *
 * <p>A note is a file in the table's folder, with the table's id in its first line, and then one partition folder in each.
 *
 * @param isOwn gets the id in a note, since several tables may share a folder
 */
public record PendingDrops(Configuration hadoop, Path root, String table, Predicate<String> isOwn) {
    private static final String FOLDER = ".evenjoin-drops";

    /** Returns the note's name. A reader that finishes a dead job's step may have no right to write one. */
    public String add(List<String> folders) throws IOException {
        String note = FOLDER + "/_" + JobFolder.newJobId();
        if (FolderOutput.supports(hadoop, root)) {
            try {
                Store store = store();
                if (!store.exists(FOLDER)) {
                    store.makeFolder(FOLDER);
                }
                StagedResult.write(store, note, (table + "\n" + String.join("\n", folders)).getBytes(UTF_8));
                for (String path : List.of(note, FOLDER, "")) {
                    store.force(path);
                }
            } catch (IOException e) {
                LoggerFactory.getLogger(PendingDrops.class).warn("Could not note a drop in {}: {}", root, e.toString());
            }
        }
        return note;
    }

    public void remove(String note) throws IOException {
        if (FolderOutput.supports(hadoop, root) && store().exists(note)) {
            store().delete(note);
            store().deleteIfEmpty(FOLDER);
        }
    }

    /** Takes partitions out of all notes, since the user is about to drop them, and may leave their files. */
    public void forget(Predicate<String> isDropped) throws IOException {
        for (Map.Entry<String, List<String>> note : notes().entrySet()) {
            List<String> others =
                    note.getValue().stream().filter(isDropped.negate()).toList();
            if (others.size() < note.getValue().size()) {
                if (!others.isEmpty()) {
                    add(others);
                }
                remove(note.getKey());
            }
        }
    }

    /** The folders of all notes. For a table on a local disk or HDFS. */
    public List<String> folders() throws IOException {
        return notes().values().stream().flatMap(List::stream).toList();
    }

    private Map<String, List<String>> notes() throws IOException {
        Map<String, List<String>> found = new LinkedHashMap<>();
        try {
            Store store = store();
            for (Store.Entry note : store.list(FOLDER).orElse(List.of())) {
                String file = FOLDER + "/" + note.name();
                List<String> lines = new String(store.read(file).orElse(new byte[0]), UTF_8)
                        .lines()
                        .toList();
                if (!lines.isEmpty() && isOwn.test(lines.get(0))) {
                    found.put(
                            file,
                            lines.stream()
                                    .skip(1)
                                    .filter(line -> line.matches("([^/=]+=[^/]+/?)+"))
                                    .toList());
                }
            }
        } catch (AccessDeniedException | AccessControlException | InvalidPathException e) {
            LoggerFactory.getLogger(PendingDrops.class).debug("Could not look for drops in {}", root, e);
        }
        return found;
    }

    private Store store() throws IOException {
        return Store.at(root.toUri(), () -> hadoop);
    }
}
