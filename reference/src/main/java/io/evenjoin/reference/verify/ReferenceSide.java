package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.TableFiles;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
                new ArrayList<>(duckDb.describe("FROM " + scan.stored()).keySet());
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

    /**
     * The SQL of a value, which is null if the type cannot hold it. A cast to an exact number would round it to a
     * different key.
     */
    private static String value(String text, String type) {
        if (type.matches("DECIMAL.*|U?(TINYINT|SMALLINT|INTEGER|BIGINT)")) {
            return text.strip().matches("[+-]?\\d+(\\.\\d+)?") ? text : "NULL";
        }
        return "TRY_CAST(" + literal(text) + " AS " + type + ")";
    }

    private String typeOf(String name) {
        return types.get(ColumnNames.require(name, side, types.keySet()));
    }

    private static String viewOf(Side side) {
        return ColumnNames.qualifier(side) + "_input";
    }
}
