package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.differential.Sessions.Event;
import io.evenjoin.spark.property.Dice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Windows and as-of joins in any spelling give a stock Spark's rows, in any time zone, with ANSI mode and without. A difference is saved in {@code target/fuzz}. */
class BandFuzzTest {
    private static final int CASES = 12;
    private static final int QUERIES_PER_CASE = 8;

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();

    @TempDir
    Path folder;

    @Test
    void windowsAgreeWithStockSpark() {
        check(BandFuzzTest::events, BandFuzzTest::windowQuery, Event.HOT_KEY, Event.AGGREGATED, Event.COMMITTED);
    }

    @Test
    void asOfJoinsAgreeWithStockSpark() {
        check(BandFuzzTest::events, dice -> new RandomAsOf(dice).query(), Event.HOT_KEY, Event.COMMITTED);
        if (Dice.runsAllCases()) {
            assertThat(counts).containsKey("as of");
        }
    }

    @Test
    void typesThatDoNotFitALongAgreeWithStockSpark() {
        check(
                (dice, hostile) -> new RandomRanks(dice).table(hostile),
                dice -> new RandomRanks(dice).query(),
                Event.HOT_KEY,
                Event.COMMITTED);
    }

    @Test
    void branchesAndBoxesAgreeWithStockSpark() {
        check(BandFuzzTest::events, dice -> query(dice, new RandomWindow(dice).branches()), Event.HOT_KEY);
    }

    private static String query(Dice dice, String condition) {
        String on = " JOIN t1 r ON l.k = r.k AND " + condition;
        return dice.oneIn(4)
                ? "SELECT l.id FROM t0 l " + dice.pick("SEMI", "ANTI") + on
                : "SELECT l.id AS a, r.id AS b FROM t0 l " + dice.pick("", "LEFT", "RIGHT", "FULL") + on;
    }

    private static String events(Dice dice, boolean hostile) {
        return new RandomWindow(dice).table(hostile);
    }

    private static String windowQuery(Dice dice) {
        RandomWindow windows = new RandomWindow(dice);
        String on = " JOIN t1 r ON l.k = r.k AND ";
        String outer = "FROM t0 l " + dice.pick("", "LEFT", "RIGHT", "FULL") + on;
        return dice.pick(
                "SELECT l.id AS a, r.id AS b " + outer + windows.condition(),
                "SELECT l.id AS a, r.id AS b " + outer + windows.condition(),
                "SELECT l.id FROM t0 l " + dice.pick("SEMI", "ANTI") + on + windows.condition(),
                "SELECT %s AS g, count(*) AS n, sum(l.m) AS a, sum(r.id) AS b, count(r.s) AS c, min(r.ts) AS d %s GROUP BY 1"
                        .formatted(
                                dice.pick("l.g", "r.g", "l.id", "l.k"),
                                outer + (dice.oneIn(4) ? windows.condition() : windows.plain())));
    }

    private void check(BiFunction<Dice, Boolean, String> tables, Function<Dice, String> queries, Event... expected) {
        SparkSession context = Sessions.start();
        try {
            Dice.check(CASES, Sessions.THREADS, dice -> runCase(dice, tables, queries));
        } finally {
            System.out.println("Queries: " + new TreeMap<>(counts));
            context.stop();
        }
        if (Dice.runsAllCases()) {
            assertAll(List.of(expected).stream()
                    .map(event -> () -> assertThat(counts).containsKey(event.name())));
        }
    }

    private void runCase(Dice dice, BiFunction<Dice, Boolean, String> tables, Function<Dice, String> queries) {
        Sessions sessions = new Sessions(folder);
        String zone = dice.pick("UTC", "+05:30", "America/Los_Angeles");
        sessions.set("spark.sql.session.timeZone", zone);
        sessions.set("spark.sql.join.asofJoin.enabled", "true");
        sessions.set("spark.sql.timestampNanosTypes.enabled", "true");
        sessions.activateStock();
        List<String> entries = new ArrayList<>(List.of("set spark.sql.session.timeZone=" + zone
                + "\nset spark.sql.join.asofJoin.enabled=true\nset spark.sql.timestampNanosTypes.enabled=true"));
        boolean hostile = dice.oneIn(2);
        for (String name : List.of("t0", "t1")) {
            String table = tables.apply(dice, hostile);
            sessions.table(name, table);
            entries.add("table " + name + "\n" + table);
        }
        assertAll(IntStream.range(0, QUERIES_PER_CASE).mapToObj(number -> () -> {
            List<String> settings = SqlFuzzTest.applySettings(sessions, dice);
            boolean written = dice.oneIn(2);
            runQuery(
                    "band-" + dice.seed() + "-" + number,
                    String.join("\n\n", entries) + "\n\n" + String.join("\n", settings),
                    sessions,
                    queries.apply(dice),
                    written);
        }));
    }

    /** Where Spark fails on a pair that we never test, we may finish; {@code windows.test} has the errors that we must raise. */
    private void runQuery(String name, String setUp, Sessions sessions, String query, boolean written)
            throws IOException {
        Outcome stock = sessions.ofStock(query);
        Outcome ours = sessions.ofOurs(query, written);
        count("all");
        if (sessions.plan().contains("as of ")) {
            count("as of");
        }
        sessions.events().forEach(event -> count(event.name()));
        if (stock.failed() && stock.failedOnData() && (!ours.failed() || ours.failedOnData())) {
            count(ours.failed() ? "failed on both" : "failed on Spark alone");
        } else if (stock.failed() || !ours.lines().equals(stock.lines())) {
            Path file = Files.createDirectories(SparkLine.BUILD_FOLDER.resolve("fuzz"))
                    .resolve(name + ".test");
            Files.writeString(
                    file,
                    "%s\n\n%s\n%s\n----\n%s\n"
                            .formatted(setUp, written ? "write" : "query", query, String.join("\n", stock.lines())));
            String message = "%s, in %s: %s"
                    .formatted(
                            ours.failed() ? ours.lines().get(0) : "other rows",
                            file.toAbsolutePath(),
                            query.replace('\n', ' '));
            System.out.println("Differs: " + message);
            throw new AssertionError(message, ours.failed() ? ours.failure() : stock.failure());
        }
    }

    private void count(String what) {
        counts.merge(what, 1, Integer::sum);
    }
}
