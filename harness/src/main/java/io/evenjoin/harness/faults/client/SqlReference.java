package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.schedule.Sql;
import io.evenjoin.harness.faults.schedule.Tables;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Makes the tables of {@code faults sql}, and knows from DuckDB what a statement over them must give. */
public record SqlReference(Path folder) {
    /** The versions of the table of clicks. The last three are not compressed, so equal layouts have equal lengths. */
    public enum Clicks {
        USUAL,
        ORIGINAL,
        SAME_LENGTH,
        SHORTER
    }

    private static final int FILES = 12;

    public void makeTables(long seed, int scale, Tables tables) throws IOException, SQLException {
        try (Connection duckDb = Reference.connect();
                Statement statement = duckDb.createStatement()) {
            Reference.makeTables(statement, folder, seed, scale, tables);
            statement.execute(
                    "COPY (%s) TO '%s' (FORMAT parquet, PARTITION_BY day)".formatted(Sql.OLD_ROWS, oldRows()));
            String renumbered = "SELECT * REPLACE (click_id + 1000000000 AS click_id) FROM clicks WHERE ";
            export(statement, Clicks.ORIGINAL, "FROM clicks WHERE ");
            export(statement, Clicks.SAME_LENGTH, renumbered);
            export(statement, Clicks.SHORTER, renumbered + "click_id % 3 > 0 AND ");
        }
    }

    public Path folderOf(Clicks version) {
        return folder.resolve(
                version == Clicks.USUAL ? "clicks" : "clicks-" + version.name().toLowerCase(Locale.ROOT));
    }

    public Path impressions() {
        return folder.resolve("impressions");
    }

    public Path oldRows() {
        return folder.resolve("target");
    }

    /** One for each of the statement's queries; or the rows of its table afterwards, and those before. */
    public List<Fingerprint> answers(Sql sql, Clicks version) throws SQLException {
        try (Connection duckDb = Reference.connect();
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    CREATE VIEW clicks AS FROM '%s/*.parquet';
                    CREATE VIEW impressions AS FROM '%s/*.parquet';
                    CREATE MACRO monotonically_increasing_id() AS row_number() OVER ()""".formatted(folderOf(version), impressions()));
            if (sql.sink().hasOldRows()) {
                statement.execute("CREATE VIEW target AS " + Sql.OLD_ROWS);
                return List.of(
                        Reference.fingerprint(statement, sql.target()),
                        Reference.fingerprint(statement, "FROM target"));
            }
            List<Fingerprint> answers = new ArrayList<>();
            for (String query : sql.queries()) {
                answers.add(
                        sql.sink().stores()
                                ? Reference.fingerprint(statement, query)
                                : Reference.report(statement, query));
            }
            return answers;
        }
    }

    private void export(Statement statement, Clicks version, String rowsWhere) throws IOException, SQLException {
        Reference.export(statement, rowsWhere, folderOf(version), FILES, "uncompressed");
    }
}
