package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** pyarrow 10 wrote the table t, with the sites a, b, y and z, and the false bounds a and b. */
class ForeignFilesTest {
    private static final String QUERY = "SELECT /*+ EVENJOIN(r) */ * FROM t JOIN r ON id = b WHERE site = 'z'";

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    ForeignFilesTest() {
        // Only Spark's scan has this option.
        spark.read()
                .option("ignoreMissingFiles", true)
                .parquet(getClass().getResource("bounds-of-pyarrow-10.parquet").getPath())
                .createOrReplaceTempView("t");
    }

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @Test
    void sparksScanUnderAWriteIgnoresFalseBounds(@TempDir Path folder) {
        spark.sql(QUERY).write().parquet(folder + "/out");

        assertThat(spark.read().parquet(folder + "/out").count()).isOne();
    }

    @Test
    void sparksScanInAQueryIgnoresFalseBounds() {
        assertThat(spark.sql(QUERY).collectAsList()).hasSize(1);
    }

    /** DuckDB pads its runs, which Spark 3.5 refuses. */
    @ParameterizedTest
    @ValueSource(strings = {"snappy", "zstd", "gzip", "uncompressed"})
    void sparkReadsASmallRowGroupThatWasCopiedFromDuckDb(String codec, @TempDir Path folder) throws SQLException {
        String columns =
                "SELECT id, nullif(id % 5, 1) AS kind, CASE WHEN id % 3 > 0 THEN LIST(id % 2, NULL) END AS tags";
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s FROM range(100) t(id)) TO '%s/in.parquet' (COMPRESSION %s)"
                    .formatted(columns.replace("LIST", "list_value"), folder, codec));
        }
        spark.conf().set(Setting.COPY_CHUNKS.key(), "always");
        spark.conf().set(Setting.SHARED_TABLE.key(), "right");
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 1 << 20);
        spark.sql("SELECT /*+ EVENJOIN(r) */ * FROM parquet.`" + folder + "/in.parquet` LEFT JOIN r ON id = b")
                .write()
                .parquet(folder + "/out");

        assertThat(spark.read().parquet(folder + "/out").collectAsList())
                .containsExactlyInAnyOrderElementsOf(spark.sql("SELECT * FROM (" + columns.replace("LIST", "array")
                                + " FROM range(100)) LEFT JOIN r ON id = b")
                        .collectAsList());
    }
}
