package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.Placeholder;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.TableFiles;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One input of the join, as a view in DuckDB.
 *
 * @param types the type of each column, in order
 */
record ReferenceSide(Side side, TableFiles table, Map<String, String> types) {
    /** @param shapes those of the scan's files. A file without rows gives a column's type only if no other has the column. */
    static ReferenceSide create(DuckDb duckDb, Side side, DuckDbScan scan, List<FileShape> shapes) throws SQLException {
        List<Path> withRows = IntStream.range(0, shapes.size())
                .filter(i -> shapes.get(i).hasRows())
                .mapToObj(scan.paths()::get)
                .toList();
        List<PartitionColumn> partitions = scan.table().partitionColumns();
        String rows =
                (withRows.isEmpty() ? scan : new DuckDbScan(scan.table(), withRows)).partitioned(duckDb, partitions);
        Map<String, String> found = duckDb.describe("FROM " + rows);
        // DuckDB would also make columns of folder names above the table's own.
        Map<String, String> types = duckDb.describe("FROM " + scan.stored(duckDb));
        for (PartitionColumn column : partitions) {
            if (ColumnNames.find(column.name(), types.keySet()).isEmpty()) {
                types.put(column.name(), found.get(column.name()));
            }
        }
        types.replaceAll((name, type) ->
                ColumnNames.find(name, found.keySet()).map(found::get).orElse(type));
        duckDb.execute("CREATE VIEW " + viewOf(side) + " AS " + withTypes(duckDb, rows, types));
        return new ReferenceSide(side, scan.table(), types);
    }

    /** A query that gives some of a table's files all the table's columns and types. */
    static String withTypes(DuckDb duckDb, String files, Map<String, String> types) throws SQLException {
        Set<String> present = duckDb.describe("FROM " + files).keySet();
        return types.entrySet().stream()
                .map(column -> "CAST(%s AS %s) AS %s"
                        .formatted(
                                ColumnNames.find(column.getKey(), present)
                                        .map(DuckDb::identifier)
                                        .orElse("NULL"),
                                column.getValue(),
                                identifier(column.getKey())))
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + files));
    }

    String view() {
        return viewOf(side);
    }

    /** A table of one row, in which every column is null. */
    String padding() {
        return types.entrySet().stream()
                .map(column -> "CAST(NULL AS " + column.getValue() + ") AS " + identifier(column.getKey()))
                .collect(Collectors.joining(", ", "(SELECT ", ") " + identifier(ColumnNames.qualifier(side))));
    }

    List<String> columns() {
        return List.copyOf(types.keySet());
    }

    /**
     * The SQL of a key column, for comparing. Spark compares a float with any other number as a double, and DuckDB
     * would not.
     */
    String key(String name) {
        return identifier(name) + (typeOf(name).equals("FLOAT") ? "::DOUBLE" : "");
    }

    /**
     * SQL that is null for a row with a {@code --never-match} value in a key, and otherwise true. As one more key, it
     * keeps such rows from matching.
     */
    String matchable(List<String> keys, List<String> placeholders) {
        return keys.stream()
                .flatMap(key ->
                        placeholders.stream().map(text -> " OR " + identifier(key) + " = " + value(text, typeOf(key))))
                .collect(Collectors.joining("", "CASE WHEN false", " THEN NULL ELSE true END"));
    }

    /** The SQL of a value, which is null if the type cannot hold it. */
    private static String value(String text, String type) {
        if (type.equals("BLOB")) {
            return "encode(" + literal(text) + ")";
        }
        // Spark reads seconds and milliseconds as microseconds.
        String widened = type.replaceFirst("^TIMESTAMP_M?S$", "TIMESTAMP");
        return exact(new Placeholder(text), widened)
                .map(exact -> "TRY_CAST(" + literal(exact) + " AS " + widened + ")")
                .orElse("NULL");
    }

    private static Optional<String> exact(Placeholder placeholder, String type) {
        if (type.matches("DECIMAL\\(\\d+,\\d+\\)")) {
            return placeholder.asExactNumber(Integer.parseInt(type.replaceAll(".*,|\\)", "")));
        }
        if (type.matches("U?(TINYINT|SMALLINT|INTEGER|BIGINT)")) {
            return placeholder.asExactNumber(0);
        }
        int digits = type.endsWith("_NS") ? 9 : 6;
        return switch (type) {
            case "VARCHAR", "JSON" -> Optional.of(placeholder.text());
            case "BOOLEAN" -> placeholder.asBoolean();
            case "FLOAT" -> placeholder.asFloat();
            case "DOUBLE" -> placeholder.asDouble();
            case "DATE" -> placeholder.asDate();
            case "TIME", "TIME_NS" -> placeholder.asTime(digits);
            case "TIMESTAMP", "TIMESTAMP_NS" -> placeholder.asLocalTimestamp(digits);
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS" -> placeholder.asInstant(digits);
            default -> Optional.empty();
        };
    }

    String typeOf(String name) {
        return types.get(ColumnNames.require(name, side, types.keySet()));
    }

    private static String viewOf(Side side) {
        return ColumnNames.qualifier(side) + "_input";
    }
}
