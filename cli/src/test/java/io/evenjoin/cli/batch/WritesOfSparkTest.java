package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.all;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.spark.sql.SparkSessionExtensions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Function1;
import scala.runtime.BoxedUnit;

/** A statement whose rows Spark computes has the same commit as a join. */
class WritesOfSparkTest {
    private static final String TABLES = Night.TABLES + """
            CREATE TABLE t (v BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION 'DIR/t';
            CREATE TABLE flat (v BIGINT) USING parquet LOCATION 'DIR/flat';
            """;

    private Night night;
    private Workspace work;

    /** What other programs do while a statement's tasks run. */
    public static final class Meanwhile {
        private Meanwhile() {}

        public static synchronized long write(String file, long value) throws IOException {
            Files.createDirectories(Path.of(file).getParent());
            Files.writeString(Path.of(file), "precious");
            return value;
        }

        public static synchronized long replace(String folder, long value) throws IOException {
            Files.move(Path.of(folder), Path.of(folder + ".old"));
            Files.createDirectory(Path.of(folder));
            return value;
        }

        public static synchronized long empty(String folder, long value) throws IOException {
            FileUtils.cleanDirectory(new File(folder));
            return value;
        }
    }

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        night = Night.in(folder);
        work = night.work();
    }

    @Test
    void neitherDeletesNorCommitsTheFilesThatAnotherJobHasStaged() throws Exception {
        String staged = "flat/_temporary/0/task_202701050000000_0001_m_000000/part-0.parquet";
        work.write(staged, "SELECT -1::BIGINT v");
        night.run(TABLES + "INSERT INTO flat SELECT count(*) FROM l;").succeeded();

        assertThat(work.path(staged)).exists();
        assertThat(night.rows("FROM 'DIR/flat/*.parquet'")).isEqualTo("100");
    }

    @Test
    void commitsNothingOnceTheBatchHasLostItsCheckpoint() throws Exception {
        work.write("flat/old.parquet", "SELECT -1::BIGINT v");
        String lose =
                "bigint(reflect('" + StatementsTest.Rival.class.getName() + "', 'takeOver', 'DIR/checkpoint', v))";
        Run run = night.run(TABLES + """
                INSERT INTO t SELECT LOSE, 1 FROM l;
                INSERT OVERWRITE flat SELECT LOSE FROM l;
                """.replace("LOSE", lose));

        assertThat(all(run, "error")).isEqualTo("JOB_FAILED JOB_FAILED");
        assertThat(work.path("t")).isEmptyDirectory();
        assertThat(night.rows("FROM 'DIR/flat/*.parquet'")).isEqualTo("-1");
    }

    /** As if the batch were paused after its last check of the lock, while its successor made the table anew. */
    public static final class TakeOverBeforeDrop implements Function1<SparkSessionExtensions, BoxedUnit> {
        private static volatile boolean hasStruck;

        @Override
        public BoxedUnit apply(SparkSessionExtensions extensions) {
            extensions.injectCheckRule(spark -> plan -> {
                if (plan.nodeName().startsWith("DropTable")) {
                    String warehouse = URI.create(spark.conf().get("spark.sql.warehouse.dir"))
                            .getPath();
                    Uncheck.run(() -> {
                        StatementsTest.Rival.takeOver(warehouse + "/../checkpoint", 0);
                        Meanwhile.write(warehouse + "/made/precious", 0);
                    });
                    hasStruck = true;
                }
                return BoxedUnit.UNIT;
            });
            return BoxedUnit.UNIT;
        }
    }

    @Test
    void dropsNoTableOnceTheBatchHasLostItsCheckpoint() throws Exception {
        night.run("""
                CREATE TABLE made AS SELECT 1 v;
                DROP TABLE made;
                """, "--conf=spark.sql.extensions=" + TakeOverBeforeDrop.class.getName());

        assertThat(TakeOverBeforeDrop.hasStruck).isTrue();
        assertThat(work.path("warehouse/made/precious")).exists();
    }

    @Test
    void aDropLeavesNothingOfAManagedTableAndAllOfAnExternalOne() throws Exception {
        night.run(TABLES + """
                CREATE TABLE made PARTITIONED BY (k) AS SELECT v, k FROM l;
                DROP TABLE made;
                DROP TABLE l;
                DROP TABLE IF EXISTS missing;
                """).succeeded();

        assertThat(work.path("warehouse")).isEmptyDirectory();
        assertThat(work.path("left")).isNotEmptyDirectory();
    }

    @Test
    void anOverwriteThatFailsLeavesTheOldRows() throws Exception {
        for (String folder : new String[] {"flat", "t/day=1", "out"}) {
            work.write(folder + "/old.parquet", "SELECT -1::BIGINT v");
        }
        Run run = night.run(TABLES + """
                INSERT OVERWRITE flat SELECT 1 DIV (v - 50) FROM l;
                INSERT OVERWRITE t PARTITION (day = 1) SELECT 1 DIV (v - 50) FROM l;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING csv SELECT 1 DIV (v - 50) FROM l;
                """);

        assertThat(all(run, "error")).isEqualTo("BAD_CONDITION BAD_CONDITION BAD_CONDITION");
        assertThat(Stream.of("flat", "t/day=1", "out"))
                .allSatisfy(
                        folder -> assertThat(work.path(folder + "/old.parquet")).exists());
    }

    @Test
    void anAppendThatStoppedHalfwaySaysSoAndIsCompleted() throws Exception {
        String lines = Night.TABLES + """
                CREATE TABLE t (v BIGINT, day INT) USING csv PARTITIONED BY (day) LOCATION 'DIR/t';
                INSERT INTO t SELECT v, v % 3 FROM l;
                """;
        // No file can be moved into a file.
        Path obstacle = Files.createFile(Files.createDirectories(work.path("t")).resolve("day=2"));
        assertThat(night.run(lines).exitCode()).isEqualTo(5);

        Files.delete(obstacle);
        work.write("left/more.parquet", "SELECT 1::BIGINT k, -1::BIGINT v");
        night.run(lines).succeeded();
        night.run(lines).succeeded();
        assertThat(night.rows("SELECT count(*), sum(column0) FROM read_csv('DIR/t/*/*.csv', header = false)"))
                .isEqualTo("100 4950");
    }

    @Test
    void writesEveryFormatOfFilesSoThatSparkReadsItBack() throws Exception {
        night.run(Night.TABLES + """
                CREATE TABLE c USING csv OPTIONS (compression 'gzip', header 'true') AS SELECT v, k FROM l;
                CREATE TABLE j USING json PARTITIONED BY (p) AS SELECT v, nullif(concat('a:/ ', k), 'a:/ 3') p FROM c;
                CREATE TABLE o USING orc AS SELECT v, p FROM j;
                CREATE TABLE b USING parquet CLUSTERED BY (v) SORTED BY (v) INTO 3 BUCKETS AS SELECT * FROM o;
                INSERT INTO b SELECT * FROM o;
                INSERT OVERWRITE j PARTITION (p = null) SELECT -1;
                INSERT OVERWRITE DIRECTORY 'DIR/out' USING parquet
                SELECT count(*) n, count(p) named, (SELECT count(*) FROM j) left_in_j FROM (SELECT v, p FROM b GROUP BY v, p);
                """).succeeded();

        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("100 90 91");
        assertThat(work.path("warehouse/b/_manifest.json")).content().contains("\"rows\" : 100");
    }

    @Test
    void refusesATargetWithoutFiles() throws Exception {
        Run run = night.run("""
                CREATE TABLE j USING jdbc OPTIONS (url 'jdbc:duckdb:', dbtable '(SELECT 1 a)');
                INSERT INTO j VALUES (2);
                """);

        assertThat(all(run, "error")).isEqualTo("BAD_QUERY");
        assertThat(run.err()).contains("exactly once");
    }

    @Test
    void aNewTableReplacesNoFileThatIsHiddenOrComesLate() throws Exception {
        work.write("hidden/_raw/1.parquet", "SELECT 1 v");
        String write = "reflect('" + Meanwhile.class.getName() + "', 'write', 'DIR/%s/precious', v) x";
        Run run =
                night.run(Night.TABLES + """
                INSERT OVERWRITE DIRECTORY 'DIR/first' USING parquet SELECT %s FROM l;
                CREATE TABLE late USING parquet LOCATION 'DIR/late' AS SELECT v FROM l JOIN r USING (k);
                CREATE TABLE hidden USING parquet LOCATION 'DIR/hidden' AS SELECT v FROM l JOIN r USING (k);
                CREATE TABLE later USING parquet LOCATION 'DIR/later' AS SELECT %s FROM l;
                """.formatted(write.formatted("late"), write.formatted("later")), "--jobs=1");

        assertThat(Stream.of("late/precious", "hidden/_raw/1.parquet", "later/precious"))
                .allSatisfy(file -> assertThat(work.path(file)).exists());
        assertThat(all(run, "error")).isEqualTo("OUTPUT_EXISTS OUTPUT_EXISTS OUTPUT_EXISTS");
    }

    /** The last line is planned at once, and held back by one that reads a table which is still to be made. */
    @Test
    void anOverwriteReplacesNoFileThatCameAfterItWasPlanned() throws Exception {
        work.write("own/old.parquet", "SELECT 1::BIGINT v");
        String write = "bigint(reflect('" + Meanwhile.class.getName() + "', 'write', 'DIR/%s/precious', v)) v";
        Run run = night.run(TABLES + """
                INSERT OVERWRITE t PARTITION (day = 1) SELECT %s FROM l;
                CREATE TABLE made AS SELECT %s FROM l;
                CREATE TABLE copy AS SELECT * FROM made;
                INSERT OVERWRITE DIRECTORY 'DIR/own' USING parquet SELECT v + 1 v FROM parquet.`DIR/own`;
                """.formatted(write.formatted("t/day=1"), write.formatted("own")));

        assertThat(Stream.of("t/day=1/precious", "own/precious"))
                .allSatisfy(file -> assertThat(work.path(file)).exists());
        assertThat(all(run, "error")).isEqualTo("OUTPUT_EXISTS OUTPUT_EXISTS");
    }

    /** The default file system is one without an atomic rename, as an object store is. */
    @Test
    void putsANewTableOnTheDefaultFileSystem() throws Exception {
        night.run(
                        """
                        CREATE TABLE on_store USING parquet PARTITIONED BY (a, b) AS SELECT id, 1 a, int(id % 2) b FROM range(10);
                        INSERT INTO on_store PARTITION (a = 1, b) SELECT 10, 5;
                        INSERT OVERWRITE DIRECTORY 'file:DIR/out' USING parquet SELECT count(*) n, sum(a + b) s FROM on_store;
                        """,
                        "--conf=spark.hadoop.fs.defaultFS=viewfs://night/",
                        "--conf=spark.hadoop.fs.viewfs.mounttable.night.link./user=file:DIR/users")
                .succeeded();

        assertThat(night.rows("SELECT count(*) FROM 'DIR/users/*/spark-warehouse/on_store/*/*/*.parquet'"))
                .isEqualTo("11");
        assertThat(night.rows("FROM 'DIR/out/*.parquet'")).isEqualTo("11 21");
    }

    /** The task finds the folder as a worker with a disk of its own would: without what the driver has put there. */
    @Test
    void failsOnALocalFolderThatTheWorkersDoNotShare() throws Exception {
        Run run = night.run(TABLES
                + "INSERT INTO t SELECT bigint(reflect('%s', 'empty', 'DIR/t', v)), int(k) FROM l;"
                        .formatted(Meanwhile.class.getName()));

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains("A worker does not see the driver's files");
    }

    /** The task finds the folder as an overwrite of another job leaves it. */
    @Test
    @KnownBug(value = "append-beside-an-overwrite", symptom = "A worker does not see the driver's files")
    void anAppendThatAnOverwriteOvertakesBlamesNoOption() throws Exception {
        Run run = night.run(TABLES + """
                CREATE TABLE o (v BIGINT, p INT) USING orc PARTITIONED BY (p) LOCATION 'DIR/o';
                INSERT INTO o VALUES (1, 1);
                INSERT INTO o SELECT bigint(reflect('%s', 'replace', 'DIR/o', v)), int(k) FROM l WHERE v = 0;
                """.formatted(Meanwhile.class.getName()));

        assertThat(run.out()).as(run.err()).doesNotContain("BAD_OPTION");
    }
}
