package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTableCatalog;
import org.apache.spark.sql.streaming.StreamingQueryException;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that lacks a required commit is refused before Spark drops the old table. */
class RefusedReplacementTest {
    private static final String JOIN = "SELECT a, b FROM l JOIN r ON a = b";

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();
    private final String table = "t" + UUID.randomUUID().toString().replace("-", "");

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void createTable() {
        spark.range(3).write().saveAsTable(table);
        spark.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
    }

    @Test
    void insideForeachBatch() {
        VoidFunction2<Dataset<Row>, Long> replace = (batch, id) -> replaceTable(JOIN);
        spark.range(1).write().parquet(path("in"));

        assertRefusedInTime(catchThrowable(() -> spark.readStream()
                .schema("id bigint")
                .parquet(path("in"))
                .writeStream()
                .option("checkpointLocation", path("checkpoint"))
                .trigger(Trigger.AvailableNow())
                .foreachBatch(replace)
                .start()
                .awaitTermination()));
    }

    @Test
    void aRunIdInsideForeachBatchLeavesATable() throws TimeoutException, StreamingQueryException {
        VoidFunction2<Dataset<Row>, Long> replace = (batch, id) -> {
            batch.sparkSession().conf().set(Setting.RUN_ID.key(), "batch-" + id);
            batch.write().mode("overwrite").option("path", path("external")).saveAsTable(table);
        };
        spark.range(3)
                .write()
                .mode("overwrite")
                .option("path", path("external"))
                .saveAsTable(table);
        spark.range(5).write().parquet(path("in"));
        spark.readStream()
                .schema("id bigint")
                .parquet(path("in"))
                .writeStream()
                .option("checkpointLocation", path("checkpoint"))
                .trigger(Trigger.AvailableNow())
                .foreachBatch(replace)
                .start()
                .awaitTermination();
        assertThat(sessions.newSession().table(table).count()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a FROM l INTERSECT SELECT b FROM r",
                "SELECT a, (SELECT max(k) FROM r WHERE a = b) m FROM l"
            })
    void ifOnlyTheOptimizerMakesTheJoin(String query) {
        assertRefusedInTime(catchThrowable(() -> replaceTable(query)));
    }

    @Test
    void alsoInACatalogThatCannotStageATable() {
        spark.conf().set("spark.sql.catalog.db", DuckDbCatalog.class.getName());
        spark.conf().set("spark.sql.catalog.db.url", "jdbc:duckdb:" + path("db"));
        spark.sql("CREATE TABLE db.main.t AS SELECT 1 id");

        assertThatThrownBy(() -> spark.sql("REPLACE TABLE db.main.t AS SELECT a FROM l INTERSECT SELECT b FROM r"))
                .hasMessageContaining("UNSUPPORTED_WRITE");

        assertThat(spark.table("db.main.t").collectAsList()).hasSize(1);
    }

    @Test
    void theNextWriteIsStillRefused() {
        assertRefusedInTime(catchThrowable(() -> replaceTable(JOIN)));

        assertThatThrownBy(() -> spark.sql(JOIN)
                        .write()
                        .options(TestSessions.SPARKS_COMMIT)
                        .parquet(path("out")))
                .hasMessageContaining("UNSUPPORTED_WRITE");
    }

    private void replaceTable(String query) {
        spark.sql(query)
                .write()
                .mode("overwrite")
                .options(TestSessions.SPARKS_COMMIT)
                .saveAsTable(table);
    }

    private void assertRefusedInTime(Throwable refusal) {
        assertThat(spark.table(table).count()).isEqualTo(3);
        assertThat(refusal).hasMessageContaining("UNSUPPORTED_WRITE");
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }

    /** Spark has no dialect for DuckDB, and so does not know its error for a missing table. */
    public static final class DuckDbCatalog extends JDBCTableCatalog {
        @Override
        public boolean tableExists(Identifier table) {
            try {
                return super.tableExists(table);
            } catch (Exception missing) { // Scala throws checked exceptions without declaring them.
                return false;
            }
        }
    }
}
