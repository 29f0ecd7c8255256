package io.evenjoin.spark.size;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.operator.PlannedJoin;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a profile or a prediction sends to the driver does not grow with the scan tasks times the frequent keys. */
class ManyScanTasksTest {
    private static final int KEYS = 2000;
    private static final int TASKS = 100;

    /** The counts and labels of one task take about 140 kB, and so those of all 28 MB. */
    @Test
    void theKeyCountsAreAddedUpOnTheExecutors() throws Exception {
        try (SparkSession spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.driver.maxResultSize", "16m")
                .config("spark.evenjoin.sampleStride", "1")
                .getOrCreate()) {
            int rows = KEYS * TASKS;
            PlannedJoin join = PlannedJoin.of(spark.sql(
                    "SELECT l.k FROM %s l JOIN %s r USING (k)".formatted(table(0, rows), table(rows, 2 * rows))));

            assertThat(join.predict(JoinProgress.NONE).forecast().pairs())
                    .isEqualTo(BigInteger.valueOf((long) KEYS * TASKS * TASKS));
        }
    }

    /** Each of over 100 tasks has 1,024 keys to list, which take 35 kB. */
    @Test
    void theProfilesOfFilesAreAddedUpOnTheExecutors(@TempDir Path folder) throws Exception {
        try (SparkSession spark = withResultLimit("2m")) {
            int rows = 64 * 4096;
            spark.range(0, rows, 1, 64)
                    .selectExpr("if(id % 4 = 0, -1, id div 4) k")
                    .write()
                    .mode("overwrite")
                    .parquet(folder.toString());

            Profile profile = PlannedJoin.of(spark.sql(
                            "SELECT l.k FROM parquet.`%1$s` l JOIN parquet.`%1$s` r USING (k)".formatted(folder)))
                    .profile();

            assertThat(profile.rows()).isEqualTo(new Both<>((long) rows, (long) rows));
            assertThat(profile.keys())
                    .filteredOn(key -> key.leftRows() > 3)
                    .singleElement()
                    .satisfies(key ->
                            assertThat(List.of(key.leftRows(), key.rightRows())).containsOnly(rows / 4L));
        }
    }

    /** The driver has room for the keys of 16 tasks, and the scan has over 100. Each has a key of its own. */
    @Test
    void tasksThatSampleSeveralSplitsFindWhatSingleOnesDo(@TempDir Path folder) throws Exception {
        try (SparkSession spark = withResultLimit("8m")) {
            int rows = 64 * 4096;
            spark.conf().set("spark.evenjoin.cores", 4);
            spark.conf().set("spark.evenjoin.maxTaskRows", 4200);
            spark.range(0, rows, 1, 64)
                    .selectExpr("CASE id % 4 WHEN 0 THEN -1 WHEN 1 THEN -2 - id div 4096 ELSE id END k")
                    .write()
                    .mode("overwrite")
                    .parquet(folder.toString());
            PlannedJoin join = PlannedJoin.of(
                    spark.sql("SELECT l.k FROM parquet.`%1$s` l JOIN parquet.`%1$s` r USING (k)".formatted(folder)));
            int jobsBefore = spark.sparkContext().dagScheduler().numTotalJobs();

            Profile profile = join.profile();

            assertThat(spark.sparkContext().dagScheduler().numTotalJobs()).isEqualTo(jobsBefore + 1);
            assertThat(profile.rows()).isEqualTo(new Both<>((long) rows, (long) rows));
            assertThat(profile.keys()).hasSize(65).allMatch(key -> key.leftRows() == key.rightRows());
            assertThat(profile.keys()).filteredOn(key -> key.leftRows() == 1024).hasSize(64);
            assertThat(profile.keys()).anyMatch(key -> key.leftRows() == rows / 4);
        }
    }

    /** Each of the 13 merges of 200 tasks' samples has 4,096 keys to list, which take 140 kB. */
    @Test
    void theMergesOfAProfileListOnlySoManyKeysInAll() throws Exception {
        try (SparkSession spark = withResultLimit("1m")) {
            String side = "(SELECT if(id %% 3 = 0, -1, id div 3) k FROM range(0, 210000, 1, %d))".formatted(TASKS);

            Profile profile = PlannedJoin.of(spark.sql("SELECT l.k FROM %1$s l JOIN %1$s r USING (k)".formatted(side)))
                    .profile();

            assertThat(profile.keys()).anyMatch(key -> key.leftRows() == 70_000 && key.rightRows() == 70_000);
        }
    }

    /** As if for one core, so that each of 200 tasks could list the band values of all its 12,000 rows, at 16 bytes each. */
    @Test
    void theSampleOfABandDoesNotGrowWithTheTasks() throws Exception {
        try (SparkSession spark = withResultLimit("24m")) {
            spark.conf().set("spark.evenjoin.cores", 1);
            String side = "(SELECT id k, id * 3 t FROM range(0, 1200000, 1, %d))".formatted(TASKS);

            Profile profile = PlannedJoin.of(
                            spark.sql("SELECT l.k FROM %1$s l JOIN %1$s r ON l.k = r.k AND l.t >= r.t".formatted(side)))
                    .profile();

            assertThat(profile.band().left().size()).isGreaterThan(1 << 17);
        }
    }

    private static SparkSession withResultLimit(String limit) {
        return SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.driver.maxResultSize", limit)
                .config("spark.evenjoin.sampleStride", "1")
                .config("spark.evenjoin.cores", "64")
                .config("spark.evenjoin.minTaskRows", "1")
                .getOrCreate();
    }

    private static String table(int from, int to) {
        return "(SELECT md5(string(id %% %d)) k FROM range(%d, %d, 1, %d))".formatted(KEYS, from, to, TASKS);
    }
}
