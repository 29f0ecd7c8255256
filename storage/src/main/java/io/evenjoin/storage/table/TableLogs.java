package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Refuses files of Delta Lake, Hudi, Iceberg and Spark's streaming sink as a plain table. Their folders also hold files
 * that have been removed or were never committed. The log may lie above the input, as for a partition, or below it.
 */
public final class TableLogs {
    private static final List<String> LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");

    private static final String ICEBERG_LOG = "metadata";
    private static final Pattern ICEBERG_VERSION =
            Pattern.compile("(v\\d+|\\d+-[-\\p{XDigit}]+)(\\.\\w+)?\\.metadata\\.json.*");

    private TableLogs() {}

    public static void requireNone(TableFiles table) throws IOException {
        FileSystem files = table.fileSystem();
        Set<Path> folders = new LinkedHashSet<>();
        for (FileStatus file : table.files()) {
            addWithAncestors(file.getPath().getParent(), folders);
        }
        if (table.isLocal()) {
            // Any of them may be a link into such a table, and so may an input that is a single file.
            for (Path folder : List.copyOf(folders)) {
                addWithAncestors(Location.of(folder, files.getConf()).path(), folders);
            }
            addWithAncestors(Location.of(table.root(), files.getConf()).path().getParent(), folders);
        }
        Optional<Path> log = Concurrently.map(List.copyOf(folders), folder -> logOf(folder, table, folders)).stream()
                .flatMap(Optional::stream)
                .findFirst();
        if (log.isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    table.root() + " is not plain Parquet: only " + log.get() + " knows which files count.",
                    "Export the table as plain Parquet, or join it in a Spark that can read it."
                            + " Name an Iceberg table as iceberg:NAME.");
        }
    }

    private static void addWithAncestors(Path folder, Set<Path> folders) {
        if (folder != null && folders.add(folder)) {
            addWithAncestors(folder.getParent(), folders);
        }
    }

    private static Optional<Path> logOf(Path folder, TableFiles table, Set<Path> folders) throws IOException {
        try {
            for (String log : LOGS) {
                if (mayHave(folder, log, table) && isFolder(new Path(folder, log), table)) {
                    return Optional.of(new Path(folder, log));
                }
            }
            Path metadata = new Path(folder, ICEBERG_LOG);
            boolean mayExist = folders.contains(metadata) || mayHave(folder, ICEBERG_LOG, table);
            return mayExist && isFolder(metadata, table) && hasIcebergVersion(metadata, table)
                    ? Optional.of(metadata)
                    : Optional.empty();
        } catch (IOException failure) {
            // A user may be allowed into only a part of a bucket.
            if (failure instanceof AccessDeniedException
                    || StorageFailure.deniedInput(folder, failure).isPresent()) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** A local listing lacks the names that could not be looked at. */
    private static boolean mayHave(Path folder, String name, TableFiles table) {
        return table.isLocal() || table.listing().mayHaveHidden(folder, name);
    }

    /** Hadoop reports any failure of a local disk as a missing file, so Java is asked there. */
    private static boolean isFolder(Path path, TableFiles table) throws IOException {
        try {
            return table.isLocal()
                    ? Files.readAttributes(local(path), BasicFileAttributes.class)
                            .isDirectory()
                    : table.fileSystem().getFileStatus(path).isDirectory();
        } catch (NoSuchFileException | FileNotFoundException absent) {
            return false;
        }
    }

    private static boolean hasIcebergVersion(Path metadata, TableFiles table) throws IOException {
        try (Stream<String> names = table.isLocal()
                ? Files.list(local(metadata)).map(file -> file.toFile().getName())
                : Stream.of(table.fileSystem().listStatus(metadata))
                        .map(file -> file.getPath().getName())) {
            return names.anyMatch(ICEBERG_VERSION.asMatchPredicate());
        }
    }

    private static java.nio.file.Path local(Path path) {
        return java.nio.file.Path.of(path.toUri().getPath());
    }
}
