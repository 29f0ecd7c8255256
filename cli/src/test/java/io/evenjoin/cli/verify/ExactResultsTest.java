package io.evenjoin.cli.verify;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs that DuckDB understands otherwise than Spark does. */
class ExactResultsTest {
    private Workspace work;

    @BeforeEach
    void writeRight(@TempDir Path folder) throws Exception {
        work = new Workspace(folder.resolve("region=emea")).write("right/1.parquet", "FROM range(3) t(k)");
    }

    @Test
    @KnownBug("V2")
    void aFolderAboveTheTableGivesNoValue() throws Exception {
        work.write("left/day=1/1.parquet", "SELECT 1 k, 'de' region");
        assertVerified();
    }

    @Test
    @KnownBug("V3")
    void aStructWithATimestampMayGainAField() {
        inSpark(
                "INSERT OVERWRITE DIRECTORY 'LEFT/day=1' USING parquet SELECT 1 k, struct(now() AS t) v",
                "INSERT OVERWRITE DIRECTORY 'LEFT/day=2' USING parquet SELECT 2 k, struct(now() AS t, 'web' AS s) v");
        assertVerified();
    }

    @Test
    @KnownBug("V4")
    void aColumnMayHaveTheNullType() throws Exception {
        work.write("left/1.parquet", "SELECT 1 k, NULL::\"NULL\" note");
        assertVerified();
    }

    @Test
    @KnownBug("V5")
    void aDateMayBeInTheLegacyCalendar() {
        inSpark(
                "SET spark.sql.parquet.datetimeRebaseModeInWrite=LEGACY",
                "INSERT OVERWRITE DIRECTORY 'LEFT' USING parquet SELECT 1 k, DATE '0001-01-01' since");
        assertVerified();
    }

    @Test
    @KnownBug("V6")
    void aColumnMayHaveADefault() {
        inSpark(
                "CREATE TABLE t (k INT) USING parquet LOCATION 'LEFT'",
                "INSERT INTO t VALUES (1)",
                "ALTER TABLE t ADD COLUMN weight INT DEFAULT 7",
                "INSERT INTO t VALUES (2, 9)");
        assertVerified();
    }

    private void inSpark(String... statements) {
        SparkSession spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.sql.warehouse.dir", work.path("warehouse").toString())
                .getOrCreate();
        try {
            Stream.of(statements)
                    .forEach(sql ->
                            spark.sql(sql.replace("LEFT", work.path("left").toString())));
        } finally {
            spark.stop();
        }
    }

    private void assertVerified() {
        Run join = work.join("--on=k");
        if (join.exitCode() != 0) {
            throw new IllegalStateException(join.err());
        }
        work.verify().succeeded();
    }
}
