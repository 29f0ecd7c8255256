package io.evenjoin.storage.table;

import io.evenjoin.storage.commit.StorageFailure;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/**
 * Draws files from all over a table, at a cost that does not grow with it. In each folder the entries take turns: the
 * newest, the oldest, and then the others in no order.
 */
final class FileSample {
    /** One page of a listing on HDFS or S3. */
    private static final int ENTRIES_PER_FOLDER = 1000;

    private final FileSystem fileSystem;
    private final Path folder;
    private final Predicate<String> isWanted;
    /** Null until the folder is listed. */
    private Deque<Entry> turns;

    /** @param content null for a file */
    private record Entry(FileStatus status, FileSample content) {}

    /** @param isWanted chooses among the folder's own entries, by their names */
    FileSample(FileSystem fileSystem, Path folder, Predicate<String> isWanted) {
        this.fileSystem = fileSystem;
        this.folder = folder;
        this.isWanted = isWanted.and(TableFiles::isVisible);
    }

    Optional<FileStatus> next() throws IOException {
        if (turns == null) {
            turns = inTurns(list());
        }
        while (!turns.isEmpty()) {
            Entry entry = turns.remove();
            if (entry.content() == null) {
                return Optional.of(entry.status());
            }
            Optional<FileStatus> file = entry.content().next();
            if (file.isPresent()) {
                turns.add(entry);
                return file;
            }
        }
        return Optional.empty();
    }

    private Deque<Entry> inTurns(List<FileStatus> entries) {
        entries.sort(Comparator.comparingLong(FileStatus::getModificationTime).thenComparing(FileStatus::getPath));
        Collections.rotate(entries, 1);
        Collections.shuffle(entries.subList(Math.min(2, entries.size()), entries.size()), new Random(0));
        Deque<Entry> ordered = new ArrayDeque<>();
        for (FileStatus entry : entries) {
            ordered.add(new Entry(
                    entry, entry.isDirectory() ? new FileSample(fileSystem, entry.getPath(), name -> true) : null));
        }
        return ordered;
    }

    /** A folder that is missing, or that this user may not list, has no entries. */
    private List<FileStatus> list() throws IOException {
        List<FileStatus> entries = new ArrayList<>();
        try {
            if ("file".equals(folder.toUri().getScheme())) {
                addLocalEntries(entries);
            } else {
                addEntries(entries);
            }
        } catch (IOException failure) {
            if (!(failure instanceof FileNotFoundException)
                    && StorageFailure.deniedInput(folder, failure).isEmpty()) {
                throw failure;
            }
        }
        return entries;
    }

    private void addEntries(List<FileStatus> entries) throws IOException {
        RemoteIterator<FileStatus> listing = fileSystem.listStatusIterator(folder);
        while (entries.size() < ENTRIES_PER_FOLDER && listing.hasNext()) {
            FileStatus entry = listing.next();
            if (isWanted.test(entry.getPath().getName())) {
                entries.add(entry);
            }
        }
    }

    /** Hadoop's local listing would ask for the status of every entry before it gives the first. */
    private void addLocalEntries(List<FileStatus> entries) {
        File[] all = new File(folder.toUri().getPath()).listFiles((parent, name) -> isWanted.test(name));
        Stream.of(Objects.requireNonNullElse(all, new File[0]))
                .limit(ENTRIES_PER_FOLDER)
                .map(file -> new FileStatus(
                        file.length(),
                        file.isDirectory(),
                        1,
                        0,
                        file.lastModified(),
                        new Path("file", null, file.getPath())))
                .forEach(entries::add);
    }
}
