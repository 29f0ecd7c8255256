package io.evenjoin.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerTest {
    private static final String KEYS =
            "CASE WHEN i < 30 THEN 'hot' WHEN i % 7 > 0 THEN 'k' || i // 2 END AS k, i % 2 AS part";

    @TempDir
    Path scratch;

    @ParameterizedTest
    @EnumSource
    void acceptsTheTrueResult(Job.How how) throws Exception {
        for (Optional<String> where : List.of(Optional.<String>empty(), Optional.of("left.a < right.b"))) {
            Job job = job(how, where);
            assertThat(accepts(Answer.of(job, duckDb(), Long.MAX_VALUE), "FROM truth ORDER BY random()"))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM truth WHERE a IS DISTINCT FROM 80",
                "FROM truth UNION ALL (FROM truth LIMIT 1)",
                "SELECT * REPLACE (if(a = 80, 82, a) AS a) FROM truth",
                "SELECT * REPLACE (if(a IS NULL, NULL, part_right) AS part_right) FROM truth",
                // The same values in every column, but in other pairs.
                "SELECT * REPLACE (if(a = 0 AND b = 2, 0, if(a = 2 AND b = 0, 2, b)) AS b) FROM truth"
            })
    void rejectsAWrongResult(String result) throws Exception {
        Answer answer = Answer.of(job(Job.How.FULL, Optional.empty()), duckDb(), Long.MAX_VALUE);
        assertThat(accepts(answer, result)).isFalse();
    }

    @Test
    void countsButDoesNotHashTheHeaviestKeyOfAHugeResult() throws Exception {
        Answer answer = Answer.of(job(Job.How.FULL, Optional.empty()), duckDb(), 10);
        assertThat(answer.whatIsChecked()).contains("heaviest key");
        assertThat(accepts(answer, "FROM truth")).isTrue();
        assertThat(accepts(answer, "FROM truth WHERE k IS DISTINCT FROM 'hot' OR a > 1"))
                .isFalse();
        assertThat(accepts(answer, "SELECT * REPLACE (if(a = 80, 82, a) AS a) FROM truth"))
                .isFalse();
    }

    private boolean accepts(Answer answer, String result) throws IOException, SQLException {
        return answer.matches(write("WITH truth AS (" + answer.job().duckDbQuery() + ") " + result), duckDb());
    }

    private Job job(Job.How how, Optional<String> where) throws IOException, SQLException {
        Job.Table left = duckDb().describe(write("SELECT " + KEYS + ", i AS a FROM range(100) t(i)"));
        Job.Table right =
                duckDb().describe(write("SELECT " + KEYS + ", i AS b FROM range(150) t(i) WHERE i // 10 <> 5"));
        return new Job(left, right, List.of("k", "part"), how, where);
    }

    private Path write(String query) throws IOException, SQLException {
        Path folder = Files.createTempDirectory(scratch, "table");
        duckDb().rows("COPY (" + query + ") TO '" + folder + "/rows.parquet'");
        return folder;
    }

    private DuckDb duckDb() {
        return new DuckDb(scratch.resolve("spill"));
    }
}
