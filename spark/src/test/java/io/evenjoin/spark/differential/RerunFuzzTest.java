package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.statement.StatementDigest$;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.commit.Statement.Reads;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

/** A random query is recognised when it is planned again, and is not taken for another. Otherwise its rerun would double or drop rows. */
class RerunFuzzTest {
    private static final int CASES = 8;
    private static final int QUERIES_PER_CASE = 25;

    @TempDir
    Path folder;

    @Test
    void aQueryHasOneDigest() {
        SparkSession context = Sessions.start();
        try {
            Dice.check(CASES, Sessions.THREADS, this::runCase);
        } finally {
            context.stop();
        }
    }

    private void runCase(Dice dice) {
        Sessions sessions = new Sessions(folder);
        for (int number = 0; number < 3; number++) {
            sessions.table("t" + number, RandomTable.query(dice, 100 + number));
        }
        sessions.planned(
                "CREATE TEMP VIEW timed AS SELECT %s, now() AS ts FROM t0".formatted(RandomTable.columnsBut("ts")));
        Map<Digest, String> queries = new HashMap<>();
        for (int number = 0; number < QUERIES_PER_CASE; number++) {
            String query =
                    dice.oneIn(2) ? RandomProjection.query(dice) : Fallible.RAISING.spell(new RandomQuery(dice).any());
            try {
                Digest digest = digest(sessions.planned(query));

                assertThat(digest).as(query).isEqualTo(digest(sessions.planned(query)));
                assertThat(digest.reads())
                        .as(query)
                        .isLessThanOrEqualTo(
                                query.contains("parse_int")
                                        ? Reads.FUNCTIONS
                                        : query.contains("rand(") ? Reads.CHANCE : Reads.FILES);
                // The clock in one table's place must reach every operator unharmed, and leave the form as it is.
                String timed = query.replaceAll("\\bt0\\b", "timed");
                assertThat(digest(sessions.planned(timed)).form())
                        .as(timed)
                        .isEqualTo(digest(sessions.planned(timed)).form());
                String same = queries.putIfAbsent(digest, query);
                if (same != null) {
                    assertThat(sessions.ofStock(query).lines())
                            .as(query)
                            .isEqualTo(sessions.ofStock(same).lines());
                }
            } catch (Exception failure) { // Spark cannot plan some correlated subqueries.
                assertThat(sessions.ofStock(query).failure())
                        .as("%s of %s", failure, query)
                        .hasSameClassAs(failure);
            }
        }
    }

    private static Digest digest(Dataset<Row> query) {
        return StatementDigest$.MODULE$.of(
                query.sparkSession(),
                query.queryExecution().optimizedPlan(),
                Option.apply(query.queryExecution().analyzed()),
                Expressions.seq(List.of()),
                file -> false);
    }
}
