package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Side;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Checks a result against DuckDB. Rows are compared as text, which tells -0.0 from 0.0 where
 * equality would not.
 */
final class Reference {
    private Reference() {}

    static void check(Tables tables, Query query, List<Path> files) {
        check(
                tables,
                query,
                files.stream()
                        .map(file -> "'" + file + "'")
                        .collect(Collectors.joining(", ", "FROM read_parquet([", "])")));
    }

    /** @param found a query for the result's rows */
    static void check(Tables tables, Query query, String found) {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            load(tables, duckDb);
            assertThat(columns(duckDb, found)).isEqualTo(columns(duckDb, query.sql()));
            String expected = query.isReport() ? query.sql() : ofTexts(duckDb, query);
            assertThat(excess(duckDb, expected, found)).as("missing rows").isEmpty();
            assertThat(excess(duckDb, found, expected)).as("extra rows").isEmpty();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    static long rows(Tables tables, Query query) {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            load(tables, duckDb);
            return Long.parseLong(
                    texts(duckDb, "SELECT count(*) FROM (" + query.sql() + ")").get(0));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void load(Tables tables, Statement duckDb) throws SQLException {
        duckDb.execute("SET threads = 1");
        for (Side side : Side.values()) {
            duckDb.execute("CREATE TABLE %s AS FROM '%s/*.parquet'".formatted(side.of("l", "r"), tables.path(side)));
        }
    }

    /** Turns values to text before the join, which may show one side's nested key for both, whatever its zeros' signs. */
    private static String ofTexts(Statement duckDb, Query query) throws SQLException {
        for (String table : List.of("l", "r")) {
            duckDb.execute("CREATE OR REPLACE TABLE %1$s AS SELECT *, COLUMNS(*)::VARCHAR AS 'text_\\0' FROM %1$s"
                    .formatted(table));
        }
        String select = query.select().replaceAll("\\b[lr]_", "text_$0").replace("*", "COLUMNS('^text_')");
        return new Query(query.type(), query.on(), select, query.filters()).sql();
    }

    private static List<String> columns(Statement duckDb, String rows) throws SQLException {
        return texts(duckDb, "SELECT column_name || ' ' || column_type FROM (DESCRIBE " + rows + ")");
    }

    private static List<String> excess(Statement duckDb, String rows, String otherRows) throws SQLException {
        return texts(duckDb, """
                SELECT left(t::VARCHAR, 1000) FROM (
                  SELECT COLUMNS(*)::VARCHAR FROM (%s) EXCEPT ALL SELECT COLUMNS(*)::VARCHAR FROM (%s)) t LIMIT 3
                """.formatted(rows, otherRows));
    }

    private static List<String> texts(Statement duckDb, String sql) throws SQLException {
        List<String> texts = new ArrayList<>();
        try (ResultSet rows = duckDb.executeQuery(sql)) {
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
        }
        return texts;
    }
}
