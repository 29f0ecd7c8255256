package io.evenjoin.storage.table;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RunningJobs;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.InputParquetFile;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.Footer;

/** Draws the footers of a few files from a table's partitions, apart from the one that a job writes. */
public final class OtherPartitions {
    private static final int ENOUGH_FOOTERS = 8;

    /** Of one folder, with those that are not Parquet. */
    private static final int MAX_FILES = 32;

    private final Configuration hadoop;
    private final FileSystem fileSystem;
    private final Path own;
    private final List<Footer> footers = new ArrayList<>();

    private OtherPartitions(Configuration hadoop, Path own) throws IOException {
        this.hadoop = hadoop;
        this.own = own;
        fileSystem = own.getFileSystem(hadoop);
    }

    /**
     * In a new table, they are of files that running jobs have staged. So if two jobs ask just before they commit, at least
     * one sees the other's.
     *
     * @param own the job's partition, which like the table is a qualified folder
     */
    public static List<Footer> sample(Configuration hadoop, Path table, Path own) {
        try {
            OtherPartitions others = new OtherPartitions(hadoop, own);
            others.addCommitted(table);
            if (others.footers.isEmpty()) {
                others.addStagedUnder(table);
                // A job may have committed between the two listings.
                others.addCommitted(table);
            }
            return others.footers;
        } catch (IOException failure) {
            throw StorageFailure.opening(table, failure);
        }
    }

    private void addCommitted(Path table) throws IOException {
        for (Path folder = own; folder.depth() > table.depth(); folder = folder.getParent()) {
            String partition = folder.getName();
            add(folder.getParent(), name -> name.contains("=") && !name.equals(partition));
        }
    }

    private void addStagedUnder(Path folder) throws IOException {
        for (FileStatus entry : foldersIn(folder)) {
            String name = entry.getPath().getName();
            Optional<String> output = RunningJobs.outputOf(name);
            if (output.isEmpty() && TableTimestamps.isPartition(entry.getPath())) {
                addStagedUnder(entry.getPath());
            } else if (output.isPresent()
                    && !(folder.equals(own.getParent()) && output.get().equals(own.getName()))
                    && RunningJobs.isAlive(Store.at(folder.toUri(), () -> hadoop), name)) {
                addStagedIn(entry.getPath());
            }
        }
    }

    /** A job's files lie below hidden folders, which a sample skips. */
    private void addStagedIn(Path folder) throws IOException {
        add(folder, any -> true);
        for (FileStatus entry : foldersIn(folder)) {
            if (!TableFiles.isVisible(entry.getPath().getName())) {
                addStagedIn(entry.getPath());
            }
        }
    }

    private void add(Path folder, Predicate<String> entries) throws IOException {
        FileSample sample = new FileSample(fileSystem, folder, entries);
        for (int files = 0; files < MAX_FILES && footers.size() < ENOUGH_FOOTERS; files++) {
            Optional<FileStatus> file = sample.next();
            if (file.isEmpty()) {
                return;
            }
            footerOf(file.get()).ifPresent(footers::add);
        }
    }

    private Optional<Footer> footerOf(FileStatus file) throws IOException {
        try {
            return InputParquetFile.inspect(
                            new InputFile(file.getPath().toUri(), file.getLen()),
                            hadoop,
                            footer -> footer.withStatistics())
                    .map(footer -> new Footer(file.getPath(), footer));
        } catch (EvenJoinException goneOrForbiddenOrNotParquet) {
            return Optional.empty();
        } catch (UncheckedIOException failure) {
            if (StorageFailure.deniedInput(file.getPath(), failure).isEmpty()) {
                throw failure.getCause();
            }
            return Optional.empty();
        }
    }

    private List<FileStatus> foldersIn(Path folder) throws IOException {
        try {
            return Stream.of(fileSystem.listStatus(folder))
                    .filter(FileStatus::isDirectory)
                    .toList();
        } catch (IOException failure) {
            if (failure instanceof FileNotFoundException
                    || StorageFailure.deniedInput(folder, failure).isPresent()) {
                return List.of();
            }
            throw failure;
        }
    }
}
