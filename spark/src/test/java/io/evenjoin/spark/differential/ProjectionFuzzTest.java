package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.differential.Sessions.Event;
import io.evenjoin.spark.property.Dice;
import io.evenjoin.storage.commit.StorageFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Our write of random columns, filters and lookups over a join has a stock Spark's rows, and fails only if that does. It must then fail too,
 * unless the error is in a filter that Spark has moved under the join, whose conjuncts we evaluate in another order.
 */
class ProjectionFuzzTest {
    private static final int CASES = 8;
    private static final int QUERIES_PER_CASE = 8;

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();

    @TempDir
    Path folder;

    @Test
    void agreesWithStockSpark() {
        SparkSession context = Sessions.start();
        try {
            Dice.check(CASES, Sessions.THREADS, this::runCase);
        } finally {
            System.out.println("Queries: " + new TreeMap<>(counts));
            context.stop();
        }
        if (Dice.runsAllCases()) {
            assertThat(counts.get("committed")).isGreaterThan(counts.get("all") / 2);
            assertThat(counts).containsKey("failed");
        }
    }

    private void runCase(Dice dice) {
        Sessions sessions = new Sessions(folder);
        for (int number = 0; number < 3; number++) {
            sessions.table("t" + number, RandomTable.query(dice, 100 + number));
        }
        for (int number = 0; number < QUERIES_PER_CASE; number++) {
            List<String> settings = SqlFuzzTest.applySettings(sessions, dice);
            String query = RandomProjection.query(dice);
            Outcome stock = sessions.ofStock(query);
            Outcome ours = sessions.ofOurs(query, true);
            String description =
                    "%s%n%s%nstock: %s%nours: %s".formatted(query, settings, stock.failure(), ours.failure());
            counts.merge("all", 1, Integer::sum);
            if (failedUnderTheJoin(stock) && !ours.failed() && !failedUnderTheJoin(sessions.ofStockAsWritten(query))) {
                counts.merge("failed on Spark alone", 1, Integer::sum);
                sessions.set("spark.sql.ansi.enabled", "false");
                assertThat(ours.lines().equals(sessions.ofStock(query).lines()))
                        .as(description)
                        .isTrue();
            } else if (stock.failed()) {
                counts.merge("failed", 1, Integer::sum);
                assertThat(stock.failedOnData() && ours.failedOnData())
                        .as(description)
                        .isTrue();
            } else {
                counts.merge(
                        sessions.events().contains(Event.COMMITTED) ? "committed" : "left to Spark", 1, Integer::sum);
                assertThat(ours.lines().equals(stock.lines())).as(description).isTrue();
            }
        }
    }

    /** Spark shuffles the join's sides, and nothing after it. Spark 3.5 wraps the task's error in another. */
    private static boolean failedUnderTheJoin(Outcome stock) {
        return stock.failedOnData()
                && StorageFailure.chain(stock.failure())
                        .flatMap(cause -> Stream.of(cause.getStackTrace()))
                        .anyMatch(frame -> frame.getClassName().endsWith(".ShuffleMapTask"));
    }
}
