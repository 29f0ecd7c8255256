package io.evenjoin.spark.suites;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.suites.GoldenFile.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.HiveResult;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

/** Spark's golden files of joins and subqueries, with our operator forced on and any repeated key hot. */
class GoldenFilesSuite {
    private static final String POSTGRES_COLUMNS = """
            unique1 int, unique2 int, two int, four int, ten int, twenty int, hundred int, thousand int,
            twothousand int, fivethous int, tenthous int, odd int, even int,
            stringu1 string, stringu2 string, string4 string""";

    private static final String EXPRESSION_ID = "#\\d+";

    /** One query in this many is also written and read back. {@code -DwriteEvery=1} takes all. */
    private static final int WRITE_EVERY = Integer.getInteger("writeEvery", 16);

    private final AtomicInteger committed = new AtomicInteger();
    private final AtomicInteger statements = new AtomicInteger();
    private final AtomicInteger onOurOperator = new AtomicInteger();
    private final AtomicInteger withHotKeys = new AtomicInteger();
    private final AtomicInteger plansSkipped = new AtomicInteger();
    private final AtomicInteger onlyCounted = new AtomicInteger();
    private final AtomicInteger differOnThisSpark = new AtomicInteger();

    @TempDir
    Path results;

    @Test
    void everyStatementGivesTheRecordedOutput(@TempDir Path warehouse) throws IOException {
        List<GoldenFile> files = GoldenFile.ofJoins();
        try (SparkSession spark = start(warehouse)) {
            List<String> mismatches = new ForkJoinPool(Suites.THREADS)
                    .submit(() -> files.parallelStream()
                            .flatMap(file -> run(file, sessionFor(file, spark)).stream())
                            .toList())
                    .join();

            System.out.printf(
                    "Spark %s: %d golden files, %s statements, %s ran on our operator, %s of them with hot keys;"
                            + " %s plans were not compared, and %s unordered limits only by their number of rows;"
                            + " %s were compared with this Spark, which differs from the record%n",
                    spark.version(),
                    files.size(),
                    statements,
                    onOurOperator,
                    withHotKeys,
                    plansSkipped,
                    onlyCounted,
                    differOnThisSpark);
            System.out.println(committed + " results went through our commit");
            assertThat(mismatches)
                    .withFailMessage(() -> String.join("\n\n", mismatches))
                    .isEmpty();
            assertThat(onOurOperator).hasValueGreaterThan(500);
            assertThat(committed).hasValueGreaterThan(300 / WRITE_EVERY);
        }
    }

    /** The first settings are those that the outputs were recorded under. */
    private static SparkSession start(Path warehouse) {
        return Suites.session()
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.session.timeZone", "America/Los_Angeles")
                .config("spark.sql.shuffle.partitions", 4)
                .config(
                        "spark.sql.optimizer.excludedRules",
                        "org.apache.spark.sql.catalyst.optimizer.ConvertToLocalRelation")
                .config("spark.sql.leafNodeDefaultParallelism", 2)
                .config(Setting.MODE.key(), "always")
                .config(Setting.WHOLE_STATEMENTS.key(), true)
                .config(Setting.MERGE_FILES.key(), true)
                .config(Setting.CHAINS.key(), "always")
                .config(Setting.LESS_AFTER_JOIN.key(), true)
                .config(Setting.CORES.key(), 1)
                .config(Setting.MIN_TASK_ROWS.key(), 1)
                .config(Setting.BATCH_ROWS.key(), 3)
                .config(Setting.MAX_FAN_OUT.key(), 2)
                .config(Setting.SAMPLE_STRIDE.key(), 1)
                .getOrCreate();
    }

    /** Files run at once, and create tables of the same names, so each has a database. */
    private static SparkSession sessionFor(GoldenFile file, SparkSession parent) {
        SparkSession spark = parent.newSession();
        String database = file.name().replaceAll("\\W", "_");
        spark.sql("CREATE DATABASE " + database);
        spark.sql("USE " + database);
        file.settings().forEach(setting -> spark.conf().set(setting[0], setting[1]));
        spark.sql("SELECT int(id) AS key, string(id) AS value FROM range(1, 101)")
                .createOrReplaceTempView("testData");
        Map.of("onek", "onek.data", "tenk1", "tenk.data")
                .forEach((table, data) -> spark.read()
                        .schema(POSTGRES_COLUMNS)
                        .option("delimiter", "\t")
                        .csv(Suites.FILES
                                .resolve("test-data/postgresql/" + data)
                                .toString())
                        .createOrReplaceTempView(table));
        return spark;
    }

    private List<String> run(GoldenFile file, SparkSession spark) {
        SparkSession.setActiveSession(spark);
        List<String> mismatches = new ArrayList<>();
        for (Statement statement : file.statements()) {
            String found = outcome(statement, spark);
            if (!agrees(statement, found) && !agreesWithOlderSpark(statement, found, spark)) {
                mismatches.add("%s: %s%n-- expected%n%.600s%n-- found%n%.600s"
                        .formatted(file, statement.sql(), statement.output(), found));
            }
            if (statement.sql().hashCode() % WRITE_EVERY == 0 && isWritable(statement, found)) {
                String written = writtenAndRead(statement, spark);
                if (!written.equals(found)) {
                    mismatches.add("%s: %s%n-- written%n%.600s".formatted(file, statement.sql(), written));
                }
            }
            statements.incrementAndGet();
        }
        return mismatches;
    }

    private static boolean isWritable(Statement statement, String found) {
        return statement.sql().matches("(?is)(SELECT|WITH)\\b.*")
                && !statement.keepsAnyRows()
                && !statement.schema().contains(":void")
                && found.equals(sorted(statement.output()));
    }

    private String writtenAndRead(Statement statement, SparkSession spark) {
        Dataset<Row> rows = spark.sql(statement.sql());
        Dataset<Row> named = rows.toDF(IntStream.range(0, rows.columns().length)
                .mapToObj(column -> "c" + column)
                .toArray(String[]::new));
        Path out = results.resolve(UUID.randomUUID().toString());
        (statement.sql().length() % 3 == 0 ? named.coalesce(1) : named).write().parquet(out.toString());
        committed.addAndGet(Files.exists(out.resolve("_manifest.json")) ? 1 : 0);
        QueryExecution read =
                spark.read().schema(named.schema()).parquet(out.toString()).queryExecution();
        return sorted(String.join("\n", Expressions.list(HiveResult.hiveResultString(read.executedPlan()))));
    }

    private boolean agrees(Statement statement, String found) {
        if (statement.fails()) {
            return found.startsWith(statement.output().lines().findFirst().orElseThrow());
        }
        if (statement.showsPlan()) {
            plansSkipped.incrementAndGet();
            return true;
        }
        if (statement.keepsAnyRows()) {
            onlyCounted.incrementAndGet();
            return !found.contains("Exception")
                    && found.lines().count()
                            == sorted(statement.output()).lines().count();
        }
        return found.equals(sorted(statement.output()));
    }

    /** An older Spark lacks some of the syntax and of the rewrites of subqueries. There its own outcome, without us, is the right one. */
    private boolean agreesWithOlderSpark(Statement statement, String found, SparkSession spark) {
        if (spark.version().equals(Suites.RECORDED_ON)) {
            return false;
        }
        spark.conf().set(Setting.MODE.key(), "never");
        String sparks = outcome(statement, spark);
        spark.conf().set(Setting.MODE.key(), "always");
        differOnThisSpark.incrementAndGet();
        return found.replaceAll(EXPRESSION_ID, "").equals(sparks.replaceAll(EXPRESSION_ID, ""));
    }

    private String outcome(Statement statement, SparkSession spark) {
        try {
            QueryExecution query = spark.sql(statement.sql()).queryExecution();
            List<String> rows = SQLExecution.withNewExecutionId(
                    query, Option.empty(), () -> Expressions.list(HiveResult.hiveResultString(query.executedPlan())));
            onOurOperator.addAndGet(Long.signum(Suites.total("rounds", query.executedPlan())));
            withHotKeys.addAndGet(Long.signum(Suites.total("hotKey1left", query.executedPlan())));
            return sorted(String.join("\n", rows));
        } catch (Exception e) { // Scala throws checked exceptions without declaring them.
            return e.getClass().getName() + "\n" + e.getMessage();
        }
    }

    /** No join promises an order, and the sort above it is Spark's. */
    private static String sorted(String rows) {
        return rows.lines()
                .map(String::strip)
                .filter(row -> !row.isEmpty())
                .sorted()
                .collect(Collectors.joining("\n"));
    }
}
