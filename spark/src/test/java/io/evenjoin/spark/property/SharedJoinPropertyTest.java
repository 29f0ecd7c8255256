package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.sharing.JoinShape;
import io.evenjoin.spark.sharing.SharedWrite;
import io.evenjoin.spark.sharing.SharedWrite.Job;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Random jobs that share one join each get DuckDB's result, and none has to run again. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedJoinPropertyTest {
    private static final int CASES = 32;
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** The columns of a side begin with #. */
    private static final String[] FILTERS = {
        "#v > 30", "#v IS NULL", "#id % 3 = 0 AND #v < 90", "#v > 100", "#k0 IS NOT NULL"
    };

    /** Those that are left out are equalities between the sides, and so make another key. */
    private static final String[] CONDITIONS = Stream.of(Query.CONDITIONS)
            .filter(each -> !each.endsWith("r_x AND r_x") && !each.endsWith("= r_id % 2"))
            .toArray(String[]::new);

    private static SparkSession spark;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[" + THREADS + ", 4]")
                .config("spark.log.level", "OFF")
                .config("spark.plugins", FaultInjector.class.getName())
                .config("spark.sql.session.timeZone", "UTC")
                // A variant that the scan takes apart is no plain column, and its job runs by itself.
                .config("spark.sql.variant.pushVariantIntoScan", "false")
                .config("spark.sql.timeType.enabled", "true")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void anyTypesColumnsFiltersAndConditionsGiveTheTrueResults() {
        Set<String> stages = ConcurrentHashMap.newKeySet();
        Dice.check(CASES, THREADS, dice -> {
            Tables tables =
                    Tables.of(folder.resolve("case" + dice.seed()), dice).writtenBy(spark);
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, dice.oneIn(3) ? "yes" : null);
            JoinReport report = share(tables, queries(tables, dice), Trial.tinySizes(dice), JoinProgress.NONE);
            spark.sparkContext().setLocalProperty(FaultInjector.ARMED, null);
            report.stages().forEach(stage -> stages.add(stage.name()));
            stages.add(report.spilledBytes() > 0 ? "spill" : "no spill");
        });
        if (Dice.runsAllCases()) {
            assertThat(stages).contains("pad 1", "route 2", "pad 2", "spill", "no spill");
        }
    }

    @Test
    void aStreamedJoinIsSharedToo() {
        AtomicInteger broadcasts = new AtomicInteger();
        Dice.check(CASES / 4, THREADS, dice -> {
            Side small = dice.pick(Side.values());
            Tables tables = Tables.withSmallSide(folder.resolve("case" + dice.seed()), small, dice)
                    .writtenBy(spark);
            List<Query> queries = queries(
                    tables,
                    dice,
                    Stream.of(JoinType.values())
                            .filter(type -> !type.tracksMatches(small))
                            .toArray(JoinType[]::new));
            Trial first = Trial.of(spark, tables, queries.get(0), JoinPropertyTest.SIZES_TO_BROADCAST)
                    .with(Setting.SHARED_TABLE, small.of("left", "right"));
            JoinReport report = share(first, queries, JoinProgress.NONE);
            broadcasts.addAndGet(StreamedJoinTest.wasStreamed(report) ? 1 : 0);
        });
        if (Dice.runsAllCases()) {
            assertThat(broadcasts).hasPositiveValue();
        }
    }

    /** Its tiles are large enough to be sorted, in several pieces. It has the most narrower joins that a join can have. */
    @Test
    void bandsAreFoundInLargeTiles() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Stream<String> more = IntStream.range(1, 31).mapToObj(bound -> "l_v < r_v + " + bound);
        List<Query> queries = Stream.concat(Stream.of(CONDITIONS), more)
                .limit(31)
                .map(condition -> new Query(
                        JoinType.FULL,
                        "l_k0 = r_k0 AND (" + condition + ")",
                        "l_id, r_id",
                        new Both<>("l_id > 3", "true")))
                .toList();
        JoinReport report = share(tables, queries, Map.of(Setting.BATCH_ROWS, 16), JoinProgress.NONE);
        assertThat(report.workers().get(0).rowsOut())
                .as("the load, with that of the narrower joins")
                .isEqualTo(Reference.rows(
                                tables,
                                new Query(
                                        JoinType.FULL,
                                        "l_k0 = r_k0",
                                        "*",
                                        queries.get(0).filters()))
                        + queries.stream()
                                .mapToLong(query -> Reference.rows(tables, query))
                                .sum());
    }

    @Test
    void aJobWhoseFolderIsGoneFailsNoOther() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        Query plain = new Query(JoinType.LEFT, "l_k0 = r_k0", "*");
        SparkSession session = Trial.of(spark, tables, plain, Map.of()).spark();
        List<Job> jobs = IntStream.range(0, 3)
                .mapToObj(job -> job(session.sql(plain.sql()), folder.resolve("parent" + job + "/out")))
                .toList();
        Map<Job, StagedJoin> staged = SharedWrite.run(jobs, new JobMonitor(session), (stage, done) -> {
            if (stage.equals("route 1")) {
                FileUtils.deleteQuietly(folder.resolve("parent1").toFile());
            }
        });
        assertThat(staged).containsOnlyKeys(jobs.get(0), jobs.get(2));
        staged.values().forEach(StagedJoin::close);
    }

    /** It is last for the reason given in {@link JoinPropertyTest}. */
    @Test
    @Order(Integer.MAX_VALUE)
    void lostMapOutputIsMadeAgainForAllJobs() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        List<Query> queries = List.of(
                new Query(JoinType.INNER, "l_k0 = r_k0", "l_id, r_id"),
                new Query(JoinType.FULL, "l_k0 = r_k0 AND l_v + r_v = 190", "*"),
                new Query(JoinType.SEMI, "l_k0 = r_k0 AND l_time BETWEEN r_time AND r_time + INTERVAL 1 SECOND", "*"));
        JoinReport report = share(
                tables,
                queries,
                Map.of(Setting.CORES, 4, Setting.MIN_TASK_ROWS, 16),
                FaultInjector.losingMapOutputBefore("(join|pad) 1"));
        assertThat(report.stages())
                .filteredOn(stage -> stage.retries() > 0)
                .extracting(StageSpan::name)
                .contains("join 1", "pad 1");
    }

    /** The sinks find the matches of the narrower joins, so a tile that runs again for its matches needs them too. */
    @Test
    @Order(Integer.MAX_VALUE)
    void keptMatchesThatAreLostAreFoundAgainForAllJobs() {
        Tables tables = Tables.withOneHotKey(folder).writtenBy(spark);
        List<Query> queries = List.of(
                new Query(JoinType.INNER, "l_k0 = r_k0", "l_id, r_id"),
                new Query(JoinType.FULL, "l_k0 = r_k0 AND l_v + r_v = 190", "*"),
                new Query(JoinType.ANTI, "l_k0 = r_k0 AND l_v + r_v = 185", "*"));
        JoinReport report =
                share(tables, queries, KeptMatchesTest.KEEPS_ALL, FaultInjector.losingAllBefore("gather 1"));
        assertThat(report.stages()).map(StageSpan::name).contains("gather 1");
    }

    /** All have one key. They draw their conditions and filters from a few, so that some jobs, or all, have the same. */
    private static List<Query> queries(Tables tables, Dice dice) {
        return queries(tables, dice, JoinType.values());
    }

    private static List<Query> queries(Tables tables, Dice dice, JoinType[] allowed) {
        String key = String.join(
                " AND ",
                Query.equalities(tables, dice).stream()
                        .map(each -> "(" + each + ")")
                        .toList());
        String common = dice.oneIn(4) ? key + " AND (" + dice.pick(CONDITIONS) + ")" : key;
        String[] clauses = Stream.generate(
                        () -> dice.oneIn(3) ? common : common + " AND (" + dice.pick(CONDITIONS) + ")")
                .limit(dice.pick(1, 3, 6))
                .toArray(String[]::new);
        Both<String[]> filters = Both.of(side -> Stream.generate(() -> dice.oneIn(2) ? "true" : dice.pick(FILTERS))
                .map(filter -> filter.replace("#", side.of("l_", "r_")))
                .limit(dice.pick(1, 2, 3))
                .toArray(String[]::new));
        JoinType[] types = dice.oneIn(5) ? new JoinType[] {dice.pick(allowed)} : allowed;
        return Stream.generate(() -> {
                    JoinType type = dice.pick(types);
                    String select = type.emitsPairs()
                            ? dice.pick(
                                    "*",
                                    "*",
                                    "r_v, l_id AS same, l_id",
                                    "r_id AS same",
                                    "l_v",
                                    "l_id, r_id, coalesce(r_v, r_id) AS filled")
                            : dice.pick("*", "l_v AS same", "coalesce(l_v, l_id) AS filled");
                    return new Query(type, dice.pick(clauses), select, filters.map(dice::pick));
                })
                .limit(dice.pick(2, 5, 9))
                .toList();
    }

    private static JoinReport share(
            Tables tables, List<Query> queries, Map<Setting, Integer> sizes, JoinProgress progress) {
        return share(Trial.of(spark, tables, queries.get(0), sizes), queries, progress);
    }

    private static JoinReport share(Trial first, List<Query> queries, JoinProgress progress) {
        Tables tables = first.tables();
        Map<Setting, Integer> sizes = first.sizes();
        SparkSession session = first.spark();
        SparkSession.setActiveSession(session);
        List<Job> jobs = IntStream.range(0, queries.size())
                .mapToObj(job ->
                        job(session.sql(queries.get(job).sql()), tables.folder().resolve("job" + job)))
                .toList();
        assertThat(jobs.stream().map(job -> job.shape().tablesAndKey()).distinct())
                .as("%s", queries)
                .hasSize(1);
        JobMonitor monitor = new JobMonitor(session);
        Map<Job, StagedJoin> staged = SharedWrite.run(jobs, monitor, progress);
        assertThat(staged).as("%s\n%s", queries, sizes).hasSameSizeAs(jobs);
        for (int job = 0; job < jobs.size(); job++) {
            Supplier<PlannedJoin> alone = () -> {
                throw new AssertionError("The job ran by itself");
            };
            jobs.get(job)
                    .write()
                    .run(alone, monitor, JoinProgress.NONE, new AtomicReference<>(staged.get(jobs.get(job))));
            try {
                Reference.check(
                        tables, queries.get(job), List.of(tables.folder().resolve("job" + job + "/*.parquet")));
            } catch (AssertionError wrong) {
                throw new AssertionError(
                        "Job " + job + " of " + queries + "\n" + sizes + "\n" + wrong.getMessage(), wrong);
            }
        }
        return staged.get(jobs.get(0)).outcome().report();
    }

    private static Job job(Dataset<Row> joined, Path out) {
        WriteRequest request = new WriteRequest(out.toString(), false, "l", "r", Map.of());
        PlannedJoin join = PlannedJoin.of(joined);
        return new Job(
                CommittedJoin.of(joined, CommittedJoin.folder(joined.sparkSession(), request), request),
                join,
                JoinShape.of(join)
                        .fold(reason -> fail(reason + "\n" + join.projected().plan()), shape -> shape));
    }
}
