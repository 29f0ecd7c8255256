package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that write one table agree on its timestamps, and on the names of its partitions. */
class UniformTableTest {
    private static final String SELECT = "SELECT t, list FROM parquet.`DIR/left` JOIN parquet.`DIR/right` USING (k)";

    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT i % 100 k, TIMESTAMPTZ '2027-01-05 02:00:00.000001+00' t, [t] list FROM range(1000) r(i)",
                        "SELECT i k FROM range(50) t(i)");
    }

    @Test
    void aNewTableGetsOneEncodingWhichLaterJoinsFollow() throws Exception {
        batch("""
                DIR/left DIR/right --on k --select t,list --out DIR/table --partition day=1
                INSERT OVERWRITE DIRECTORY 'DIR/table/day=2' USING parquet QUERY;
                DIR/left DIR/right --on k --select t,list --out DIR/flat
                """).succeeded();
        Run.of(
                        "join",
                        work.path("left"),
                        work.path("right"),
                        "--on=k",
                        "--select=t,list",
                        "--out",
                        work.path("table"),
                        "--partition=day=3",
                        "--master=local[2]",
                        "--conf=spark.sql.session.timeZone=America/New_York")
                .succeeded();

        assertThat(storedTypes("table")).containsExactly("INT96");
        assertThat(storedTypes("flat")).containsExactly("INT64");
        for (String result : List.of("table/day=1", "table/day=3", "flat")) {
            Run.of("verify", work.path(result)).succeeded();
        }
    }

    @Test
    void everyKindOfLineFollowsATableOfMicroseconds() throws Exception {
        work.write("table/day=0/0.parquet", "SELECT now() t, [t] list");

        batch("""
                DIR/left DIR/right --on k --select t,list --out DIR/table --partition day=1
                INSERT OVERWRITE DIRECTORY 'DIR/table/day=2' USING parquet QUERY;
                INSERT OVERWRITE DIRECTORY 'DIR/table/day=3' USING parquet QUERY LIMIT 1;
                CREATE TABLE days USING parquet LOCATION 'DIR/table';
                INSERT INTO days PARTITION (day = 4) QUERY;
                INSERT INTO days PARTITION (day = 5) QUERY LIMIT 1;
                """).succeeded();

        assertThat(storedTypes("table")).containsExactly("INT64");
    }

    @Test
    void int96IsVerifiedAtAnyDepthOutsideUtc() throws Exception {
        String zone = "--conf=spark.sql.session.timeZone=America/New_York";
        work.write("left/1.parquet", """
                SELECT i k, to_timestamp(nullif(i, 1) * 1e8 - 3e9) item, [[item], [], NULL] lists,
                    if(i = 2, NULL, {'a b': item, n: i, m: map {to_timestamp(i): [{t: item}]}}) nested
                FROM range(60) r(i)""");

        work.join("--on=k", zone, "--conf=spark.sql.parquet.outputTimestampType=INT96")
                .succeeded();
        Run.of("join", work.out(), work.path("right"), "--on=k", "--out", work.path("again"), "--master=local[2]", zone)
                .succeeded();

        assertThat(storedTypes("out")).contains("INT96");
        work.verify().succeeded();
        Run.of("verify", work.path("again")).succeeded();
    }

    @Test
    void refusesTwoSpellingsOfOnePartition() throws Exception {
        batch("""
                DIR/left DIR/right --on k --out DIR/a --partition p=1
                DIR/left DIR/right --on k --out DIR/a/ --partition p=01
                DIR/left DIR/right --on k --out DIR/a --partition p=10
                DIR/left DIR/right --on k --out DIR/b --partition p=01
                """).failed(2, "BAD_OPTION", "1 of 4", "Line 2: It and line 1 spell");

        assertThat(work.path("a")).doesNotExist();
    }

    @Test
    void refusesASpellingThatAppearsWhileTheJoinRuns() {
        String filter = "java_method('%s', 'commit', '%s/p=1.50') IS NOT NULL"
                .formatted(OtherWriter.class.getName(), work.out());

        work.join("--on=k", "--partition=p=1.5", "--left-filter", filter).failed(2, "OUTPUT_EXISTS", "p=1.50");

        assertThat(work.path("out/p=1.5")).doesNotExist();
    }

    @Test
    void refusesASpellingThatAnotherJobIsAboutToCommit() throws IOException {
        Store other = Store.at(work.path("out/p=01").toUri(), Configuration::new);
        other.makeRoot();

        Closeable lease = other.lease(".q=2.evenjoin-v2-0123456789abcdef.lease");
        try (lease) {
            work.join("--on=k", "--partition=p=1", "--partition=q=2").failed(2, "OUTPUT_EXISTS", "p=01/q=2");
            work.join("--on=k", "--partition=p=1", "--partition=q=3").succeeded();
        }

        work.join("--on=k", "--partition=p=1", "--partition=q=2").succeeded();
    }

    /** Spark calls this for each row that it reads. */
    public static final class OtherWriter {
        private OtherWriter() {}

        public static Path commit(String partition) throws IOException {
            return Files.writeString(Files.createDirectories(Path.of(partition)).resolve("0.parquet"), "rows");
        }
    }

    private List<String> storedTypes(String table) throws Exception {
        try (DuckDb duckDb = new DuckDb(work.folder())) {
            String files = DuckDb.literal(work.path(table) + "/**/*.parquet");
            return duckDb.query("SELECT DISTINCT type FROM parquet_metadata(" + files + ")").stream()
                    .map(row -> row.get(0))
                    .toList();
        }
    }

    private Run batch(String jobs) throws Exception {
        Path file = Files.writeString(
                work.path("jobs.txt"), jobs.replace("QUERY", SELECT).replace("DIR/", work.folder() + "/"));
        return Run.of("batch", file, "--master=local[2]", "--checkpoint", work.path("checkpoint"));
    }
}
