package io.evenjoin.cli;

import io.evenjoin.reference.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** A folder for the tables {@code left} and {@code right} and the result {@code out}, written and read by DuckDB. */
public record Workspace(Path folder) {
    public Path path(String name) {
        return folder.resolve(name);
    }

    public Path out() {
        return path("out");
    }

    /** Writes a query's rows to a file such as {@code left/1.parquet}. */
    public Workspace write(String file, String query) throws IOException, SQLException {
        Files.createDirectories(path(file).getParent());
        try (DuckDb duckDb = new DuckDb(folder)) {
            duckDb.execute(
                    "COPY (" + query + ") TO " + DuckDb.literal(path(file).toString()) + " (FORMAT parquet)");
        }
        return this;
    }

    public Workspace tables(String left, String right) throws IOException, SQLException {
        return write("left/1.parquet", left).write("right/1.parquet", right);
    }

    public Run join(String... options) {
        return Run.of("join", path("left"), path("right"), "--out", out(), "--master", "local[3]", List.of(options));
    }

    public Run verify(String... options) {
        return Run.of("verify", out(), List.of(options));
    }

    /** The result's rows, as "1 a null". */
    public List<String> rows() throws IOException, SQLException {
        return query("FROM result").stream().map(row -> String.join(" ", row)).toList();
    }

    /** The result's columns, as "id BIGINT". */
    public List<String> columns() throws IOException, SQLException {
        return query("DESCRIBE result").stream()
                .map(column -> column.get(0) + " " + column.get(1))
                .toList();
    }

    private List<List<String>> query(String sql) throws IOException, SQLException {
        try (DuckDb duckDb = new DuckDb(folder)) {
            duckDb.execute("CREATE VIEW result AS FROM read_parquet(" + DuckDb.literal(out() + "/*.parquet") + ")");
            return duckDb.query(sql);
        }
    }
}
