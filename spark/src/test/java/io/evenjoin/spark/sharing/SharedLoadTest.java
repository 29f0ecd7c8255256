package io.evenjoin.spark.sharing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.LocalCluster;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.sharing.SharedWrite.Job;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The load bound of a shared join on real executors, when all its narrower joins keep the same small part of it. */
@Tag("slow")
@Timeout(300)
class SharedLoadTest {
    private static final int WORKERS = 5;
    private static final int NARROWER_JOINS = 29;

    @AutoClose
    private static LocalCluster cluster;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(WORKERS, Map.of("spark.locality.wait", 0, Setting.BATCH_ROWS.key(), 256));
    }

    /** For the widest join, the key is worth one tile. */
    @Test
    void filtersThatKeepOneKey() {
        table("l", 200_000, "if(id % 1400 = 0, -1, id)");
        table("r", 200_000, "if(id % 1400 = 0, -1, id)");
        assertBound("l.k = r.k AND l.k BETWEEN -1# AND -1", 143 * 143);
    }

    /** No filter of one side could tell the plan so. */
    @Test
    void windowsThatOnlyOneKeyPasses() {
        table("l", 200_000, "if(id < 140, -1, id)");
        table("r", 200_000, "if(id < 140, -1, id + 10000)");
        assertBound("l.k = r.k AND l.v BETWEEN r.v - 2# AND r.v + 200", 140 * 140);
    }

    /** By itself, the widest join would leave the key's rows on the workers that read them. */
    @Test
    void filtersThatKeepTheFirstRowsOfAKeyThatIsHotInOneTable() {
        table("l", 200_000, "if(id % 2 = 0, -1, id)");
        table("r", 100_000, "if(id < 4, -1, id)");
        assertBound("l.k = r.k AND l.k < 0 AND l.v BETWEEN -1# AND 19999", 10_000 * 4);
    }

    /** By itself, the widest join would be a broadcast join. */
    @Test
    void filtersThatKeepTheFirstRowsOfTheLargeTable() {
        table("l", 1_000_000, "id % 100");
        table("r", 100, "id");
        assertBound("l.k = r.k AND l.v BETWEEN -1# AND 24999", 25_000);
    }

    /** One task has scanned all those rows. */
    @Test
    void filtersThatKeepTheNullKeys() {
        table("l", 200_000, "if(id < 18000, NULL, id)");
        table("r", 100_000, "id");
        assertBound(
                "(SELECT * FROM l WHERE v BETWEEN -1# AND 17999) l LEFT JOIN r ON l.k = r.k",
                "l LEFT JOIN r ON l.k = r.k",
                18_000);
    }

    private void table(String name, long rows, String key) {
        SparkSession spark = cluster.spark();
        String path = folder.resolve(name).toString();
        spark.range(0, rows, 1, 4 * WORKERS)
                .selectExpr(key + " AS k", "id AS v", "-id AS a", "id + 1 AS b", "id + 2 AS c")
                .write()
                .parquet(path);
        spark.read().parquet(path).createOrReplaceTempView(name);
    }

    private void assertBound(String on, long pairs) {
        assertBound("l JOIN r ON " + on, "l JOIN r ON l.k = r.k", pairs);
    }

    /** @param narrower differs between the jobs by the number in place of its {@code #}, and keeps the same rows in all */
    private void assertBound(String narrower, String widest, long pairs) {
        List<Job> jobs = IntStream.rangeClosed(0, NARROWER_JOINS)
                .mapToObj(job -> job(job, job == 0 ? widest : narrower.replace("#", "%02d".formatted(job))))
                .toList();
        Map<Job, StagedJoin> staged = SharedWrite.run(jobs, new JobMonitor(cluster.spark()), JoinProgress.NONE);
        staged.values().forEach(StagedJoin::close);
        assertThat(staged).hasSameSizeAs(jobs);
        JoinReport report = staged.get(jobs.get(1)).outcome().report();
        assertThat(report.counts().stored()).isEqualTo(pairs);
        assertThat(report.loadRatio()).isLessThanOrEqualTo(2);
        assertThat(report.byteLoadRatio()).isLessThanOrEqualTo(2);
    }

    private Job job(int index, String from) {
        Dataset<Row> joined = cluster.spark().sql("SELECT l.*, r.v AS w FROM " + from);
        WriteRequest request = new WriteRequest(folder.resolve("job" + index).toString(), false, "l", "r", Map.of());
        PlannedJoin join = PlannedJoin.of(joined);
        return new Job(
                CommittedJoin.of(joined, CommittedJoin.folder(cluster.spark(), request), request),
                join,
                JoinShape.of(join).fold(reason -> fail(reason), shape -> shape));
    }
}
