package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.SparkLine;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.CreatableRelationProvider;
import org.apache.spark.sql.types.Metadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the plan says of a write: what a reader may see of it, or why it falls back to Spark. */
class WritePlanTest {
    private static final String JOIN = "SELECT * FROM l FULL JOIN r USING (k)";

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();
    private String out;

    /** A fake object store. */
    public static final class Bucket extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("bucket:///");
        }
    }

    /** Writes as Delta's and JDBC's sources do: it is handed the query, and plans it by itself. */
    public static final class OwnWriter implements CreatableRelationProvider {
        @Override
        public BaseRelation createRelation(
                SQLContext context,
                SaveMode mode,
                scala.collection.immutable.Map<String, String> options,
                Dataset<Row> rows) {
            return null;
        }
    }

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @BeforeEach
    void chooseFolder(@TempDir Path folder) {
        out = folder.resolve("out").toString();
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "overwrite", "append"})
    void aNewFolderIsAllOrNothing(String mode) throws TimeoutException {
        write(mode).partitionBy("day").parquet(out);

        assertThat(lastPlan()).contains("EvenJoinWrite", "all or nothing").doesNotContain("not atomic");
    }

    @Test
    void whatAnOverwritePromisesDependsOnWhatItReplaces() throws TimeoutException {
        write("error").parquet(out);

        write("overwrite").partitionBy("day").parquet(out);
        assertThat(lastPlan())
                .contains("EvenJoinWrite", "whole or missing", "only some of the old rows")
                .doesNotContain("all or nothing");

        write("overwrite").parquet(out);
        assertThat(lastPlan()).contains("EvenJoinWrite", "not atomic", "only some partitions");
    }

    @Test
    void anAppendIsNotAtomic() throws TimeoutException {
        write("error").parquet(out);
        write("append").parquet(out);

        assertThat(lastPlan()).contains("EvenJoinWrite", "not atomic", "only some of the new files");
    }

    /** The same query makes both versions, so only the job's id tells their files apart. */
    @Test
    void aReaderThatListedAFlatFolderBeforeItsOverwriteFails() {
        write("error").parquet(out);
        Dataset<Row> listed = spark.read().parquet(out);
        List<String> before = List.of(listed.inputFiles());
        write("overwrite").parquet(out);

        assertThat(spark.read().parquet(out).inputFiles()).doesNotContainAnyElementsOf(before);
        assertThatThrownBy(listed::collect)
                .hasMessageContaining(SparkLine.isAtLeast("4.0") ? "FILE_NOT_EXIST" : "does not exist");
    }

    /** Spark describes the plan again while it writes, when it has made the folder. */
    @ParameterizedTest
    @ValueSource(strings = {"error", "ignore", "overwrite", "append"})
    void anObjectStoreIsWrittenThroughHadoopsCommitter(String mode) throws TimeoutException {
        spark.sparkContext().hadoopConfiguration().set("fs.bucket.impl", Bucket.class.getName());
        write(mode).parquet("bucket://" + out);

        assertThat(lastPlan())
                .contains("EvenJoinWrite", "through FileOutputCommitter, not atomic")
                .doesNotContain("exists", "all or nothing");
    }

    @Test
    void aReasonStaysAsItWasWhenTheWriteWasPlanned() throws TimeoutException {
        SparkLine.assumeAtLeast("4.0", "Adding text to the SQL tab");
        spark.sql(JOIN)
                .withMetadata("a", Metadata.fromJson("{\"parquet.field.id\": 1}"))
                .write()
                .parquet(out);

        assertThat(lastPlan()).contains("falls back to Spark", "field ids").doesNotContain("exists");
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "overwrite"})
    void aWriteToAV2TableSaysWhy(String mode) throws TimeoutException {
        SparkLine.assumeAtLeast("4.0", "Adding text to the SQL tab");
        write(mode).format("noop").save();

        assertThat(lastPlan())
                .contains("EvenJoin", "The write falls back to Spark: noop-table has its own writer and commit")
                .doesNotContain("not atomic");
    }

    @Test
    void aWriteThatPlansItsOwnQuerySaysWhy() throws TimeoutException {
        SparkLine.assumeAtLeast("4.0", "Adding text to the SQL tab");
        write("append").format(OwnWriter.class.getName()).save();

        assertThat(lastPlan()).contains("The write falls back to Spark: OwnWriter has its own writer and commit");
    }

    @Test
    void aWriteOverACachedJoinSaysWhy() throws TimeoutException {
        SparkLine.assumeAtLeast("4.0", "Adding text to the SQL tab");
        Dataset<Row> cached = spark.sql(JOIN).cache();
        cached.write().parquet(out);
        String plan = lastPlan();
        cached.unpersist();

        assertThat(plan).contains("under evenjoin's commit", "not directly over the join");
    }

    @Test
    void explainSaysWhenAWriteIsNotPlannedYet() {
        String plan = TestSessions.explain(spark, "CREATE TABLE later USING parquet AS " + JOIN);
        assertThat(plan).containsSubsequence("The table's write", "EvenJoinWrite");
        if (SparkLine.isAtLeast("4.0")) {
            assertThat(plan).contains("planned when the command runs");
        }
        assertThat(TestSessions.explain(spark, "CREATE TABLE later USING parquet AS SELECT * FROM l"))
                .doesNotContain("planned when the command runs");
    }

    private DataFrameWriter<Row> write(String mode) {
        return spark.sql(JOIN).write().mode(mode);
    }

    private String lastPlan() throws TimeoutException {
        spark.sparkContext().listenerBus().waitUntilEmpty();
        return spark.sharedState().statusStore().executionsList().last().physicalPlanDescription();
    }
}
