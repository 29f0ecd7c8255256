package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.property.Dice;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.statement.StatementDigest$;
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
        Map<Option<String>, String> queries = new HashMap<>();
        for (int number = 0; number < QUERIES_PER_CASE; number++) {
            String query =
                    dice.oneIn(2) ? RandomProjection.query(dice) : Fallible.RAISING.spell(new RandomQuery(dice).any());
            try {
                Option<String> digest = digest(sessions.planned(query));

                assertThat(digest).as(query).isEqualTo(digest(sessions.planned(query)));
                assertThat(digest.isDefined() || query.contains("parse_int"))
                        .as(query)
                        .isTrue();
                String same = digest.isDefined() ? queries.putIfAbsent(digest, query) : null;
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

    private static Option<String> digest(Dataset<Row> query) {
        return StatementDigest$.MODULE$.ofRows(
                query.sparkSession(),
                query.queryExecution().optimizedPlan(),
                Option.apply(query.queryExecution().analyzed()),
                Expressions.seq(List.of()),
                file -> false,
                true);
    }
}
