package io.evenjoin.cli.batch;

import static io.evenjoin.cli.batch.Night.TABLES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in Spark, all uses of a statement's CTE see the same generated ids. */
class GeneratedIdsTest {
    private static final String WRITE = "INSERT OVERWRITE DIRECTORY 'DIR/out/NUMBER' USING parquet"
            + " WITH ids AS (SELECT k, v, reflect('java.util.UUID', 'randomUUID') u FROM l) SELECT NUMBER n, ";

    @ParameterizedTest
    @ValueSource(strings = {"", "SET spark.evenjoin.mode=always;\nSET spark.sql.autoBroadcastJoinThreshold=-1;\n"})
    void aCteThatIsUsedTwiceIsComputedOnce(String settings, @TempDir Path folder) throws Exception {
        Night night = Night.in(folder);
        night.run(settings
                        + TABLES
                        + write(1, "a.u, b.u other FROM ids a FULL JOIN ids b ON a.v = b.v")
                        + write(2, "a.u, b.u other, a.k FROM ids a FULL JOIN ids b ON a.v = b.v")
                        + write(3, "a.u, b.u other, w FROM ids a FULL JOIN r USING (k) FULL JOIN ids b ON a.v = b.v")
                        + write(4, "a.u, b.u other, w FROM ids a FULL JOIN ids b USING (v) FULL JOIN r ON a.k = r.k")
                        + write(5, "a.u, b.u other FROM ids a JOIN ids b ON a.v = b.v WHERE b.k < 5"))
                .succeeded();

        assertThat(night.rows("""
                SELECT n, count(*), count(*) FILTER (u = other)
                FROM read_parquet('DIR/out/*/*.parquet', union_by_name = true) GROUP BY n
                """)).isEqualTo("1 100 100, 2 100 100, 3 100 100, 4 100 100, 5 50 50");
    }

    @Test
    void onlyThatKeepsTheStatementFromBeingAJoinJob(@TempDir Path folder) throws Exception {
        Night night = Night.in(folder);
        String twice = write(1, "a.u, b.k FROM ids a FULL JOIN ids b ON a.v = b.v");
        String once = write(2, "u, w FROM ids FULL JOIN l USING (k) FULL JOIN r USING (k)");

        assertThat(night.run(TABLES + twice, "--explain").out()).contains("must be computed once");
        assertThat(night.run(TABLES + once, "--explain").out()).contains("or a random value");
    }

    private static String write(int number, String query) {
        return WRITE.replace("NUMBER", String.valueOf(number)) + query + ";\n";
    }
}
