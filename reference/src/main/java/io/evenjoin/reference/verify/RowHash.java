package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.OutputColumn;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Builds the SQL of a 64-bit hash of one side's columns of a result row.
 *
 * @param types for each of that side's columns, in order, a type that holds both the input's and the result's values
 */
record RowHash(Side side, Map<OutputColumn, String> types) {
    private static final Pattern HASHED_DIRECTLY = Pattern.compile(
            "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\\((\\d|1[0-8]),\\d+\\)|VARCHAR|BLOB|DATE|TIMESTAMP[A-Z_ ]*");

    /**
     * Builds a side's hash. Input and result may store a column as different types, as with unsigned numbers, so both
     * are widened to a common one.
     */
    static RowHash forSide(DuckDb duckDb, ReferenceSide side, List<OutputColumn> columns) throws SQLException {
        Map<OutputColumn, String> types = new LinkedHashMap<>();
        for (OutputColumn column : columns) {
            if (column.side() == side.side()) {
                String both = "SELECT %s AS value FROM %s UNION ALL SELECT %s FROM %s"
                        .formatted(
                                identifier(column.source()),
                                side.view(),
                                identifier(column.name()),
                                ResultScan.FIRST_FILE);
                types.put(column, duckDb.describe(both).get("value"));
            }
        }
        return new RowHash(side.side(), types);
    }

    String ofInputRow() {
        return of(column -> identifier(column.source()));
    }

    String ofResultRow() {
        return of(column -> identifier(column.name()));
    }

    String ofPadding() {
        return of(column -> "NULL");
    }

    /** DuckDB combines columns with little more than XOR, so the whole is hashed once more. */
    private String of(Function<OutputColumn, String> value) {
        return types.entrySet().stream()
                .map(column -> ", " + hashArguments(value.apply(column.getKey()), column.getValue()))
                .collect(Collectors.joining("", "hash(hash('" + side + "'", "))"));
    }

    /**
     * The arguments to hash for one value. DuckDB's hash confuses -0.0 with 0.0, an empty list with null, and a 128-bit
     * -1 with 0, so such types add their sign or are hashed as text.
     */
    private static String hashArguments(String value, String type) {
        String typed = "CAST(" + value + " AS " + type + ")";
        if (type.equals("DOUBLE") || type.equals("FLOAT")) {
            return typed + ", signbit(" + typed + ") AND NOT isnan(" + typed + ")";
        }
        return HASHED_DIRECTLY.matcher(type).matches() ? typed : typed + "::VARCHAR";
    }
}
