package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.JoinKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On random skewed tables, a placeholder joins as DuckDB joins a value that equals nothing. */
class NeverMatchTest {
    private static final List<String> KEYS =
            List.of("%s", "'device ' || %s", "(%s / 4)::DECIMAL(9, 2)", "DATE '2027-01-01' + %s");

    private static final String TABLE = """
            SELECT i AS id, if(i %% 9 = 0, NULL, %s) AS k
            FROM (SELECT i, (pow(hash(i, %d) %% 1000 / 1000, 4) * 60)::INTEGER AS n FROM range(400) t(i))""";

    @ParameterizedTest
    @EnumSource
    void keepsAndPadsItsRows(JoinKind how, @TempDir Path folder) throws Exception {
        Random random = new Random(Long.getLong("seed", 0) * JoinKind.values().length + how.ordinal());
        String key = KEYS.get(how.ordinal() % KEYS.size());
        boolean nullsEqual = random.nextInt(3) == 0;
        Workspace work = new Workspace(folder)
                .tables(
                        TABLE.formatted(key.formatted("n"), random.nextInt()),
                        TABLE.formatted(key.formatted("n"), random.nextInt()));
        try (DuckDb duckDb = new DuckDb(folder)) {
            List<String> values = duckDb.query("SELECT (%s)::VARCHAR, (%s)::VARCHAR"
                            .formatted(key.formatted(0), key.formatted(1 + random.nextInt(5))))
                    .get(0);
            List<String> options = new ArrayList<>(List.of("--on=k", "--how=" + how));
            values.forEach(value -> options.add("--never-match=" + value));
            options.addAll(nullsEqual ? List.of("--nulls-equal") : List.of());

            work.join(options.toArray(String[]::new)).succeeded();

            List<List<String>> expected = duckDb.query("""
                    FROM '%s/*.parquet' l %s JOIN '%s/*.parquet' r
                    ON l.k %s r.k AND (l.k IS NULL OR l.k::VARCHAR NOT IN ('%s'))""".formatted(
                            work.path("left"),
                            how,
                            work.path("right"),
                            nullsEqual ? "IS NOT DISTINCT FROM" : "=",
                            String.join("', '", values)));
            assertThat(work.rows().stream().sorted().toList())
                    .isNotEmpty()
                    .isEqualTo(expected.stream()
                            .map(row -> String.join(" ", row))
                            .sorted()
                            .toList());
            assertThat(Files.readString(work.out().resolve("_manifest.json")))
                    .containsPattern("never-match.*" + values.get(1));
        }
    }
}
