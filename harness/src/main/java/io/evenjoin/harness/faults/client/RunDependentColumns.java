package io.evenjoin.harness.faults.client;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Replaces the columns whose values may rightly differ between runs by what must not differ. */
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

    /** The count equals the number of clicks only if all the pairs of a click have the same one of its rows. */
    private static final String PICKED = """
            WITH picked AS (%s)
            SELECT * REPLACE ((SELECT count(DISTINCT (click_id, feed)) FROM picked) AS feed),
                feed = 0 OR feed = 1 AND click_id %% 10 = 0 AS is_of_its_click
            FROM picked""";

    private RunDependentColumns() {}

    static String normalize(Statement statement, String query) throws SQLException {
        List<String> columns = new ArrayList<>();
        try (ResultSet column = statement.executeQuery("DESCRIBE " + query)) {
            while (column.next()) {
                columns.add(column.getString("column_name"));
            }
        }
        String rounded = columns.contains("total") ? ROUNDED.formatted(query) : query;
        String picked = columns.contains("feed") ? PICKED.formatted(rounded) : rounded;
        return columns.contains("row_id") ? COUNTED.formatted(picked) : picked;
    }
}
