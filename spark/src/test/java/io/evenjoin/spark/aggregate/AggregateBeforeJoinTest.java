package io.evenjoin.spark.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same query with the rule and without it, and in DuckDB. Doubles are quarters, so that their sums are exact. */
class AggregateBeforeJoinTest {
    private static final String TABLE = """
            SELECT CASE WHEN id %% 3 = 0 THEN 0 WHEN id %% 11 > 0 THEN id %% 40 + %2$d END %1$sk, nullif(id %% 4, 3) %1$sg,
              int(nullif(id * 7 %% 23, 5) - 9) %1$si, if(id %% 5 = 0, NULL, id * 1000003) %1$sn, id %% 9 / 4 %1$sd,
              cast(nullif(id %% 17, 0) * 1.37 AS DECIMAL(5, 2)) %1$sshort, cast(id / 7 - 9 AS DECIMAL(14, 4)) %1$scost,
              cast(nullif(id %% 6, 0) * -1234567890123456789012.345 AS DECIMAL(30, 8)) %1$swide,
              nullif(chr(97 + id %% 5), 'e') %1$ss, timestamp_seconds(id * 1000) %1$st
            FROM range(0, 300, 1, 2)""";

    private static final List<String> JOINS = List.of(
            "l JOIN r ON lk = rk",
            "l FULL JOIN r ON lk = rk",
            "l LEFT JOIN r ON lk IS NOT DISTINCT FROM rk AND lg = rg",
            "l RIGHT JOIN r ON lk + 1 = rk AND li > 0 AND ri < 5",
            "l FULL JOIN r ON lk = rk AND li > -3 AND rs <> 'a'",
            "l LEFT JOIN r ON lk = rk LEFT JOIN names ON lg = number",
            "packed");
    private static final List<String> FILTERS =
            List.of("true", "true", "li < 4", "ri IS NULL OR ri % 2 = 0", "li > 99");
    private static final List<String> GROUPS = List.of(
            "lg", "rg", "ls", "rk", "coalesce(lk, rk)", "coalesce(rs, 'none')", "li % 3", "ls = rs", "hour(rt)");
    private static final List<String> PORTABLE_VALUES = List.of(
            "%si", "%sn", "%sd", "%sshort", "%scost", "%swide", "coalesce(%si, 4)", "%si * 2", "%scost * 2", "5");

    private static SparkSession spark;

    @TempDir
    static Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", "false")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.sql.shuffle.partitions", "2")
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.planChangeValidation", "true")
                .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_PACKED_PAIRS.key(), "0")
                .config(Setting.MIN_TASK_ROWS.key(), "64")
                .getOrCreate();
        table("l", TABLE.formatted("l", 1));
        table("r", TABLE.formatted("r", 9));
        table("names", "SELECT id % 2 number, string(id) name FROM range(3)");
        pack("packed", "SELECT * FROM l FULL JOIN r ON lk = rk");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** Not on the common pool, which Hadoop needs to complete the tasks' reads. */
    @Test
    void randomReportsAreSparksAndDuckDbs() {
        ExecutorService pool = Executors.newFixedThreadPool(16);
        List<CompletableFuture<Void>> runs = IntStream.range(0, Dice.cases(42))
                .mapToObj(seed -> CompletableFuture.runAsync(() -> checkReport(seed), pool))
                .toList();
        pool.shutdown();
        runs.forEach(CompletableFuture::join);
    }

    /** Key 0 has 100 rows a side. Rows of keys under 9 have no partner, and nothing about them may fail a query. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sum(if(lk = 0, 1000000000000000, 0))                                      | true
            sum(if(lk = 0, 100000000000000, 0))                                       | false
            try_sum(if(lk = 0, 1000000000000000, 0))                                  | false
            sum(if(lk BETWEEN 1 AND 8, 9000000000000000000, 1))                       | false
            sum(if(lk = 0, 99999999999999999999999999999999999., 0))                  | true
            sum(if(lk = 0, 34028236692093846346337460743176822., 0))                  | true
            sum(if(lk = 0, 9999999999999999999999999999999999., 0))                   | false
            avg(if(lk = 0, 99999999999999999999999999999999999., 0))                  | true
            sum(if(lk BETWEEN 1 AND 8, 99999999999999999999999999999999999999., 1))   | false
            sum(100 div (lk - 1))                                                     | false
            sum(100 div lk)                                                           | true
            sum(if(lk = 0, double('inf'), ld)), avg(if(li = 0, double('nan'), ld))    | false
            """)
    @Tag("slow")
    void overflowsAndFailsOnlyWhereSparkDoes(String aggregate, boolean fails) {
        for (String groups : List.of("rk", "rg")) {
            String query = "SELECT " + aggregate + " FROM l JOIN r ON lk = rk GROUP BY " + groups;
            assertThat(isRewritten(spark, query)).isTrue();
            assertSameAsSpark(query, false);
            List<String> strict = assertSameAsSpark(query, true);
            if (groups.equals("rk")) {
                assertThat(strict.get(0).endsWith("Exception")).as("%s", strict).isEqualTo(fails);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT li), sum(ri) FROM l JOIN r ON lk = rk",
                "SELECT lg, sum(li * ri) FROM l JOIN r ON lk = rk GROUP BY lg",
                "SELECT lg, median(ri) FROM packed GROUP BY lg",
                "SELECT count(*) FROM packed WHERE li < ri",
                "SELECT count(*) FROM l FULL JOIN r ON lk = rk AND li < ri",
                "SELECT lg, count(*) FROM l SEMI JOIN r ON lk = rk GROUP BY lg",
                "SELECT lg, rg, sum(li) FROM l JOIN r ON lk = rk GROUP BY ROLLUP (lg, rg)",
                "SELECT rg, string(z), count(*) FROM (SELECT lk, li * 0D z FROM l) JOIN r ON lk = rk GROUP BY ALL",
                "SELECT lg, count(*) FROM packed WHERE li < (SELECT max(ri) FROM r WHERE rg = lg) GROUP BY lg",
                "SELECT count(*) FROM l JOIN r ON lk = rk GROUP BY lg, session_window(lt, '2 hours')",
                "SELECT DISTINCT lg, rs FROM l FULL JOIN r ON lk = rk",
                "SELECT lg, sum(lcost) / count(*) x FROM packed GROUP BY lg HAVING max(ri) > 0 ORDER BY x",
                "SELECT count(*) FROM (SELECT lg, count(*) n FROM packed GROUP BY lg) JOIN packed USING (lg)"
            })
    void anyOtherQueryIsRightToo(String query) {
        assertThat(assertSameAsSpark(query, true)).noneMatch(row -> row.endsWith("Exception"));
    }

    @ParameterizedTest
    @CsvSource({
        "6000000, 7, '', true",
        "1000, 7, '', true",
        "6000000, 7, /*+ BROADCAST(b) */, false",
        "6000000, 6000000, '', false",
        "600000, 600000, '', false",
        "600000, 600000, /*+ EVENJOIN */, true",
        "70, 7, '', false"
    })
    void byDefaultOnlyAJoinWithALargeProductIsRewritten(int rows, int keys, String hint, boolean rewritten) {
        SparkSession session = session(true);
        session.conf().unset(Setting.MODE.key());
        String query = "SELECT %s count(*) FROM range(7000000) a JOIN range(%d) b ON a.id %% 9 = b.id %% %d";
        assertThat(isRewritten(session, query.formatted(hint, rows, keys))).isEqualTo(rewritten);
    }

    /** Aggregating in the operator needs a side whose rows of one key all fall into one group. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lg, hour(lt), max(ls), sum(lwide), sum(100 div (li + 20)), avg(rn), min(rd), count(rs) | true
            coalesce(lk, rk), sum(lcost), avg(rshort), sum(ri) FILTER (WHERE rs > 'b')             | true
            lg, rg, count(*)                                                                       | false
            lg, sum(coalesce(ri, 4))                                                               | false
            """)
    void aggregatesInTheOperatorIfOneSideHasOneGroupPerKey(String columns, boolean inOperator) {
        String query = "SELECT " + columns + " FROM l FULL JOIN r ON lk = rk GROUP BY ALL";
        assertThat(spark.sql(query).queryExecution().sparkPlan().toString().contains("EvenJoinAggregate"))
                .isEqualTo(inOperator);
        assertThat(assertSameAsSpark(query, true)).noneMatch(row -> row.endsWith("Exception"));
    }

    /**
     * Which keys a bucket would defer depends on its memory, so it must keep even a key that the profile missed. Only the
     * driver defers, from exact counts: here the bucket that has half of all the rows.
     */
    @ParameterizedTest
    @CsvSource({"20, false", "2, true"})
    void recomputesThePartialAggregatesOfALostWorker(int hotKeyEvery, boolean deferred) {
        SparkSession session = session(true);
        session.conf().set(Setting.SAMPLE_STRIDE.key(), 1_000_000);
        session.conf().set("spark.sql.adaptive.enabled", false);
        String side =
                "(SELECT if(id %% " + hotKeyEvery + " = 0, -1, id) %1$sk, id %% 10 %1$sg FROM range(1, 200000, 1, 4))";
        Dataset<Row> report = session.sql("SELECT lg, count(*), sum(rg) FROM %s FULL JOIN %s ON lk = rk GROUP BY lg"
                .formatted(side.formatted("l"), side.formatted("r")));
        SparkPlan partial = report.queryExecution()
                .executedPlan()
                .find(EvenJoinAggregateExec.class::isInstance)
                .get();
        JavaRDD<String> aggregated =
                partial.execute().toJavaRDD().map(row -> row.copy().toString());
        List<String> first = aggregated.collect();
        assertThat(partial.children().head().longMetric("rounds").value() > 1).isEqualTo(deferred);

        Collection<JavaRDD<?>> cached = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .getPersistentRDDs()
                .values();
        assertThat(cached).isNotEmpty();
        List.copyOf(cached).forEach(rdd -> rdd.unpersist(true));

        assertThat(aggregated.collect()).isNotEmpty().containsExactlyInAnyOrderElementsOf(first);
    }

    /** Spark reads only the fields that are used, and which those are differs between the flat rows and the products. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lg, sum(st.i), count(*) FROM structs GROUP BY lg",
                "SELECT rg, sum(st.i), count(*) FROM structs WHERE st.i > 0 GROUP BY rg",
                "SELECT name, count(*) FROM structs LEFT JOIN (SELECT * FROM names ORDER BY name LIMIT 2) ON st.i = number GROUP BY name"
            })
    void aFieldOfAPackedStructIsAggregated(String query) {
        if (!spark.catalog().tableExists("structs")) {
            pack(
                    "structs",
                    "SELECT * FROM (SELECT lk, lg, named_struct('i', li, 'd', ld) st FROM l) FULL JOIN r ON lk = rk");
        }

        assertThat(isRewritten(spark, query)).isTrue();
        assertSameAsSpark(query, true);
    }

    /** A trillion pairs. */
    @Test
    @Timeout(180)
    void expandsNothing() {
        String side = "(SELECT id div 1000000 %1$sk, id %% 10 %1$sg, id %1$sv FROM range(1000000))";
        String join = side.formatted("l") + " JOIN " + side.formatted("r") + " ON lk = rk";
        pack("giant", "SELECT * FROM " + join);
        for (String from : List.of(join, "giant", "giant JOIN names ON lg = number AND name = '1'")) {
            assertThat(rows(spark.sql("SELECT lg, rg, count(*), sum(lv), avg(rv), min(lv), max(rv) FROM " + from
                            + " GROUP BY ALL")))
                    .contains("1 2 10000000000 4999960000000000 499997 1 999992");
            assertThat(rows(spark.sql("SELECT lg, count(*), sum(lv), sum(rv), max(rv) FROM " + from + " GROUP BY lg")))
                    .contains("1 100000000000 49999600000000000 49999950000000000 999999");
        }
    }

    @Test
    void aCountBeyondALongIsAnErrorEvenWhereSparksWouldWrap() {
        String table = "(SELECT id div 1000000 %s FROM range(100000))";
        String query = "SELECT count(*) FROM %s JOIN %s ON a = b JOIN %s ON a = c JOIN %s ON a = d"
                .formatted(Stream.of("a", "b", "c", "d").map(table::formatted).toArray());
        assertThat(outcome(session(false), query)).containsExactly("ArithmeticException");
    }

    private static void checkReport(int seed) {
        Random random = new Random(new Random(seed).nextLong());
        boolean portable = seed % 2 == 0;
        String query = report(JOINS.get(seed % JOINS.size()), portable, random);
        List<String> ours = assertSameAsSpark(query, random.nextBoolean());
        assertThat(isRewritten(spark, query)).as(query).isTrue();
        if (portable) {
            assertThat(ours).as(query).isEqualTo(inDuckDb(query));
        }
    }

    private static String report(String from, boolean portable, Random random) {
        List<String> groups = Stream.generate(() -> pick(GROUPS, random))
                .limit(random.nextInt(3))
                .toList();
        List<String> functions = portable
                ? List.of("count(%s)", "sum(%s)", "min(%s)", "max(%s)")
                : List.of("sum(%s)", "avg(%s)", "try_avg(%s)", "try_sum(%s)");
        Stream<String> aggregates = Stream.generate(() -> {
            String side = pick(List.of("l", "r"), random);
            return pick(functions, random)
                            .formatted(pick(PORTABLE_VALUES, random).formatted(side))
                    + (random.nextInt(5) == 0 ? " FILTER (WHERE %ss > 'b')".formatted(side) : "");
        });
        String columns = Stream.concat(groups.stream(), aggregates.limit(4)).collect(Collectors.joining(", "));
        return "SELECT %s, count(*), max(rs) FROM %s WHERE %s GROUP BY ALL"
                .formatted(columns, from, pick(FILTERS, random));
    }

    private static List<String> assertSameAsSpark(String query, boolean ansi) {
        SparkSession plain = session(ansi);
        plain.conf().set(Setting.MODE.key(), "never");
        plain.conf().set("spark.sql.optimizer.excludedRules", "io.evenjoin.spark.aggregate.AggregateBeforeJoin");
        List<String> ours = outcome(session(ansi), query);
        assertThat(ours).as("%s, ANSI %s", query, ansi).isEqualTo(outcome(plain, query));
        return ours;
    }

    private static SparkSession session(boolean ansi) {
        SparkSession session = SparkLine.cloneOf(spark);
        session.conf().set("spark.sql.ansi.enabled", ansi);
        return session;
    }

    private static boolean isRewritten(SparkSession session, String query) {
        return session.sql(query).queryExecution().optimizedPlan().toString().contains("buffer#");
    }

    private static List<String> outcome(SparkSession session, String query) {
        try {
            return rows(session.sql(query));
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (ExceptionUtils.indexOfType(failure, ArithmeticException.class) < 0) {
                throw failure;
            }
            return List.of("ArithmeticException");
        }
    }

    private static List<String> rows(Dataset<Row> result) {
        return result.collectAsList().stream()
                .map(row -> text(IntStream.range(0, row.size()).mapToObj(row::get)))
                .sorted()
                .toList();
    }

    private static List<String> inDuckDb(String query) {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duckDb = connection.createStatement()) {
            for (String table : List.of("l", "r", "names")) {
                duckDb.execute("CREATE VIEW %s AS FROM '%s/*.parquet'".formatted(table, folder.resolve(table)));
            }
            duckDb.execute("SET TimeZone = 'UTC'; CREATE VIEW packed AS FROM l FULL JOIN r ON lk = rk");
            List<String> rows = new ArrayList<>();
            try (ResultSet found = duckDb.executeQuery(query)) {
                while (found.next()) {
                    List<Object> values = new ArrayList<>();
                    for (int column = 1; column <= found.getMetaData().getColumnCount(); column++) {
                        values.add(found.getObject(column));
                    }
                    rows.add(text(values.stream()));
                }
            }
            return rows.stream().sorted().toList();
        } catch (SQLException e) {
            throw new IllegalStateException(query, e);
        }
    }

    private static String text(Stream<Object> values) {
        return values.map(value -> value instanceof Number number && Double.isFinite(number.doubleValue())
                        ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
                        : String.valueOf(value))
                .collect(Collectors.joining(" "));
    }

    private static String pick(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void table(String name, String query) {
        spark.sql(query).write().parquet(folder.resolve(name).toString());
        spark.read().parquet(folder.resolve(name).toString()).createOrReplaceTempView(name);
    }

    private static void pack(String name, String join) {
        String out = folder.resolve(name).toString();
        WriteRequest request = new WriteRequest(out, false, "l", "r", Map.of(WriteRequest.PACKED, "true"));
        CommittedJoin.run(spark.sql(join), request, JoinProgress.NONE);
        spark.read().format("evenjoin").load(out).createOrReplaceTempView(name);
    }
}
