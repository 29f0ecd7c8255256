package io.evenjoin.harness.faults.client;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Replaces the two columns whose values may rightly differ between runs by what must not differ. */
final class RunDependentColumns {
    /** A sum of cents, added up as doubles in any order. */
    private static final String ROUNDED = "SELECT * REPLACE (round(total, 2) AS total) FROM (%s)";

    /** Both counts equal the number of clicks only if each click has one id, and each id one click. */
    private static final String COUNTED = """
            WITH numbered AS (%s)
            SELECT * REPLACE ((
              SELECT [count(DISTINCT row_id), count(DISTINCT (row_id, click_id))] FROM numbered WHERE click_id IS NOT NULL
            ) AS row_id), row_id IS NULL AS unnumbered
            FROM numbered""";

    private RunDependentColumns() {}

    static String normalize(Statement statement, String query) throws SQLException {
        List<String> columns = new ArrayList<>();
        try (ResultSet column = statement.executeQuery("DESCRIBE " + query)) {
            while (column.next()) {
                columns.add(column.getString("column_name"));
            }
        }
        String rounded = columns.contains("total") ? ROUNDED.formatted(query) : query;
        return columns.contains("row_id") ? COUNTED.formatted(rounded) : rounded;
    }
}
