package io.evenjoin.cli.verify;

import static io.evenjoin.cli.duckdb.DuckDb.literal;

import io.evenjoin.cli.table.Concurrently;
import io.evenjoin.cli.table.TableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;

/** Some files of a table, where DuckDB can read them: in place, or copied from HDFS. */
record ParquetScan(TableFiles table, List<Path> paths) {
    private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";
    private static final String DATE = "\\d{4}-\\d\\d-\\d\\d";
    private static final List<PartitionType> PARTITION_TYPES = List.of(
            new PartitionType("BIGINT", "[+-]?\\d{1,18}"),
            new PartitionType("DECIMAL(38, 0)", "[+-]?\\d{1,38}"),
            new PartitionType("DOUBLE", "[+-]?\\d*\\.?\\d+([eE][+-]?\\d+)?"),
            new PartitionType("DATE", DATE),
            new PartitionType("TIMESTAMPTZ", DATE + "(( |%20)\\d\\d((:|%3A)\\d\\d){2}(\\.\\d)?)?"));

    private record PartitionType(String name, String pattern) {}

    static ParquetScan of(TableFiles table, List<FileStatus> files, Path scratch) throws IOException {
        if (table.isLocal()) {
            return new ParquetScan(
                    table,
                    files.stream()
                            .map(file -> Path.of(file.getPath().toUri().getPath()))
                            .toList());
        }
        Path copies = Files.createTempDirectory(scratch, "copies");
        return new ParquetScan(table, Concurrently.map(files, file -> copy(table, file, copies)));
    }

    /** The columns in the files themselves. */
    String stored() {
        return "read_parquet(" + pathList() + ", union_by_name = true, hive_partitioning = false)";
    }

    /** Those, and the columns in folder names. */
    String partitioned() {
        String types = table.partitionColumns().stream()
                .map(column -> literal(column) + ": " + literal(partitionType(column)))
                .collect(Collectors.joining(", "));
        return types.isEmpty()
                ? stored()
                : "read_parquet(" + pathList() + ", union_by_name = true, hive_types = {" + types + "})";
    }

    void deleteCopies() throws IOException {
        if (!table.isLocal()) {
            for (Path copy : paths) {
                Files.delete(copy);
            }
        }
    }

    private String pathList() {
        return paths.stream()
                .map(path -> literal(path.toString().replaceAll("[*?\\[]", "[$0]")))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    /** The narrowest type that all of the column's folder names fit, as Spark has it. */
    private String partitionType(String column) {
        List<String> values = table.files().stream()
                .flatMap(file -> table.foldersOf(file).stream())
                .filter(folder -> folder.startsWith(column + "=") && !folder.endsWith("=" + NULL_PARTITION))
                .map(folder -> folder.substring(column.length() + 1))
                .toList();
        return PARTITION_TYPES.stream()
                .filter(type -> values.stream().allMatch(value -> value.matches(type.pattern())))
                .map(PartitionType::name)
                .findFirst()
                .orElse("VARCHAR");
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
