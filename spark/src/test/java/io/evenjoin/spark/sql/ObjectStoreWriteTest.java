package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.S3Server;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.Validate;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.PartitioningUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.Option;

/** Each statement writes a table on S3 with us, and a local one with Spark alone. */
class ObjectStoreWriteTest {
    private static final String FROM = " FROM l FULL JOIN r USING (k)";
    private static final String PATIENCE = "evenjoin.commit.patience";

    @AutoClose
    private static S3Server server;

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path scratch) throws IOException {
        server = new S3Server(scratch);
        sessions = new TestSessions(scratch);
        Configuration hadoop = sessions.newSession().sparkContext().hadoopConfiguration();
        server.sparkSettings().forEach((key, value) -> hadoop.set(key.replace("spark.hadoop.", ""), value.toString()));
    }

    @ParameterizedTest
    @CsvSource({"magic, MagicS3GuardCommitter", "file, FileOutputCommitter"})
    void aTableEndsAsSparksDoes(String name, String committer) throws IOException, SQLException {
        SparkSession sparkAlone = sessions.newSession();
        sparkAlone.conf().set(Setting.MODE.key(), "never");
        spark.conf().set("fs.s3a.committer.name", name);
        spark.conf().set(Setting.CORES.key(), 1);
        String create =
                "CREATE TABLE %s (a BIGINT, b BIGINT, dt STRING, day INT) USING parquet PARTITIONED BY (dt, day) "
                        + "OPTIONS (partitionOverwriteMode 'dynamic') LOCATION '%s'";
        spark.sql(create.formatted(name, "s3a://lake/" + name));
        sparkAlone.sql(create.formatted("sparks_" + name, folder.resolve("sparks")));

        for (String statement : List.of(
                "INSERT INTO %s SELECT a, b, 'mon', day" + FROM,
                "INSERT OVERWRITE %s PARTITION (dt = 'mon', day = 1) SELECT b, a" + FROM,
                "INSERT OVERWRITE %s SELECT a + 1, b, IF(day = 0, 'mon', 'a b:c'), 2" + FROM)) {
            assertThat(TestSessions.explain(spark, statement.formatted(name)))
                    .contains(
                            "EvenJoinWrite",
                            "through " + (SparkLine.isAtLeast("4.0") ? committer : "FileOutputCommitter"));
            spark.sql(statement.formatted(name));
            sparkAlone.sql(statement.formatted("sparks_" + name));
        }

        assertThat(sorted(spark.table(name))).isEqualTo(sorted(sparkAlone.table("sparks_" + name)));
        assertThat(TableWriteTest.readByDuckDb(download(name)))
                .isEqualTo(TableWriteTest.readByDuckDb(folder.resolve("sparks")));
        assertThat(folder.resolve(name).toFile().list()).containsExactlyInAnyOrder("_SUCCESS", "dt=mon", "dt=a b%3Ac");
    }

    @Test
    void theOldFilesGoOnlyOnceTheNewAreThere() {
        spark.conf().set("fs.s3a.committer.name", "magic");
        String out = "s3a://lake/flat";
        spark.sql("SELECT a, b" + FROM).write().parquet(out);

        assertThatThrownBy(() -> spark.sql("SELECT a, b FROM l JOIN r ON l.k = r.k AND 1 / (a - b) > 0")
                        .write()
                        .mode("overwrite")
                        .parquet(out))
                .hasMessageContaining("Division by zero");
        assertThat(sorted(spark.read().parquet(out))).isEqualTo(sessions.sparksRows("SELECT a, b" + FROM));

        spark.sql("SELECT a FROM l JOIN r USING (k) WHERE a + b < 0")
                .write()
                .mode("overwrite")
                .parquet(out);
        assertThat(spark.read().parquet(out).columns()).containsExactly("a");
        assertThat(spark.read().parquet(out).count()).isZero();
    }

    @Test
    @KnownBug("late-drop-of-a-partition")
    void anAppendOutlivesTheLateDropOfItsPartitionByAnOverwriteThatThenDies() throws IllegalAccessException {
        spark.sql(
                "CREATE TABLE late (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION 's3a://lake/late'");
        spark.sql("INSERT INTO late VALUES (1, 9)");
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("dropPartitions", () -> {
                CompletableFuture.runAsync(() -> sessions.newSession().sql("INSERT INTO late VALUES (-1, 9)"))
                        .join();
                var ninth = Option.apply(PartitioningUtils.parsePathFragment("day=9"))
                        .toList();
                spark.sharedState().externalCatalog().dropPartitions("default", "late", ninth, true, false, true);
                throw new LinkageError("the driver dies");
            });
            Throwable death =
                    catchThrowable(() -> spark.sql("INSERT OVERWRITE late SELECT a, 1 FROM l JOIN r ON a = b"));
            Validate.validState(ExceptionUtils.getRootCause(death) instanceof LinkageError, "%s", death);
        }

        assertThat(sessions.newSession().table("late").count()).isEqualTo(2001);
    }

    @Test
    void anOverwriteReplacesASingleObject() throws IOException {
        var out = new org.apache.hadoop.fs.Path("s3a://lake/report.parquet");
        out.getFileSystem(spark.sessionState().newHadoopConf()).create(out).close();

        spark.sql("SELECT a FROM l JOIN r ON a = b").write().mode("overwrite").parquet(out.toString());

        assertThat(spark.read().parquet(out.toString()).count()).isEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"magic", "file"})
    void soDoThoseThatASmallJoinReplaces(String committer) {
        spark.conf().set("fs.s3a.committer.name", committer);
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), "1000000000");
        String out = "s3a://lake/small-" + committer;
        String query = "SELECT %s AS a, day FROM l JOIN r ON a = b";
        spark.range(3).write().parquet(out);

        assertThatThrownBy(() -> spark.sql(query.formatted("IF(a + b = 14, raise_error('a bad value'), a)"))
                        .write()
                        .mode("overwrite")
                        .parquet(out))
                .hasStackTraceContaining("a bad value");
        assertThat(spark.read().parquet(out).count()).isEqualTo(3);

        spark.sql(query.formatted("a"))
                .write()
                .mode("overwrite")
                .partitionBy("day")
                .parquet(out);
        assertThat(sorted(spark.read().parquet(out))).isEqualTo(sessions.sparksRows(query.formatted("a")));
    }

    @Test
    void anEmptyPartitionedResultReplacesTheOldOne() throws IOException {
        spark.conf().set("fs.s3a.committer.name", "magic");
        String query = "SELECT a, b, day FROM l JOIN r USING (k)";
        spark.sql(query).write().partitionBy("day").parquet("s3a://lake/emptied");

        for (String mode : List.of("append", "overwrite")) {
            spark.sql(query + " WHERE a + b < 0")
                    .write()
                    .mode(mode)
                    .partitionBy("day")
                    .parquet("s3a://lake/emptied");
        }

        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/emptied");
        assertThat(out.getFileSystem(spark.sessionState().newHadoopConf()).listStatus(out))
                .extracting(entry -> entry.getPath().getName())
                .containsExactly("_SUCCESS");
    }

    /** A file under another job's magic folder is an upload that is not complete yet. */
    @ParameterizedTest
    @CsvSource({"committing", "running"})
    void aWriteSparesTheUploadsOfAnother(String state) throws IOException {
        spark.conf().set("fs.s3a.committer.name", "magic");
        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/" + state);
        S3AFileSystem files =
                (S3AFileSystem) out.getFileSystem(spark.sessionState().newHadoopConf());
        if (state.equals("committing")) {
            files.create(out.suffix("/.evenjoin-append---0123456789abcdef")).close();
        }
        String magic = SparkLine.isAtLeast("4.0") ? "/__magic_job-other" : "/__magic/job-other";
        try (OutputStream upload = files.create(out.suffix(magic + "/__base/other.parquet"))) {
            upload.write(1);
        }

        spark.sql("SELECT a, b" + FROM).write().mode("append").parquet(out.toString());

        assertThat(files.listMultipartUploads(state)).hasSize(1);
        assertThat(files.exists(out.suffix(magic))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"append", "overwrite"})
    void aRunIdIsRefused(String mode) throws IOException {
        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/named");
        spark.conf().set(Setting.RUN_ID.key(), "monday");

        assertThatThrownBy(() -> spark.sql("SELECT a" + FROM).write().mode(mode).parquet(out.toString()))
                .hasMessageContainingAll("[UNSUPPORTED_WRITE]", "local disk or HDFS");

        assertThat(out.getFileSystem(spark.sessionState().newHadoopConf()).exists(out))
                .isFalse();
    }

    /** The files and the record are those of an overwrite that has died before it deleted the old files. */
    @Test
    void theRerunOfAnOverwriteOfItsOwnCachedRowsAsks() throws IOException {
        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/own");
        spark.conf().set("fs.s3a.committer.name", "magic");
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);
        spark.range(4).write().parquet(out.toString());
        spark.range(4).write().mode("append").parquet(out.toString());
        FileSystem files = out.getFileSystem(spark.sessionState().newHadoopConf());
        try (OutputStream record = files.create(out.suffix("/.evenjoin-overwrite-0123456789abcdef"))) {
            record.write('/');
        }
        Runnable rerun = () -> spark.read()
                .parquet(out.toString())
                .cache()
                .join(spark.range(4), "id")
                .write()
                .mode("overwrite")
                .parquet(out.toString());

        // Hadoop gives the same file system to the other tests.
        files.getConf().set(PATIENCE, "100ms");
        try {
            assertThatThrownBy(rerun::run).hasMessageContaining("[AMBIGUOUS_RERUN]");
            Dataset<Row> asManyAsItHas =
                    spark.range(spark.read().parquet(out.toString()).count()).join(spark.range(8), "id");
            assertThatThrownBy(() -> asManyAsItHas.write().mode("overwrite").parquet(out.toString()))
                    .hasMessageContaining("[AMBIGUOUS_RERUN]");

            spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
            rerun.run();
        } finally {
            files.getConf().unset(PATIENCE);
        }
        assertThat(files.globStatus(out.suffix("/.evenjoin-overwrite-*"))).isEmpty();
    }

    /** The files and the record are those of an overwrite that has died while it deleted the old partition. */
    @Test
    void aReaderOfOnlyTheOldPartitionsDoesNotGetAPartOfThem() throws IOException {
        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/half");
        spark.conf().set("fs.s3a.committer.name", "magic");
        spark.range(4).write().parquet(out + "/day=9");
        FileSystem files = out.getFileSystem(spark.sessionState().newHadoopConf());
        String written = "day=1/part-00000-0-0-0123456789abcdef.parquet";
        try (OutputStream record = files.create(out.suffix("/.evenjoin-overwrite-0123456789abcdef"))) {
            record.write(("/\n" + written).getBytes(StandardCharsets.UTF_8));
        }

        files.getConf().set(PATIENCE, "100ms");
        try {
            assertThat(spark.read().parquet(out + "/day=9").count()).isEqualTo(4);
            files.create(out.suffix("/" + written)).close();
            assertThatThrownBy(() -> spark.read().parquet(out + "/day=9").count())
                    .hasMessageContaining("[INCOMPLETE_INPUT]");
        } finally {
            files.getConf().unset(PATIENCE);
        }
    }

    /** The record and the work folder are those of an unknown write that has died while it created the folder. */
    @Test
    void theModeIgnoreDoesNotTakeAPartForTheResult() throws IOException {
        org.apache.hadoop.fs.Path out = new org.apache.hadoop.fs.Path("s3a://lake/created");
        spark.conf().set("fs.s3a.committer.name", "magic");
        FileSystem files = out.getFileSystem(spark.sessionState().newHadoopConf());
        files.create(out.suffix("/.evenjoin-append---0123456789abcdef")).close();

        files.mkdirs(out.suffix("/_temporary-0123456789abcdef"));
        Runnable write =
                () -> spark.sql("SELECT a, b" + FROM).write().mode("ignore").parquet(out.toString());

        files.getConf().set(PATIENCE, "100ms");
        try {
            assertThatThrownBy(write::run).hasMessageContaining("[OUTPUT_EXISTS]");
            files.delete(out.suffix("/.evenjoin-append---0123456789abcdef"), false);
            write.run();
            spark.sql("SELECT b, a" + FROM).write().mode("ignore").parquet(out.toString());
        } finally {
            files.getConf().unset(PATIENCE);
        }

        assertThat(sorted(spark.read().parquet(out.toString()))).isEqualTo(sessions.sparksRows("SELECT a, b" + FROM));
    }

    /** Another reader may have taken the new constant from the half-replaced folder. */
    @Test
    void theRerunOfAnOverwriteAsksIfItsConstantsDiffer() throws IOException, IllegalAccessException {
        spark.conf().set("fs.s3a.committer.name", "magic");
        spark.sql(
                "CREATE TABLE raised (a LONG, day LONG) USING parquet PARTITIONED BY (day) LOCATION 's3a://lake/raised'");
        String overwrite = "INSERT OVERWRITE raised SELECT a + %d, day" + FROM;
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("createPartitions", () -> {
                throw new LinkageError("the driver dies");
            });
            assertThatThrownBy(() -> spark.sql(overwrite.formatted(1))).hasStackTraceContaining("the driver dies");
        }
        FileSystem files =
                FileSystem.get(URI.create("s3a://lake/"), spark.sessionState().newHadoopConf());

        files.getConf().set(PATIENCE, "100ms");
        try {
            assertThatThrownBy(() -> spark.sql(overwrite.formatted(2))).hasMessageContaining("[AMBIGUOUS_RERUN]");
            spark.sql(overwrite.formatted(1));
        } finally {
            files.getConf().unset(PATIENCE);
        }

        assertThat(sorted(spark.table("raised"))).isEqualTo(sessions.sparksRows("SELECT a + 1, day" + FROM));
    }

    /** A task keeps four files open there, and uploads the others from its disk. */
    @Test
    void manyPartitionsGetTheirOwnRows() {
        spark.conf().set("fs.s3a.committer.name", "magic");
        spark.conf().set(Setting.CORES.key(), 1);
        String query = "SELECT a, b, int(a % 9) AS part" + FROM;
        spark.sql(query).write().partitionBy("part").parquet("s3a://lake/many");

        assertThat(sorted(spark.read().parquet("s3a://lake/many"))).isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void aCommitterThatStagesOnTheExecutorsStaysSparks() {
        spark.conf().set("fs.s3a.committer.name", "directory");
        spark.sql("CREATE TABLE staged (a BIGINT) USING parquet LOCATION 's3a://lake/staged'");

        assertThat(TestSessions.explain(spark, "INSERT INTO staged SELECT a" + FROM))
                .contains("falls back to Spark", "DirectoryStagingCommitter");
    }

    private Path download(String table) throws IOException {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        org.apache.hadoop.fs.Path source = new org.apache.hadoop.fs.Path("s3a://lake/" + table);
        FileSystem files = source.getFileSystem(hadoop);
        FileUtil.copy(files, source, folder.resolve(table).toFile(), false, hadoop);
        return folder.resolve(table);
    }
}
