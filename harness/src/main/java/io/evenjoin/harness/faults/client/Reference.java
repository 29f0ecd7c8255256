package io.evenjoin.harness.faults.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.harness.digest.RowDigest;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.Request;
import io.evenjoin.harness.faults.history.SubmitMode;
import io.evenjoin.harness.faults.schedule.Query;
import io.evenjoin.harness.faults.schedule.Sql;
import io.evenjoin.harness.faults.schedule.Submission;
import io.evenjoin.harness.faults.schedule.Tables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes the two tables, and knows from DuckDB what each query over them must give. */
public final class Reference {
    private static final int FILES_PER_SCALE = 10;

    /** Each file takes a scan of its table. */
    private static final int MAX_FILES = 80;

    private static final String PLAIN_ROWS = "FROM read_parquet('DIR/**/*.parquet')";
    /** The view of docs/packed.md. */
    private static final String PACKED_ROWS = """
            FROM read_parquet('DIR/_flat-*.packed')
            UNION ALL BY NAME
            SELECT * EXCLUDE (evenjoin_product)
            FROM read_parquet('DIR/_left-*.packed') JOIN read_parquet('DIR/_right-*.packed') USING (evenjoin_product)""";

    private final Map<Query, Fingerprint> answers = new EnumMap<>(Query.class);

    private final Map<Query, Fingerprint> reports = new EnumMap<>(Query.class);

    /** Writes the tables to {@code folder/clicks} and {@code folder/impressions}. */
    public Reference(Path folder, long seed, int scale, Tables tables) throws IOException, SQLException {
        try (Connection duckDb = connect();
                Statement statement = duckDb.createStatement()) {
            makeTables(statement, folder, seed, scale, tables);
            for (Query query : Query.values()) {
                answers.put(query, fingerprint(statement, query.referenceSql()));
                if (query.suits(SubmitMode.REPORT)) {
                    reports.put(query, report(statement, query));
                }
            }
        }
    }

    public Request request(Submission submission) {
        Fingerprint answer = answer(submission.query());
        return new Request(
                submission.mode(),
                submission.out(),
                submission.overwrite(),
                submission.query().options(answer.rows()),
                submission.mode() == SubmitMode.REPORT ? reports.get(submission.query()) : answer);
    }

    Fingerprint answer(Query query) {
        return answers.get(query);
    }

    static Fingerprint fingerprint(Path result) throws IOException, SQLException {
        boolean packed;
        try (Stream<Path> files = Files.list(result)) {
            packed = files.anyMatch(file -> file.toString().endsWith(".packed"));
        }
        try (Connection duckDb = connect();
                Statement statement = duckDb.createStatement()) {
            return fingerprint(statement, (packed ? PACKED_ROWS : PLAIN_ROWS).replace("DIR", result.toString()));
        }
    }

    static void makeTables(Statement statement, Path folder, long seed, int scale, Tables tables)
            throws IOException, SQLException {
        statement.execute(script().replace("${SEED}", "" + seed).replace("${SCALE}", "" + scale) + tables.change());
        int files = Math.min(FILES_PER_SCALE * scale, MAX_FILES);
        export(statement, "FROM clicks WHERE", folder.resolve("clicks"), files, "zstd");
        export(statement, "FROM impressions WHERE", folder.resolve("impressions"), files, "zstd");
    }

    static Fingerprint fingerprint(Statement statement, String rows) throws SQLException {
        String query = RunDependentColumns.normalize(statement, rows);
        List<String> columns = new ArrayList<>();
        try (ResultSet described = statement.executeQuery("DESCRIBE " + query)) {
            while (described.next()) {
                columns.add("#" + (columns.size() + 1));
            }
        }
        String sql = """
                SELECT count(*),
                       (SELECT string_agg(column_name || ' ' || column_type, ', ') FROM (DESCRIBE %s)),
                       coalesce(sum(%s), 0)
                FROM (%s)""".formatted(query, RowDigest.of(columns.stream()), query);
        try (ResultSet row = statement.executeQuery(sql)) {
            row.next();
            return new Fingerprint(row.getLong(1), row.getString(2), row.getString(3));
        }
    }

    private static Fingerprint report(Statement statement, Query query) throws SQLException {
        statement.execute("CREATE OR REPLACE VIEW joined AS " + query.referenceSql());
        return report(statement, Sql.report(query.how()));
    }

    static Fingerprint report(Statement statement, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (ResultSet row = statement.executeQuery(sql)) {
            while (row.next()) {
                rows.add(row.getString(1));
            }
        }
        return Fingerprint.ofReport(rows);
    }

    /** @param rowsWhere a query up to the last condition of its WHERE, which then picks each file's rows */
    static void export(Statement statement, String rowsWhere, Path table, int files, String codec)
            throws IOException, SQLException {
        Files.createDirectories(table);
        for (int file = 0; file < files; file++) {
            statement.execute("COPY (%s rowid // 1000 %% %d = %d) TO '%s/%d.parquet' (COMPRESSION %s)"
                    .formatted(rowsWhere, files, file, table, file, codec));
        }
    }

    /** DuckDB takes every core, unless the cluster under test runs on this machine too. */
    static Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:duckdb:" + (Boolean.getBoolean("evenjoin.isolated") ? ";threads=2" : ""));
    }

    private static String script() throws IOException {
        try (InputStream script = Reference.class.getResourceAsStream("tables.sql")) {
            return new String(script.readAllBytes(), UTF_8);
        }
    }
}
