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
            "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\\((\\d|1[0-8]),\\d+\\)|DATE|TIMESTAMP[A-Z_ ]*");

    /**
     * A column of the result, and how the inputs give it.
     *
     * @param type the one in which both are compared. They may differ in type, as with unsigned numbers.
     * @param isCopied whether the inputs store it. If not, Spark may have computed it in a finer type than DuckDB's.
     */
    record Value(String name, DuckDbExpression expression, String type, boolean isCopied) {
        static Value copied(DuckDb duckDb, String name, DuckDbExpression source, String tables) throws SQLException {
            return new Value(name, source, commonType(duckDb, name, source, tables), true);
        }

        static Value computed(DuckDb duckDb, String name, DuckDbExpression value, String tables) throws SQLException {
            return new Value(name, value, commonType(duckDb, name, value, tables), false);
        }

        private static String commonType(DuckDb duckDb, String name, DuckDbExpression expression, String tables)
                throws SQLException {
            String both = "SELECT %s AS value FROM %s UNION ALL SELECT %s FROM %s"
                    .formatted(expression.sql(), tables, identifier(name), ResultScan.FIRST_FILE);
            return duckDb.describe(both).get("value");
        }
    }

    String ofInputRow() {
        return of(
                value -> value.expression().sql(),
                value -> loss(value.expression().sql(), value.type(), 1));
    }

    String ofResultRow() {
        return of(
                value -> identifier(value.name()),
                value -> value.isCopied() ? loss(identifier(value.name()), value.type(), 2) : "0");
    }

    /** DuckDB combines columns with little more than XOR, so the whole is hashed once more. */
    private String of(Function<Value, String> sql, Function<Value, String> loss) {
        String losses = values.stream()
                .map(value -> ", " + loss.apply(value))
                .collect(Collectors.joining("", "greatest(0", ")::INTEGER"));
        return values.stream()
                .map(value -> ", " + hashArguments(sql.apply(value), value.type()))
                .collect(Collectors.joining("", "hash(hash('" + seed + "', " + losses, "))"));
    }

    /**
     * The SQL of 0 if the cast to the common type keeps a value, and otherwise of the mark. DuckDB's common type of
     * BIGINT and FLOAT is FLOAT, in which a rounded value would equal the true one. So the marks of the two differ.
     */
    private static String loss(String value, String type, int mark) {
        return ("CASE WHEN typeof(%1$s) = %2$s THEN 0"
                        + " WHEN TRY(cast_to_type(CAST(%1$s AS %3$s), %1$s)) IS NOT DISTINCT FROM %1$s THEN 0 ELSE %4$d END")
                .formatted(value, DuckDb.literal(type), type, mark);
    }

    /**
     * The arguments to hash for one value. DuckDB's hash confuses -0.0 with 0.0, an empty list with null, and a 128-bit
     * -1 with 0, so such types add their sign or are hashed as text. Its hash of text confuses similar values as often
     * as once in 256, so text goes through MD5.
     */
    private static String hashArguments(String value, String type) {
        String typed = "CAST(" + value + " AS " + type + ")";
        if (type.equals("DOUBLE") || type.equals("FLOAT")) {
            return typed + ", signbit(" + typed + ") AND NOT isnan(" + typed + ")";
        }
        return HASHED_DIRECTLY.matcher(type).matches()
                ? typed
                : "(md5_number(" + typed + (type.equals("BLOB") ? "" : "::VARCHAR") + ") >> 64)::UBIGINT";
    }
}
