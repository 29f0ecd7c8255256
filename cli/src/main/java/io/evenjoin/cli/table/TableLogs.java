package io.evenjoin.cli.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Refuses files of Delta Lake, Hudi, Iceberg and Spark's streaming sink as a plain table. Their folders also hold files
 * that have been removed or were never committed. The log may lie above the input, as for a partition, or below it.
 */
final class TableLogs {
    private static final List<String> LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");

    private TableLogs() {}

    static void requireNone(TableFiles table) throws IOException {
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
        Optional<Path> log = Concurrently.map(List.copyOf(folders), folder -> logOf(folder, table)).stream()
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

    private static Optional<Path> logOf(Path folder, TableFiles table) throws IOException {
        FileSystem files = table.fileSystem();
        try {
            for (String log : LOGS) {
                if (table.listing().mayHaveHidden(folder, log) && files.exists(new Path(folder, log))) {
                    return Optional.of(new Path(folder, log));
                }
            }
            return folder.getName().equals("data") ? icebergMetadata(folder.getParent(), files) : Optional.empty();
        } catch (IOException failure) {
            // A user may be allowed into only a part of a bucket.
            if (failure instanceof AccessDeniedException
                    || StorageFailure.deniedInput(folder, failure).isPresent()) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private static Optional<Path> icebergMetadata(Path table, FileSystem files) throws IOException {
        Path metadata = new Path(table, "metadata");
        return files.exists(metadata)
                        && files.listStatus(metadata, file -> file.getName().contains(".metadata.json")).length > 0
                ? Optional.of(metadata)
                : Optional.empty();
    }
}
