package io.evenjoin.reference.duckdb;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;

/** An embedded DuckDB, with a scratch folder that it spills to and that is deleted with it. */
public final class DuckDb implements AutoCloseable {
    /** A task's memory limit. It is outside the executor's heap, on a worker that may have only 4 GiB. */
    private static final String TASK_MEMORY = "1GB";

    private final Path scratch;
    private final Connection connection;
    private volatile Statement running;
    private volatile boolean cancelled;

    public DuckDb(Path scratchParent) throws IOException, SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
        scratch = Files.createTempDirectory(Files.createDirectories(scratchParent), "_evenjoin-");
        execute("SET temp_directory = " + literal(scratch.resolve("spill").toString()));
        execute("SET preserve_insertion_order = false; SET TimeZone = 'UTC'");
        // These answer from a file's statistics, which may be false.
        execute("SET disabled_optimizers = 'statistics_propagation,join_filter_pushdown,row_group_pruner'");
    }

    /** A DuckDB for one Spark task: one thread, and little memory. */
    public static DuckDb forTask() throws IOException, SQLException {
        DuckDb duckDb = new DuckDb(PathUtils.getTempDirectory());
        duckDb.execute("SET threads = 1");
        duckDb.limitMemory(TASK_MEMORY);
        return duckDb;
    }

    /** The first line of DuckDB's message, without the SQL that it goes on to quote. */
    public static String reason(SQLException failure) {
        return String.valueOf(failure.getMessage()).strip().lines().findFirst().orElse("");
    }

    public static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public Path scratch() {
        return scratch;
    }

    public void limitMemory(String size) {
        try {
            execute("SET memory_limit = " + literal(size));
        } catch (SQLException rejection) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "--memory '" + size + "' is not a size.", "Give one such as 8GB.", rejection);
        }
    }

    /** From now on, no statement can open other files than these and those in the scratch folder, or change a setting. */
    public void confine(Collection<String> files) throws SQLException {
        execute("SET allowed_directories = [" + literal(scratch.toString()) + "]");
        execute(files.stream().map(DuckDb::literal).collect(Collectors.joining(", ", "SET allowed_paths = [", "]")));
        execute("SET enable_external_access = false; SET lock_configuration = true");
    }

    public void execute(String sql) throws SQLException {
        try (Statement statement = begin()) {
            statement.execute(sql);
        }
    }

    /** Runs a query, and gives every value as text. */
    public List<List<String>> query(String sql) throws SQLException {
        try (Statement statement = begin();
                ResultSet result = statement.executeQuery(sql)) {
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

    public long queryLong(String sql) throws SQLException {
        return Long.parseLong(query(sql).get(0).get(0));
    }

    /** The type of each of a query's columns, by name and in order. */
    public Map<String, String> describe(String sql) throws SQLException {
        Map<String, String> types = new LinkedHashMap<>();
        query("DESCRIBE " + sql).forEach(column -> types.put(column.get(0), column.get(1)));
        return types;
    }

    /** Fails the running statement and all later ones. Any thread may call it. */
    public void cancel() {
        cancelled = true;
        try {
            running.cancel();
        } catch (SQLException alreadyFinished) {
            // Then the next statement fails instead.
        }
    }

    @Override
    public void close() throws SQLException, IOException {
        try {
            connection.close();
        } finally {
            PathUtils.deleteDirectory(scratch);
        }
    }

    private Statement begin() throws SQLException {
        if (cancelled) {
            throw new SQLException("Cancelled");
        }
        running = connection.createStatement();
        return running;
    }
}
