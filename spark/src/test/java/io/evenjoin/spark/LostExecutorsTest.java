package io.evenjoin.spark;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.DoubleType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.ExplainMode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Map$;

/** Executors die under queries in a Spark with default settings. Each query must finish, with the rows of Spark's own join. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class LostExecutorsTest {
    private static final int WORKERS = 3;
    private static final String DISTINCT_SIDES =
            "(SELECT DISTINCT * FROM l) l FULL JOIN (SELECT DISTINCT * FROM r) r ON l.k = r.k";
    private static LocalCluster cluster;
    private static SparkSession spark;

    @TempDir
    static Path tables;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        cluster = new LocalCluster(
                WORKERS,
                Map.of(
                        "spark.sql.shuffle.partitions",
                        6,
                        "spark.sql.adaptive.coalescePartitions.enabled",
                        false,
                        "spark.sql.autoBroadcastJoinThreshold",
                        -1,
                        "spark.shuffle.io.maxRetries",
                        0,
                        Setting.TIMEOUT_SECONDS.key(),
                        1));
        spark = cluster.spark();
        saveTable("l", 3000, 0);
        saveTable("r", 1000, 500);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void declareFaults() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        spark.conf().set(Setting.MODE.key(), "always");
        File died = folder.resolve("died").toFile();
        UDF1<Object, Boolean> dying = any -> {
            if (TaskContext.getPartitionId() >= TaskContext.get().numPartitions() / 4 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return true;
        };
        spark.udf().register("dies_once", udf(dying, BooleanType));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " AND (l.id + r.id) % 401 = 0"})
    void shuffledSidesSurviveALossWhileSparkWritesTheirJoin(String condition) {
        String from = " FROM " + DISTINCT_SIDES + condition;
        Dataset<Row> joined = spark.sql("SELECT l.id a, r.id b, dies_once(l.id + r.id) alive" + from);
        assertThat(plan(joined)).contains("EvenJoin");

        joined.write().orc(path("out"));

        assertThat(folder.resolve("died")).exists();
        assertThat(digest(spark.read().orc(path("out")))).isEqualTo(digestBySpark("SELECT l.id a, r.id b" + from));
    }

    /** Four attempts of the last stage miss blocks, which is Spark's limit. The executor is lost in the second. */
    @Test
    void aLossGivesAStageAfterTheJoinItsAttemptsBack() {
        File marks = folder.toFile();
        UDF1<Object, Boolean> missing = any -> missBlocksFourTimes(marks);
        Dataset<Row> joined = spark.sql("SELECT l.id a, r.id b FROM l FULL JOIN r ON l.id = r.id");
        SparkListener listener = new SparkListener() {
            @Override
            public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
                Failable.get(new File(marks, "removed")::createNewFile);
            }
        };
        spark.sparkContext().addSparkListener(listener);
        try {
            joined.repartition(1)
                    .withColumn(
                            "alive",
                            udf(missing, BooleanType).asNondeterministic().apply(joined.col("a")))
                    .write()
                    .parquet(path("out"));
        } finally {
            spark.sparkContext().removeSparkListener(listener);
        }

        assertThat(folder.resolve("died")).exists();
        assertThat(marks.list((parent, name) -> name.startsWith("stage")))
                .as("the write did not start over")
                .hasSize(1);
        assertThat(digest(spark.read().parquet(path("out"))))
                .isEqualTo(digestBySpark("SELECT id a, if(id < 1000, id, NULL) b FROM l"));
    }

    /** The dead executor has some of Spark's shuffle too. The left side's map tasks get their rows in another order after the loss. */
    @Test
    void aJoinThatWasTakenOverAfterSparksShuffleSurvivesALoss() {
        String query = """
                SELECT l.id a, r.id b %s
                FROM (SELECT explode(array(id)) id, k FROM l WHERE id < 1500 UNION SELECT explode(array(id)), k FROM l WHERE id > 999) l FULL JOIN r ON l.k = r.k""";
        Dataset<Row> joined = spark.sql(query.formatted(", dies_once(l.id + r.id) alive"));
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_PAIRS.key(), 1000);

        Row ours = digest(spark.createDataFrame(joined.collectAsList(), joined.schema()));

        assertThat(ours).isEqualTo(digestBySpark(query.formatted("")));
        assertThat(plan(joined)).contains("EvenJoin FULL", "MapOutputs");
        assertThat(folder.resolve("died")).exists();
    }

    /** The executor dies while the units run. The small side is in files, or Spark computes it. */
    @ParameterizedTest
    @ValueSource(strings = {"ALL", "DISTINCT"})
    void aBroadcastJoinSurvivesALoss(String quantifier) {
        spark.range(0, 100_000, 1, 6)
                .selectExpr("id", "nullif(id % 40, 7) k")
                .write()
                .parquet(path("large"));
        spark.range(0, 30, 1, 3).selectExpr("id", "id + 20 k").write().parquet(path("small"));
        String query =
                "SELECT l.id a, r.id b %%s FROM parquet.`%s` l FULL JOIN (SELECT %s * FROM parquet.`%s`) r ON l.k = r.k"
                        .formatted(path("large"), quantifier, path("small"));
        spark.conf().set(Setting.BATCH_ROWS.key(), 64);
        spark.conf().set(Setting.SHARED_TABLE.key(), "right");
        try {
            spark.sql(query.formatted(", dies_once(l.id + r.id) alive")).write().parquet(path("out"));
        } finally {
            spark.conf().unset(Setting.SHARED_TABLE.key());
            spark.conf().unset(Setting.BATCH_ROWS.key());
        }

        JoinReport report = Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(path("out")))
                .report();
        assertThat(folder.resolve("died")).exists();
        assertThat(report.shuffledBytes()).as("the large side was not shuffled").isLessThan(100_000);
        assertThat(digest(spark.read().parquet(path("out")))).isEqualTo(digestBySpark(query.formatted("")));
    }

    /** Each sum has a term from each file, and they arrive in another order after the loss. */
    @Test
    void aSideWhoseSumsRoundOtherwiseSurvivesALoss() {
        String query = """
                SELECT g + cast(round(s * 7) AS BIGINT) a, r.id b %s
                FROM (SELECT id %% 400 g, least(id %% 400 %% 3, 1) * (id %% 400) k, sum(id / 7D) s FROM l GROUP BY 1, 2) l
                FULL JOIN r ON l.k = r.k""";
        Dataset<Row> joined = spark.sql(query.formatted(", dies_once(g + r.id) alive"));
        assertThat(plan(joined)).contains("EvenJoin");

        joined.write().orc(path("out"));

        assertThat(folder.resolve("died")).exists();
        assertThat(digest(spark.read().orc(path("out")))).isEqualTo(digestBySpark(query.formatted("")));
    }

    /** Each file has rows of each group, which tie. The first to arrive would be another after the loss. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT g, k, first(id) id FROM %s GROUP BY g, k",
                "SELECT g, k, bigint(max_by(string(id), g)) id FROM %s GROUP BY g, k",
                "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY k) n FROM %s) WHERE n = 1"
            })
    void aSideThatKeepsOneOfSomeTiedRowsSurvivesALoss(String side) {
        String groups = "(SELECT id, id % 400 g, least(id % 400 % 3, 1) * (id % 400) k FROM l)";
        String query = "SELECT l.id %% 400 a, r.id b %s FROM (%s) l FULL JOIN r ON l.k = r.k";

        spark.sql(query.formatted(", dies_once(l.id + r.id) alive", side.formatted(groups)))
                .write()
                .orc(path("out"));

        assertThat(folder.resolve("died")).exists();
        assertThat(digest(spark.read().orc(path("out"))))
                .isEqualTo(digestBySpark(query.formatted("", side.formatted(groups))));
    }

    /** A generator cannot be sampled, so only Spark's shuffle shows the skew. The rows of a group tie, and differ in their id. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "orc | SELECT g, first(k) k, first(id) id FROM %s GROUP BY g",
                "orc | SELECT g, max(k) k, bigint(max_by(string(id), g)) id FROM %s GROUP BY g",
                "orc | SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY k) n FROM %s) WHERE n = 1",
                "parquet | SELECT * FROM (SELECT *, lag(k) OVER (PARTITION BY g ORDER BY k) n FROM %s) WHERE n IS NULL"
            })
    void aSideWithTiesThatSparkHasAlreadyShuffledSurvivesALoss(String format, String side) {
        String groups =
                "(SELECT id, id % 400 g, least(id % 400 % 3, 1) * (id % 400) k FROM (SELECT explode(array(id)) id FROM (TABLE l UNION ALL SELECT * FROM l WHERE id < 99)))";
        String query = "SELECT l.id %% 400 a, r.id b %s FROM (%s) l FULL JOIN r ON l.k = r.k";
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_PAIRS.key(), 1000);
        Dataset<Row> joined = spark.sql(query.formatted(", dies_once(l.id + r.id) alive", side.formatted(groups)));
        assertThat(plan(joined)).doesNotContain("EvenJoin FULL");

        joined.write().format(format).save(path("out"));

        assertThat(folder.resolve("died")).exists();
        assertThat(digest(spark.read().format(format).load(path("out"))))
                .isEqualTo(digestBySpark(query.formatted("", side.formatted(groups))));
        assertThat(folder.resolve("out/_manifest.json").toFile().exists()).isEqualTo(format.equals("parquet"));
    }

    /** Spark shuffles it once for both sides. */
    @Test
    void suchASideThatIsJoinedWithItselfKeepsTheSameRowsOnBothSides() {
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_PAIRS.key(), 1000);
        Dataset<Row> pairs = spark.sql("""
                WITH picked AS (
                  SELECT id % 400 g, first(least(id % 400 % 3, 1) * (id % 400)) k, first(id) id FROM (SELECT explode(array(id)) id FROM (TABLE l UNION ALL TABLE l)) GROUP BY g)
                SELECT a.g = b.g, a.id = b.id FROM picked a FULL JOIN picked b ON a.k = b.k""");

        assertThat(pairs.collectAsList())
                .hasSize(134 * 134 + 266)
                .allMatch(pair -> pair.getBoolean(0) == pair.getBoolean(1));
        assertThat(plan(pairs)).contains("EvenJoin FULL");
    }

    @Test
    void aSideThatDiffersBeforeAnyRowIsJoinedIsRoutedAgain() {
        File died = folder.resolve("died").toFile();
        UDF1<Long, Long> key = value -> {
            boolean routing = Arrays.toString(new Throwable().getStackTrace()).contains(Mapper.class.getName());
            if (routing && TaskContext.getPartitionId() == 5 && died.createNewFile()) {
                Runtime.getRuntime().halt(1);
            }
            return value;
        };
        spark.udf().register("dies_in_routing", udf(key, LongType));
        spark.udf().register("undeclared_random", udf((Long any) -> Math.random(), DoubleType));
        String query = """
                SELECT l.id + floor(chance) a, r.id b
                FROM (SELECT *, undeclared_random(id) chance FROM (SELECT DISTINCT * FROM l)) l FULL JOIN r ON %s(l.k) = r.k""";

        Row ours = digest(spark.sql(query.formatted("dies_in_routing")).distinct());

        assertThat(died).exists();
        assertThat(ours).isEqualTo(digestBySpark(query.formatted("")));
    }

    @Test
    void aReportWhoseSidesWeSumFirstIsOurs() {
        assertThat(plan(spark.sql(
                        "SELECT l.id % 7, r.id % 5, sum(l.id / 7D) FROM l FULL JOIN r ON l.k = r.k GROUP BY ALL")))
                .contains("EvenJoin FULL");
    }

    @Test
    void aReportIsMadeAgainWhenItsPartialAggregatesAreLost() throws InterruptedException {
        String query = "SELECT l.id % 7 a, count(*) + sum(r.id) b FROM " + DISTINCT_SIDES + " GROUP BY 1";
        Dataset<Row> report = spark.sql(query);
        spark.conf().set("spark.sql.adaptive.enabled", false);
        assertThat(plan(report)).contains("EvenJoinAggregate");
        report.queryExecution().toRdd(); // This joins the tiles, and leaves their groups on the executors.
        spark.conf().unset("spark.sql.adaptive.enabled");

        cluster.killAnExecutor();
        cluster.awaitExecutors(WORKERS);

        List<Row> rows = report.collectAsList();
        assertThat(digest(spark.createDataFrame(rows, report.schema()))).isEqualTo(digestBySpark(query));
    }

    @Test
    void ourWriteStartsOverWhenARerunGivesRowsOtherIds() {
        spark.sql("""
                SELECT l.id, number FROM (SELECT *, monotonically_increasing_id() number FROM (SELECT DISTINCT id FROM l)) l
                JOIN l r ON l.id = r.id AND dies_once(l.number + r.id)""").write().parquet(path("out"));

        assertThat(folder.resolve("died")).exists();
        assertThat(folder.resolve("out/_manifest.json")).exists();
        assertThat(spark.read()
                        .parquet(path("out"))
                        .selectExpr("count(*)", "count(DISTINCT id)", "count(DISTINCT number)")
                        .head()
                        .mkString(" "))
                .isEqualTo("3000 3000 3000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, sum(id / 7D) id FROM l GROUP BY k, id % 10",
                "SELECT sum(id / 7D) k, id FROM l GROUP BY id",
                "SELECT k, sum(id / 7D) id FROM l GROUP BY k HAVING sum(id / 7D) > 1",
                "SELECT k, first(id) id FROM l GROUP BY k",
                "SELECT k, row_number() OVER (PARTITION BY k ORDER BY id % 2) id FROM l",
                "SELECT k, sum(id) OVER (PARTITION BY k ORDER BY id % 2 ROWS 1 PRECEDING) id FROM l",
                "SELECT k, rand(1) id FROM (SELECT DISTINCT * FROM l)",
                "SELECT * FROM (SELECT DISTINCT * FROM l) TABLESAMPLE (50 PERCENT)",
                "SELECT * FROM l LIMIT 2000",
                "SELECT k, max(id / 7D) + sum(id) + avg(id) + count(DISTINCT id) id FROM l GROUP BY k",
                "SELECT k, rank() OVER (PARTITION BY k ORDER BY id) + sum(id) OVER (PARTITION BY k) id FROM l",
                "SELECT k, rand() + monotonically_increasing_id() id FROM l TABLESAMPLE (50 PERCENT)",
                "SELECT /*+ REPARTITION(3) */ l.* FROM l JOIN r USING (id) UNION SELECT * FROM r"
            })
    void aSideIsOursWhetherOrNotItMayDiffer(String side) {
        assertThat(plan(spark.sql("SELECT * FROM (" + side + ") l FULL JOIN r ON l.k = r.k")))
                .contains("EvenJoin FULL");
    }

    /** The key 0 is hot in one side and then in both. With little memory, buckets spill as their blocks arrive. */
    @ParameterizedTest
    @CsvSource({"(SELECT DISTINCT k FROM r), 0", "r, 0", "(SELECT DISTINCT * FROM r), 20000"})
    void aQueryThatIsEvaluatedAgainHasTheSamePartitionsAndOrder(String right, int taskMemoryBytes) {
        SparkSession session = spark.newSession();
        session.conf().set(Setting.TASK_MEMORY_BYTES.key(), taskMemoryBytes);
        session.conf().set(Setting.MAX_BUCKETS.key(), 3);
        for (String table : List.of("l", "r")) {
            session.read().parquet(tables.resolve(table).toString()).createOrReplaceTempView(table);
        }
        String query =
                "SELECT sum(hash(*)) FROM (SELECT *, monotonically_increasing_id() FROM l FULL JOIN %s r ON l.k = r.k)";

        assertThat(Stream.generate(() -> session.sql(query.formatted(right)).head())
                        .limit(4)
                        .distinct())
                .hasSize(1);
    }

    /** As under dynamic allocation, where no fault is needed for it. */
    @Test
    void aQueryThatIsEvaluatedAgainOnFewerExecutorsHasTheSamePartitionsAndOrder() throws InterruptedException {
        String query =
                "SELECT sum(hash(*)) FROM (SELECT *, monotonically_increasing_id() FROM l FULL JOIN r ON l.k = r.k)";
        Row first = spark.sql(query).head();

        spark.sparkContext().requestTotalExecutors(WORKERS - 1, 0, Map$.MODULE$.empty());
        try {
            cluster.killAnExecutor();
            cluster.awaitExecutors(WORKERS - 1);

            assertThat(spark.sql(query).head()).isEqualTo(first);
        } finally {
            spark.sparkContext().requestTotalExecutors(WORKERS, 0, Map$.MODULE$.empty());
        }
    }

    /** Last, since these executors are not replaced. */
    @Test
    @Order(Integer.MAX_VALUE)
    void ourWriteGoesOnWhenTheClusterShrinksToOne() throws InterruptedException {
        File joining = folder.resolve("joining").toFile();
        File shrunk = folder.resolve("shrunk").toFile();
        UDF1<Object, Boolean> waiting = any -> {
            for (joining.createNewFile(); !shrunk.exists(); ) {
                Thread.sleep(50);
            }
            return true;
        };
        spark.udf().register("waits", udf(waiting, BooleanType));
        String query = "SELECT l.id a, r.id b FROM l FULL JOIN r ON l.k = r.k AND waits(l.id + r.id)";
        Thread writer = new Thread(() -> spark.sql(query).write().parquet(path("out")));
        writer.start();
        while (!joining.exists()) {
            Thread.sleep(50);
        }

        spark.sparkContext().requestTotalExecutors(1, 0, Map$.MODULE$.empty());
        Expressions.list(spark.sparkContext().getExecutorIds()).stream()
                .skip(1)
                .forEach(spark.sparkContext()::killAndReplaceExecutor);
        cluster.awaitExecutors(1);
        Thread.sleep(3000); // Longer than a quorum would wait here.
        assertThat(shrunk.mkdir()).isTrue();
        writer.join();

        assertThat(folder.resolve("out/_manifest.json")).exists();
        assertThat(digest(spark.read().parquet(path("out")))).isEqualTo(digestBySpark(query));
    }

    private static boolean missBlocksFourTimes(File marks) throws Exception {
        int attempt = TaskContext.get().stageAttemptNumber();
        Files.write(marks.toPath().resolve("stage" + TaskContext.get().stageId()), new byte[0]);
        if (attempt == 1 && new File(marks, "died").createNewFile()) {
            Runtime.getRuntime().halt(1);
        }
        while (attempt > 0 && !new File(marks, "removed").exists()) {
            Thread.sleep(10);
        }
        if (attempt < 4) {
            var known = ((MapOutputTrackerWorker) SparkEnv.get().mapOutputTracker()).mapStatuses();
            int shuffle = asJava(known).keySet().stream()
                    .mapToInt(id -> (Integer) id)
                    .max()
                    .orElseThrow();
            throw new FetchFailedException(null, shuffle, -1, -1, 0, "A block is missing", null);
        }
        return true;
    }

    /** A third of the rows have the key 0. */
    private static void saveTable(String name, int rows, int firstKey) {
        String path = tables.resolve(name).toString();
        spark.range(0, rows, 1, 6)
                .selectExpr("id", "if(id % 3 = 0, 0, id + " + firstKey + ") k")
                .write()
                .parquet(path);
        spark.read().parquet(path).createOrReplaceTempView(name);
    }

    private static Row digestBySpark(String query) {
        spark.conf().set(Setting.MODE.key(), "never");
        try {
            return digest(spark.sql(query));
        } finally {
            spark.conf().set(Setting.MODE.key(), "always");
        }
    }

    private static Row digest(Dataset<Row> rows) {
        return rows.selectExpr("count(*)", "sum(hash(nvl(a, -1), nvl(b, -1)))").head();
    }

    private static String plan(Dataset<Row> query) {
        return query.queryExecution().explainString(ExplainMode.fromString("simple"));
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
