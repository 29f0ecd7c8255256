package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rules that rewrite Spark's own operators change no row and add no error, in queries and in streams. The values are
 * multiples of a power of two, so that no sum rounds, and each table is one file, so that its rows have an order.
 */
class RulesFuzzTest {
    private static final int CASES = 8;
    private static final List<String> REWRITES = List.of(
            "greatest(",
            "ComputedOnce",
            "EvenJoinAggregate",
            "ChecksumRows",
            "CheckCachedBlocks",
            "InMemoryTableScan",
            "ExistingRDD",
            "as of");

    private static final String WINDOW_OVER_FIRST =
            "SELECT g, f, x, row_number() OVER (ORDER BY g) n FROM (SELECT g, first(id) f, max(x) x FROM v GROUP BY g)";

    private final Set<String> reached = ConcurrentHashMap.newKeySet();

    @TempDir
    Path folder;

    @Test
    void agreesWithStockSpark() {
        SparkSession context = Sessions.start();
        try {
            Dice.check(CASES, Sessions.THREADS, this::runCase);
        } finally {
            context.stop();
        }
        if (Dice.runsAllCases()) {
            assertThat(reached).containsAll(REWRITES);
        }
    }

    private void runCase(Dice dice) {
        Sessions sessions = new Sessions(folder);
        if (dice.oneIn(2)) {
            Sessions.FORCED.keySet().forEach(sessions::unset);
        }
        sessions.set(Setting.CORES.key(), "2");
        sessions.set("spark.sql.ansi.enabled", "true");
        sessions.set("spark.sql.adaptive.enabled", dice.pick("true", "false"));
        sessions.set("spark.sql.codegen.wholeStage", dice.pick("true", "false"));
        String rows = """
                SELECT id, id %% %d g, if(h = 0, 0, h %% 3 + 1) n, timestamp_seconds(id) at,
                  CASE h WHEN 0 THEN NULL WHEN 1 THEN pow(2, -30) ELSE h / 2D END x
                FROM (SELECT id, pmod(hash(id, %dL), 12) h FROM range(0, 900, 1, 1))""".formatted(dice.pick(3, 40, 300), dice.number());
        sessions.table("t", rows);
        sessions.table("u", "SELECT g, x y FROM (%s)".formatted(rows));
        declareOtherSource(sessions, dice);
        if (dice.oneIn(4)) {
            sessions.set(Setting.RUN_ID.key(), "run" + dice.seed());
        }

        for (String query : List.of(
                guarded(dice),
                guarded(dice),
                guarded(dice),
                comparedSums(dice),
                comparedSums(dice),
                overJoin(dice),
                usedTwice(dice),
                usedTwice(dice),
                movedJoin(dice),
                latest(dice))) {
            Outcome stock = sessions.ofStock(query);
            Outcome ours = sessions.ofOurs(query, dice.oneIn(4));
            REWRITES.stream().filter(sessions.plan()::contains).forEach(reached::add);
            if (!stock.failedOnData()) {
                assertSame(query, stock, ours);
            }
        }
        String stream = stream(dice);
        sessions.set("spark.sql.shuffle.partitions", "1");
        assertSame(stream, sessions.ofStream("t", stream, false), sessions.ofStream("t", stream, true));
        String stacked = usedTwice(dice, WINDOW_OVER_FIRST);
        assertSame(stacked, sessions.ofStock(stacked), sessions.ofOurs(stacked, dice.oneIn(4)));
    }

    /** The view v has t's rows, from a cache, a checkpoint, a persisted RDD or a glob. */
    private static void declareOtherSource(Sessions sessions, Dice dice) {
        sessions.view("v", spark -> {
            Dataset<Row> rows = spark.table("t").where("id >= 0");
            return switch (Math.floorMod(dice.seed(), 4)) {
                // Sessions share their caches, so each gets a query of its own.
                case 0 -> rows.where("id > " + -System.identityHashCode(spark)).persist(StorageLevel.DISK_ONLY());
                case 1 -> rows.localCheckpoint(false);
                case 2 ->
                    spark.createDataFrame(
                            rows.javaRDD().persist(StorageLevel.DISK_ONLY()).repartition(1), rows.schema());
                default -> spark.read().parquet(rows.inputFiles()[0].replaceFirst("part-.*", "part-*"));
            };
        });
    }

    private static String usedTwice(Dice dice) {
        String picked = dice.pick(
                "SELECT g, first(id) f, max(x) x, sum(n) n FROM v GROUP BY g",
                "SELECT g, min_by(id, n) f, sum(x) x, last(nullif(n, 1), true) n FROM v GROUP BY g",
                "SELECT g, max_by(id, id) f, sum(y) x, count(*) n FROM v JOIN u USING (g) WHERE id < 99 GROUP BY g",
                "SELECT g, id f, x, n FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY n) r FROM v) WHERE r = 1",
                "SELECT g, lag(id) OVER (PARTITION BY g ORDER BY id) f, x, row_number() OVER (ORDER BY id) n FROM v WHERE id < 99",
                "SELECT g, id f, x, n FROM v ORDER BY n, id LIMIT 50",
                "SELECT n g, last(id) f, 6 / n x, n FROM v GROUP BY n");
        return usedTwice(dice, picked);
    }

    /** Each use has its own columns and filter. */
    private static String usedTwice(Dice dice, String picked) {
        Supplier<String> use = () -> "(SELECT * FROM c WHERE %s)"
                .formatted(dice.pick(
                        "true",
                        "g = 1",
                        "n > 0",
                        "g % 2 = 1 AND x > 1",
                        "g < 9 OR f > 20",
                        "n > 0 AND 6 / n > 1",
                        "false"));
        String query = dice.pick(
                "SELECT a.g, a.x, b.n FROM %s a JOIN %s b USING (f)",
                "SELECT a.f, b.n FROM %s a JOIN %s b USING (g, x)",
                "SELECT a.f, b.x FROM %s a FULL JOIN %s b USING (g)",
                "SELECT g FROM %s a LEFT JOIN %s b USING (g)",
                "SELECT x FROM %s WHERE g = 2 OR f IN (SELECT f FROM %s)",
                "SELECT x FROM %s a WHERE NOT EXISTS (SELECT 1 FROM %s b WHERE a.f = b.f + 1)",
                "SELECT f, (SELECT count(*) FROM %s b WHERE a.f = b.f) same FROM %s a",
                "SELECT y FROM u JOIN %s USING (g) WHERE f = (SELECT max(f) FROM %s JOIN u USING (g))",
                "SELECT g, f FROM %s EXCEPT SELECT g, f FROM %s");
        return "WITH c AS (%s) %s".formatted(picked, query.formatted(use.get(), use.get()));
    }

    /** Spark moves this join under its left side's last operator. */
    private static String movedJoin(Dice dice) {
        return "SELECT * FROM (%s) l %s JOIN (SELECT * FROM u WHERE y > 5) r USING (g)"
                .formatted(
                        dice.pick(
                                "SELECT DISTINCT g, n FROM v",
                                "SELECT g, max(at) at FROM v GROUP BY g",
                                "SELECT g, at FROM v UNION ALL SELECT g, at FROM t",
                                "SELECT g, rank() OVER (PARTITION BY g ORDER BY n) r FROM v"),
                        dice.pick("SEMI", "ANTI"));
    }

    /** An as-of join, as it is written without a keyword. */
    private static String latest(Dice dice) {
        String join = "(SELECT * FROM v WHERE id % 9 = 0) a " + dice.pick("", "LEFT")
                + " JOIN t b ON a.g = b.g AND b.at < a.at";
        return dice.pick(
                        "SELECT a.id, max_by(b.x, b.at) x FROM %s GROUP BY a.id",
                        "SELECT id, x FROM (SELECT a.id, b.x, row_number() OVER (PARTITION BY a.id ORDER BY b.at DESC) r FROM %s) WHERE r = 1")
                .formatted(join);
    }

    private static void assertSame(String query, Outcome stock, Outcome ours) {
        assertThat(stock.failure()).as(query).isNull();
        assertThat(ours.lines()).as(query).isEqualTo(stock.lines());
    }

    /** Only the rows without an x divide by zero. */
    private static String guarded(Dice dice) {
        String guard =
                dice.pick("x > 2", "x <> 1", "2 <= x", "NOT x < 2", "x > (SELECT min(y) FROM u)", "x NOT IN (1, 2)");
        String division = dice.pick("2 / n > 1", "9 / coalesce(x, 0) > 2");
        String filter = dice.oneIn(2) ? guard + " AND " + division : division + " AND " + guard;
        return dice.pick(
                        "SELECT id FROM t WHERE %s",
                        "SELECT max(x) top FROM t WHERE %s",
                        "SELECT id, y FROM t JOIN u ON id = u.g WHERE %s",
                        "SELECT id, y FROM u LEFT JOIN t ON id = u.g AND %s",
                        "SELECT y FROM u WHERE y = 1 OR g IN (SELECT id FROM t WHERE %s)",
                        "SELECT y FROM u WHERE EXISTS (SELECT 1 FROM t WHERE id = u.g AND %s)")
                .formatted(filter);
    }

    private static String comparedSums(Dice dice) {
        String neighbour = dice.oneIn(2)
                ? dice.pick("count(x)", "min(id)", "max(string(id))", "count(DISTINCT n)")
                : dice.pick(
                        "first(id)",
                        "last(x, true)",
                        "first(string(id))",
                        "max_by(id, n)",
                        "any_value(id)",
                        "collect_list(id)");
        String use = dice.pick(
                "a JOIN a again USING (g, s)",
                "a WHERE s = (SELECT max(s) FROM a)",
                "a WHERE g = 1 OR s IN (SELECT s FROM a WHERE g < 9)",
                "a JOIN b USING (g, s) WHERE s <= (SELECT max(s) FROM a)");
        return "WITH a AS (SELECT g, sum(x) s, %s beside FROM t GROUP BY g), b AS (SELECT g, sum(y) s FROM u GROUP BY g) SELECT a.g, a.s, a.beside FROM %s"
                .formatted(neighbour, use);
    }

    private static String overJoin(Dice dice) {
        return "SELECT %s total FROM t %s JOIN u USING (g) WHERE %s GROUP BY %s"
                .formatted(
                        dice.pick("count(*)", "sum(n)", "max(y)"),
                        dice.pick("", "LEFT", "FULL"),
                        dice.pick("x > 2", "y <> 1", "true"),
                        dice.pick("g", "n"));
    }

    private static String stream(Dice dice) {
        return """
                SELECT cost, capped, cost > capped FROM (
                  SELECT %s(x) cost, %1$s(low) capped FROM (SELECT *, least(x, 3) low FROM events WHERE %s) e
                  JOIN range(300) r ON e.g = r.id GROUP BY window(at, '1 minute'))""".formatted(dice.pick("sum", "avg", "var_pop"), dice.pick("x > 1", "true"));
    }
}
