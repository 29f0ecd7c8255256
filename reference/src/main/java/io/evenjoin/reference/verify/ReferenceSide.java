package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.Placeholder;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.TableFiles;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One input of the join, as a view in DuckDB.
 *
 * @param types the type of each column, in order
 */
record ReferenceSide(Side side, TableFiles table, Map<String, String> types) {
    /** Arrow's null type, at any depth. As in the job, it becomes INTEGER. */
    private static final String NULL_TYPE = "\"NULL\"(?=$|[\\[,)])";

    /** A file without rows gives a column's type only if no other has the column. */
    static ReferenceSide create(DuckDb duckDb, Side side, DuckDbScan scan) throws SQLException {
        List<PartitionColumn> partitions = scan.table().partitionColumns();
        String rows = scan.withRows().partitioned(duckDb, partitions);
        Map<String, String> found = duckDb.describe("FROM " + rows);
        Map<String, String> types = duckDb.describe("FROM " + scan.stored(duckDb));
        for (PartitionColumn column : partitions) {
            if (ColumnNames.find(column.name(), types.keySet()).isEmpty()) {
                types.put(column.name(), found.get(column.name()));
            }
        }
        types.replaceAll((name, type) -> ColumnNames.find(name, found.keySet())
                .map(found::get)
                .orElse(type)
                .replaceAll(NULL_TYPE, "INTEGER"));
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

    /** The same in the type of both sides. A time beyond the range of nanoseconds becomes null. */
    String key(String name, String type) {
        return (type.endsWith("_NS") ? "TRY_CAST(" : "CAST(") + key(name) + " AS " + type + ")";
    }

    /**
     * SQL that is null for a row with such a time or a {@code --never-match} value in a key, and otherwise true. As one more key, it
     * keeps such rows from matching.
     */
    String matchable(List<String> keys, List<String> keyTypes, List<String> placeholders) {
        Stream<String> outOfRange = IntStream.range(0, keys.size())
                .filter(i -> keyTypes.get(i).endsWith("_NS"))
                .mapToObj(i -> " OR " + identifier(keys.get(i)) + " IS NOT NULL AND "
                        + key(keys.get(i), keyTypes.get(i)) + " IS NULL");
        Stream<String> named = keys.stream()
                .flatMap(key ->
                        placeholders.stream().map(text -> " OR " + identifier(key) + " = " + value(text, typeOf(key))));
        return Stream.concat(outOfRange, named)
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
