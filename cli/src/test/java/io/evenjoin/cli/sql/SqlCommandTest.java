package io.evenjoin.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Main;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.output.BrokenOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlCommandTest {
    private Workspace work;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT 0 k, if(i % 4 = 0, NULL, ' a,\"b\"') AS name, i AS cost FROM range(2000) t(i)",
                        "SELECT 0 k FROM range(1000)");
    }

    @Test
    void printsAReportOverTablesOrAPackedResultAsCsv() {
        work.join("--on=k", "--packed").succeeded();
        String report = "SELECT name, count(*) `n,`, sum(cost) FROM %s GROUP BY ALL ORDER BY 2";
        for (String from : List.of("l JOIN r USING (k)", "joined")) {
            Run run = sql(report.formatted(from), "--result=joined=" + work.out());
            assertThat(run.succeeded().get("rows").asInt()).isEqualTo(2);
            assertThat(run.out().lines())
                    .startsWith("name,\"n,\",sum(cost)", ",500000,499000000", "\" a,\"\"b\"\"\",1500000,1500000000");
        }
    }

    @Test
    void failsIfItsAnswerCannotBeWritten() {
        StringWriter err = new StringWriter();
        PrintWriter full = new PrintWriter(new PrintStream(BrokenOutputStream.INSTANCE), true, UTF_8);

        assertThat(Main.run(full, new PrintWriter(err, true), "sql", "SELECT 1", "--master=local[1]"))
                .isEqualTo(4);
        assertThat(err.toString()).contains("stdout");
    }

    @Test
    void printsEveryDigitOfATime() throws Exception {
        Run run = sql("SELECT TIMESTAMP '2027-01-04 10:00:00.123456', TIMESTAMP_NTZ '2027-01-04 10:00:00.123456',"
                + " TIME '10:00:00.123456', array(TIMESTAMP '2027-01-04 10:00:00.123456')");
        assertThat(run.out().lines().toList().get(1))
                .isEqualTo(
                        "2027-01-04T10:00:00.123456Z,2027-01-04T10:00:00.123456,10:00:00.123456,[2027-01-04T10:00:00.123456Z]");

        String nanos = "'2027-01-04 10:00:00.123456789'";
        work.write("left/1.parquet", "SELECT %s::TIMESTAMPTZ_NS a, %s::TIMESTAMP_NS b".formatted(nanos, nanos));
        assertThat(sql("SELECT * FROM l").out().lines())
                .startsWith("a,b", "2027-01-04T10:00:00.123456789Z,2027-01-04T10:00:00.123456789");
    }

    @Test
    void printsTimesUnderTheLegacyParserToo() {
        Run run = sql(
                "SELECT to_timestamp('2027-1-4', 'yyyy-MM-dd'), TIMESTAMP '2027-01-04 10:00:00.012345',"
                        + " TIMESTAMP_NTZ '2027-01-04 10:00:00.012345', TIME '10:00:00.012345'",
                "--conf=spark.sql.legacy.timeParserPolicy=legacy");

        run.succeeded();
        assertThat(run.out().lines().toList().get(1))
                .isEqualTo(
                        "2027-01-04T00:00:00.000000Z,2027-01-04T10:00:00.012345Z,2027-01-04T10:00:00.012345,10:00:00.012345");
    }

    @Test
    void printsAYearBeforeTheFirstUnderTheLegacyParser() {
        Run run = sql(
                "SELECT make_date(k - 5, 6, 7) a, make_timestamp(k - 5, 6, 7, 1, 2, 3) b, array(make_date(k, 1, 1)) c,"
                        + " make_date(1582, 10, 10 + k) d FROM r LIMIT 1",
                "--conf=spark.sql.legacy.timeParserPolicy=legacy");

        assertThat(run.out().lines().toList())
                .startsWith("a,b,c,d", "-0005-06-07,-0005-06-07T01:02:03.000000Z,[0000-01-01],1582-10-10");
    }

    @Test
    void aSingleNullIsAnEmptyLine() {
        assertThat(sql("SELECT explode(array(NULL, 'null', '')) AS site").out().lines())
                .startsWith("site", "", "null", "\"\"");
        assertThat(sql("SELECT sum(cost) AS total FROM l WHERE k = 9").out().lines())
                .startsWith("total", "");
    }

    @Test
    void aSettingThatIsRemovedMayStillBePassed() {
        assertThat(sql("SELECT 1 n", "--conf=spark.evenjoin.evenWaves=false").out())
                .startsWith("n\n1\n{");
    }

    @Test
    void aBadQueryIsTheUsersError() {
        sql("SELECT price FROM l").failed(2, "BAD_QUERY", "`price`");
        sql("INSERT INTO l FROM l SELECT *").failed(2, "BAD_QUERY", "INSERT");
        sql("SELECT 1 div k FROM l").failed(2, "BAD_QUERY", "Division by zero");
    }

    @Test
    void aPathIsRefusedIfOnlyALogKnowsItsFiles() throws Exception {
        work.write("delta/1.parquet", "SELECT 1 k");
        Files.createDirectory(work.path("delta/_delta_log"));

        sql("SELECT count(*) FROM l WHERE k IN (SELECT k FROM parquet.`%s`)".formatted(work.path("delta")))
                .failed(2, "MISSING_INPUT", "_delta_log");
    }

    @Test
    void thePartitionsOfAPathMayHaveAnyFilter() throws Exception {
        work.write("t/day=2027-01-04/1.parquet", "SELECT 1 k").write("t/day=2027-01-05/1.parquet", "SELECT 2 k");
        String query = "SELECT k FROM parquet.`%s` WHERE day BETWEEN to_date('2027-01-05') AND '2027-01-06'";

        assertThat(sql(query.formatted(work.path("t"))).out()).startsWith("k\n2\n{");
    }

    @Test
    void aCutRecordInAPathFailsTheQuery() throws Exception {
        Path file = Files.writeString(work.path("cut.json"), "{\"k\": 1}\n{\"k\": 2");

        assertThat(sql("SELECT k FROM json.`%s`".formatted(file)).out()).contains("MALFORMED_INPUT");
    }

    @Test
    void aPathKeepsItsFirstLineAndGetsTheTypesOfAJoin() throws Exception {
        Path file = Files.writeString(work.path("t.csv"), "9,9 kg\n10,10 kg\n");

        assertThat(sql("SELECT min(_c0) n, max(_c0) m FROM csv.`%s`".formatted(file))
                        .out())
                .startsWith("n,m\n9,10\n{");
        sql("SELECT max(_c1) FROM csv.`%s`".formatted(file)).failed(2, "UNREADABLE_COLUMN", "CAST");
    }

    /** Most of Spark's writes are not atomic, and none may be repeated after a failure as a query is. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM l JOIN r USING (k)",
                "CREATE TABLE made USING parquet LOCATION '%s' AS SELECT * FROM l",
                "FROM l INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT *",
                "WITH t AS (SELECT * FROM l) INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM t",
                "EXECUTE IMMEDIATE \"INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM l\"",
                "BEGIN INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM l; END"
            })
    void noStatementWrites(String statement) {
        sql(statement.formatted(work.out())).failed(2, "BAD_QUERY", "Syntax error");

        assertThat(work.out()).doesNotExist();
    }

    private Run sql(String query, String... options) {
        return Run.of(
                "sql",
                "--master=local[2]",
                "--table=l=" + work.path("left"),
                "--table=r=" + work.path("right"),
                List.of(options),
                query);
    }
}
