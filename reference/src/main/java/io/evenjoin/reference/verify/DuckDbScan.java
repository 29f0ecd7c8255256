package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.PartitionType;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;

/**
 * Builds the SQL that reads some files of a table. Local files are read in place, and others are first copied to a
 * local folder.
 */
record DuckDbScan(TableFiles table, List<Path> paths) {
    static DuckDbScan of(TableFiles table, List<FileStatus> files, Path scratch) throws IOException {
        if (table.isLocal()) {
            return new DuckDbScan(table, files.stream().map(DuckDbScan::local).toList());
        }
        Path copies = Files.createTempDirectory(scratch, "copies");
        return new DuckDbScan(table, Concurrently.map(files, file -> copy(table, file, copies)));
    }

    /** What {@link DuckDb#confine} must allow for these files. It checks a pattern, and then the file that it finds. */
    static List<String> namesOf(Stream<FileStatus> files) {
        return files.filter(file -> file.getPath().toUri().getScheme().equals("file"))
                .map(DuckDbScan::local)
                .flatMap(path -> Stream.of(path.toString(), pattern(path)))
                .distinct()
                .toList();
    }

    /** A table expression of the columns that the files store. */
    String stored(DuckDb duckDb) throws SQLException {
        return "(SELECT * %s FROM %s)".formatted(instants(duckDb), allRows("hive_partitioning = false"));
    }

    /** A table expression of the stored columns and the partition columns, which are those of the whole table. */
    String partitioned(DuckDb duckDb, List<PartitionColumn> columns) throws SQLException {
        if (columns.isEmpty()) {
            return stored(duckDb);
        }
        Map<String, String> storedTypes = duckDb.describe("FROM " + stored(duckDb));
        String names = columns.stream()
                .map(column -> identifier(column.escapedName()) + " AS " + identifier(column.name()))
                .collect(Collectors.joining(", "));
        String types = columns.stream()
                .map(column -> literal(column.escapedName()) + ": " + literal(typeOf(column, storedTypes)))
                .collect(Collectors.joining(", "));
        return "(SELECT * %s FROM (SELECT * RENAME (%s) FROM %s))"
                .formatted(instants(duckDb), names, allRows("hive_types = {" + types + "}"));
    }

    void deleteCopies() throws IOException {
        if (!table.isLocal()) {
            for (Path copy : paths) {
                Files.delete(copy);
            }
        }
    }

    /** No filter passes the OFFSET, so the reader skips nothing by a file's statistics. */
    private String allRows(String option) {
        return "(FROM read_parquet(%s, union_by_name = true, %s) OFFSET 0)".formatted(pathList(), option);
    }

    private String instants(DuckDb duckDb) throws SQLException {
        return Int96Columns.replacement(duckDb, pattern(paths.get(0)));
    }

    private String pathList() {
        return paths.stream().map(path -> literal(pattern(path))).collect(Collectors.joining(", ", "[", "]"));
    }

    /**
     * DuckDB's patterns take a backslash for a slash, and cannot escape it. But one that matches nothing is tried as a
     * plain name.
     */
    private static String pattern(Path path) {
        String name = path.toString();
        return name.contains("\\") ? name : name.replaceAll("[*?\\[]", "[$0]");
    }

    private static Path local(FileStatus file) {
        return Path.of(file.getPath().toUri().getPath());
    }

    private static String typeOf(PartitionColumn column, Map<String, String> storedTypes) {
        return ColumnNames.find(column.name(), storedTypes.keySet())
                .map(storedTypes::get)
                .orElse(
                        column.type() == PartitionType.TIMESTAMP
                                ? "TIMESTAMPTZ"
                                : column.type().name());
    }

    private static Path copy(TableFiles table, FileStatus file, Path copies) throws IOException {
        Path folder = Files.createDirectories(copies.resolve(String.join("/", table.foldersOf(file))));
        Path copy = folder.resolve(file.getPath().getName());
        try (InputStream bytes = table.fileSystem().open(file.getPath())) {
            Files.copy(bytes, copy);
        }
        return copy;
    }
}
