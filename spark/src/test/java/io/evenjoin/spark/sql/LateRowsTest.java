package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another writer commits a row while an overwrite joins. The scheme viewfs stands in for an object store. */
class LateRowsTest {
    private static final AtomicReference<Callable<?>> MEANWHILE = new AtomicReference<>();
    private static final String FROM = " JOIN r ON a = b AND meanwhile(a, b)";

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private static Path store;

    private final SparkSession spark = sessions.newSession();

    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
        Configuration hadoop = sessions.newSession().sparkContext().hadoopConfiguration();
        hadoop.set("fs.viewfs.mounttable.late.link." + store, store.toUri().toString());
    }

    @BeforeEach
    void registerFunction() throws Exception {
        folder = Files.createTempDirectory(store, "case");
        spark.conf().set(Setting.MODE.key(), "always");
        UDF2<Long, Long, Boolean> meanwhile =
                (a, b) -> MEANWHILE.getAndSet(() -> true).call() != null;
        spark.udf().register("meanwhile", meanwhile, DataTypes.BooleanType);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "file://       | dynamic | SELECT a + 100, day FROM t",
                "file://       | static  | PARTITION (day = 1) SELECT a FROM l",
                "viewfs://late | dynamic | SELECT a, 1 FROM l",
                "viewfs://late | static  | SELECT a, 1 FROM l"
            })
    void anOverwriteDeletesNoRowThatCameAfterItsSubmission(String scheme, String mode, String query) {
        createTable(scheme, mode);
        MEANWHILE.set(() -> commitRow(1));

        assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE t " + query + FROM))
                .hasStackTraceContaining("[OUTPUT_EXISTS]");
        assertThat(rowsOnDisk()).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"file://", "viewfs://late"})
    void norDoesOneThatStartsOver(String scheme) {
        createTable(scheme, "static");
        spark.read().parquet(folder.resolve("row").toString()).createOrReplaceTempView("touched");
        MEANWHILE.set(() -> {
            Files.setLastModifiedTime(rowFile(), FileTime.fromMillis(1));
            return commitRow(1);
        });

        assertThatThrownBy(() -> spark.sql(
                        "INSERT OVERWRITE t PARTITION (day = 1) SELECT a FROM (SELECT a + 2 a FROM touched)" + FROM))
                .hasStackTraceContaining("[OUTPUT_EXISTS]");
        assertThat(rowsOnDisk()).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"file://", "viewfs://late"})
    void otherPartitionsMayChangeMeanwhile(String scheme) {
        createTable(scheme, "dynamic");
        MEANWHILE.set(() -> commitRow(0));

        spark.sql("INSERT OVERWRITE t SELECT a, 1 FROM (SELECT a FROM l WHERE a = 1)" + FROM);

        assertThat(spark.read().parquet(folder.resolve("t/day=0").toString()).count())
                .isEqualTo(6);
        assertThat(spark.sql("SELECT DISTINCT a FROM t WHERE day = 1").count()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"file://, dynamic", "file://, static", "viewfs://late, dynamic", "viewfs://late, static"})
    void norOneThatWasRewrittenToTheSameLength(String scheme, String mode) throws Exception {
        createTable(scheme, mode);
        Path file = commitRow(1);
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        MEANWHILE.set(() -> Files.write(file, Files.readAllBytes(file)));

        assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE t SELECT a, 1 FROM l" + FROM))
                .hasStackTraceContaining("[OUTPUT_EXISTS]");
        assertThat(rowsOnDisk()).isEqualTo(11);
    }

    /** As in a backfill that loads several days at once. The other writer has the day 1. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anOverwriteOfDynamicPartitionsGoesOnInAFolderThatAnotherHasCreated(int day) {
        spark.sql("SELECT -1L a").write().parquet(folder.resolve("row").toString());
        MEANWHILE.set(() -> {
            Files.createDirectories(folder.resolve("t/day=1"));
            return commitRow(1);
        });
        String query = "SELECT a, " + day + " day FROM l" + FROM;

        Throwable failure = catchThrowable(() -> spark.sql(query)
                .write()
                .mode("overwrite")
                .option("partitionOverwriteMode", "dynamic")
                .partitionBy("day")
                .parquet(folder.resolve("t").toString()));

        if (day == 1) {
            assertThat(failure).hasStackTraceContaining("[OUTPUT_EXISTS]");
        } else {
            assertThat(failure).isNull();
        }
        assertThat(rowsOnDisk()).isEqualTo(1 + (day == 1 ? 0 : spark.sql(query).count()));
    }

    private void createTable(String scheme, String mode) {
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", mode);
        spark.sql("DROP TABLE IF EXISTS t");
        spark.sql("CREATE TABLE t (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s%s/t'"
                .formatted(scheme, folder));
        spark.sql("INSERT INTO t SELECT id, int(id % 2) FROM range(10)");
        spark.sql("SELECT -1L a").write().parquet(folder.resolve("row").toString());
    }

    private Path commitRow(int day) throws Exception {
        return Files.copy(rowFile(), folder.resolve("t/day=" + day + "/theirs.parquet"));
    }

    private Path rowFile() {
        return folder.resolve("row")
                .toFile()
                .listFiles((any, name) -> name.endsWith(".parquet"))[0]
                .toPath();
    }

    private long rowsOnDisk() {
        return spark.read().parquet(folder.resolve("t").toString()).count();
    }
}
