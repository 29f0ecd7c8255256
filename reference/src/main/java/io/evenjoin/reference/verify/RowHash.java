package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;

import io.evenjoin.reference.duckdb.DuckDb;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Builds the SQL of a 64-bit hash of some columns of a result row.
 *
 * @param seed sets it apart from the hashes of the other columns
 */
record RowHash(String seed, List<Value> values) {
    private static final Pattern HASHED_DIRECTLY = Pattern.compile(
            "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\\((\\d|1[0-8]),\\d+\\)|VARCHAR|BLOB|DATE|TIMESTAMP[A-Z_ ]*");

    /**
     * A column of the result, and how the inputs give it.
     *
     * @param type holds the values of both. They may differ in type, as with unsigned numbers.
     */
    record Value(String name, DuckDbExpression expression, String type) {
        static Value of(DuckDb duckDb, String name, DuckDbExpression expression, String tables) throws SQLException {
            String both = "SELECT %s AS value FROM %s UNION ALL SELECT %s FROM %s"
                    .formatted(expression.sql(), tables, identifier(name), ResultScan.FIRST_FILE);
            return new Value(name, expression, duckDb.describe(both).get("value"));
        }
    }

    String ofInputRow() {
        return of(value -> value.expression().sql());
    }

    String ofResultRow() {
        return of(value -> identifier(value.name()));
    }

    /** DuckDB combines columns with little more than XOR, so the whole is hashed once more. */
    private String of(Function<Value, String> sql) {
        return values.stream()
                .map(value -> ", " + hashArguments(sql.apply(value), value.type()))
                .collect(Collectors.joining("", "hash(hash('" + seed + "'", "))"));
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
