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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.schema.Type;

/**
 * Builds the SQL that reads some files of a table. Local files are read in place, and others are first copied to a
 * local folder. DuckDB guesses nothing: files of different shapes are read apart, and it is told the folders' values.
 */
record DuckDbScan(TableFiles table, List<Part> parts) {
    private static final String FILE = "#file";

    /** @param folders those between the table's root and the file */
    record Part(Path path, List<String> folders, FileShape shape) {}

    static DuckDbScan of(TableFiles table, List<FileStatus> files, Path scratch) throws IOException {
        return of(table, FileShape.ofAll(files, table.fileSystem().getConf()), scratch);
    }

    static DuckDbScan of(TableFiles table, Map<FileStatus, FileShape> files, Path scratch) throws IOException {
        Path copies = table.isLocal() ? scratch : Files.createTempDirectory(scratch, "copies");
        return new DuckDbScan(
                table,
                Concurrently.map(
                        List.copyOf(files.entrySet()),
                        file -> new Part(
                                table.isLocal() ? local(file.getKey()) : copy(table, file.getKey(), copies),
                                table.foldersOf(file.getKey()),
                                file.getValue())));
    }

    /** Without the files that have no rows, unless none has. */
    DuckDbScan withRows() {
        List<Part> some = parts.stream().filter(part -> part.shape().hasRows()).toList();
        return some.isEmpty() ? this : new DuckDbScan(table, some);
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
        return partitioned(duckDb, List.of());
    }

    /** A table expression of the stored columns and the partition columns, which are those of the whole table. */
    String partitioned(DuckDb duckDb, List<PartitionColumn> columns) throws SQLException {
        Map<FileShape, List<Part>> byShape =
                parts.stream().collect(Collectors.groupingBy(Part::shape, LinkedHashMap::new, Collectors.toList()));
        Set<String> names = new LinkedHashSet<>();
        StringJoiner rows = new StringJoiner(" UNION ALL BY NAME ", "(", ")");
        for (List<Part> alike : byShape.values()) {
            rows.add(query(duckDb, alike, columns.isEmpty() ? "false" : literal(FILE), names));
        }
        return columns.isEmpty()
                ? rows.toString()
                : withFolders(rows.toString(), duckDb.describe("FROM " + rows), columns);
    }

    void deleteCopies() throws IOException {
        if (!table.isLocal()) {
            for (Part copy : parts) {
                Files.delete(copy.path());
            }
        }
    }

    /** @param names the spellings of the columns so far, to which it adds */
    private static String query(DuckDb duckDb, List<Part> alike, String fileColumn, Set<String> names)
            throws SQLException {
        // No filter passes the OFFSET, so the reader skips nothing by a file's statistics.
        String rows = "FROM (FROM read_parquet([%s], hive_partitioning = false, filename = %s) OFFSET 0)"
                .formatted(
                        alike.stream()
                                .map(part -> literal(pattern(part.path())))
                                .collect(Collectors.joining(", ")),
                        fileColumn);
        SparkReading reading = new SparkReading(alike.get(0).shape().calendar());
        Iterator<Type> fields = alike.get(0).shape().columns().iterator();
        StringJoiner query = new StringJoiner(", ", "SELECT ", " " + rows);
        for (String own : duckDb.describe(rows).keySet()) {
            String name = ColumnNames.find(own, names).orElse(own);
            names.add(name);
            query.add((fields.hasNext() ? reading.of(fields.next(), identifier(own)) : identifier(own)) + " AS "
                    + identifier(name));
        }
        return query.toString();
    }

    private String withFolders(String rows, Map<String, String> storedTypes, List<PartitionColumn> columns) {
        Map<String, String> values = new LinkedHashMap<>();
        storedTypes.keySet().forEach(name -> values.put(name, "stored." + identifier(name)));
        values.remove(FILE);
        StringJoiner typed = new StringJoiner(", ");
        for (int level = 0; level < columns.size(); level++) {
            PartitionColumn column = columns.get(level);
            String type = typeOf(column, storedTypes);
            typed.add(parsed("col" + (level + 1), type) + " AS level" + level);
            values.put(
                    ColumnNames.find(column.name(), storedTypes.keySet()).orElse(column.name()),
                    "folders.level" + level);
        }
        return "(SELECT %s FROM %s stored LEFT JOIN (SELECT col0, %s FROM (VALUES %s)) folders ON stored.%s = folders.col0)"
                .formatted(
                        values.entrySet().stream()
                                .map(value -> value.getValue() + " AS " + identifier(value.getKey()))
                                .collect(Collectors.joining(", ")),
                        rows,
                        typed,
                        parts.stream()
                                .map(part -> pathAndValues(part, columns.size()))
                                .collect(Collectors.joining(", ")),
                        identifier(FILE));
    }

    /** DuckDB does not read the plus of a year after 9999. */
    private static String parsed(String text, String type) {
        return type.equals("BLOB")
                ? "encode(" + text + ")"
                : "CAST(%s AS %s)"
                        .formatted(type.matches("DATE|TIMESTAMP.*") ? "ltrim(" + text + ", '+')" : text, type);
    }

    private static String pathAndValues(Part part, int levels) {
        return part.folders().stream()
                .limit(levels)
                .map(folder ->
                        PartitionColumn.valueIn(folder).map(DuckDb::literal).orElse("NULL::VARCHAR"))
                .collect(Collectors.joining(", ", "(" + literal(part.path().toString()) + ", ", ")"));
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
