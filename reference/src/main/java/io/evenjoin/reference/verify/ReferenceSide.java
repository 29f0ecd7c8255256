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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * One input of the join, as a view in DuckDB.
 *
 * @param types the type of each column, in order
 */
record ReferenceSide(Side side, TableFiles table, Map<String, String> types) {
    static ReferenceSide create(DuckDb duckDb, Side side, DuckDbScan scan) throws SQLException {
        // DuckDB would also make columns of folder names above the table's own.
        List<String> names =
                new ArrayList<>(duckDb.describe("FROM " + scan.stored(duckDb)).keySet());
        for (PartitionColumn column : scan.table().partitionColumns()) {
            if (ColumnNames.find(column.name(), names).isEmpty()) {
                names.add(column.name());
            }
        }
        String columns = names.stream()
                .map(name -> identifier(name) + " AS " + identifier(name))
                .collect(Collectors.joining(", "));
        duckDb.execute("CREATE VIEW " + viewOf(side) + " AS SELECT " + columns + " FROM " + scan.partitioned(duckDb));
        return new ReferenceSide(side, scan.table(), duckDb.describe("FROM " + viewOf(side)));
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

    private String typeOf(String name) {
        return types.get(ColumnNames.require(name, side, types.keySet()));
    }

    private static String viewOf(Side side) {
        return ColumnNames.qualifier(side) + "_input";
    }
}
