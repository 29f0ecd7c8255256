package io.evenjoin.harness.bench;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs SQL in a new DuckDB each time, so that it holds no memory while an engine is timed. */
record DuckDb(Path spillFolder) {
    /** The peer's process. The arguments are the spill folder and the SQL. */
    public static void main(String[] arguments) throws SQLException {
        new DuckDb(Path.of(arguments[0])).rows(arguments[1]);
    }

    static String scan(Object folder) {
        return "read_parquet('" + folder + "/*.parquet')";
    }

    Job.Table describe(Path folder) throws SQLException {
        List<Job.Field> fields = rows("DESCRIBE FROM " + scan(folder)).stream()
                .map(row -> new Job.Field(row.get(0), row.get(1)))
                .toList();
        return new Job.Table(folder.toString(), fields);
    }

    /** Runs the statements, and returns the last one's rows as text. */
    List<List<String>> rows(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET preserve_insertion_order = false; SET temp_directory = '" + spillFolder + "'");
            return statement.execute(sql) ? asText(statement.getResultSet()) : List.of();
        }
    }

    private static List<List<String>> asText(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
            }
            rows.add(row);
        }
        return rows;
    }
}
