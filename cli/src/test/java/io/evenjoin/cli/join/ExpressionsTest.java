package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Computed columns and filtered inputs on the command line, and their verification. */
class ExpressionsTest {
    private static final String[] COMPUTED = {
        "--on=k",
        "--how=full",
        "--indicator",
        "--select=id, cost * 1.1 AS gross, nvl(site, 'a,b') AS `site, or none`, left.id - right.partner AS gap, 7 AS seven",
        "--left-filter=id % 5 <> 1",
        "--right-filter=right.partner < 550"
    };

    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables(
                        "SELECT i id, if(i < 300, 0, i) k, i / 7 AS cost, if(i < 300, '1', 'x') AS text FROM range(1000) t(i)",
                        "SELECT i partner, if(i < 200, 0, i + 500) k, 'site ' || i % 3 AS site FROM range(600) t(i)");
    }

    @Test
    void computesColumnsOfFilteredInputs() throws Exception {
        work.join(
                        "--on=k",
                        "--how=full",
                        "--select=concat(id, ',', text) AS pair, nvl(site, 'none') AS site, id - partner AS gap",
                        "--left-filter=id IN (1, 400)",
                        "--right-filter=partner IN (2, 599)")
                .succeeded();

        assertThat(work.rows()).containsExactlyInAnyOrder("1,1 site 2 -1", "400,x none null", "null site 2 null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            --select=cost * 1.1 + if(id = 999, 1, 0) AS gross
            --select=coalesce(site, 'other') AS `site, or none`
            --select=left.id - right.partner + if(id = 2 AND partner = 3, 1, 0) AS gap
            --select=8 AS seven
            --left-filter=id % 5 <> 1 AND id <> 999
            --right-filter=partner < 551
            """)
    void verifyChecksEveryExpression(String otherMeaning) {
        work.join(COMPUTED).succeeded();

        work.verify().succeeded();
        assertThat(work.verify(otherMeaning).exitCode()).isOne();
    }

    /** A variable's value would be in no manifest, so a repeat with another value would pass for the same job. */
    @Test
    void anExpressionHasNoVariables() throws Exception {
        work.join("--on=k", "--left-filter=id = ${day}", "--conf=day=1").failed(2, "BAD_CONDITION", "Syntax error");

        work.join("--on=k", "--select='p=${PRICE}' AS url", "--left-filter=id = 1", "--right-filter=partner = 1")
                .succeeded();
        assertThat(work.rows()).containsExactly("p=${PRICE}");
    }

    @Test
    void explainsAJoinOfWhichNoColumnIsStoredAsItIs() {
        Run run = Run.of(
                "explain",
                work.path("left"),
                work.path("right"),
                "--on=k",
                "--select=id - partner AS gap",
                "--right-filter=k = 0",
                "--master=local[3]");

        assertThat(run.succeeded().get("least_rows").asLong()).isEqualTo(300 * 200);
    }

    @Test
    void verifiesOnWorkers() {
        work.join(COMPUTED).succeeded();

        work.verify("--on-workers", "--master=local[3]").succeeded();
        assertThat(work.verify("--on-workers", "--master=local[3]", "--select=id + partner AS gap")
                        .exitCode())
                .isOne();
    }

    @Test
    void anExpressionFailsOnlyOnRowsOfTheResult() {
        work.join("--on=k", "--right-filter=k = 0", "--select=text::INT AS number")
                .succeeded();
        work.verify().succeeded();

        work.join("--on=k", "--select=text::INT AS number", "--overwrite").failed(2, "BAD_CONDITION", "'x'");
    }

    @Test
    void verifyAsksAboutWhatDuckDbCannotRepeat() {
        work.join("--on=k", "--select=id, uuid() AS fresh, initcap(site) AS title")
                .succeeded();

        work.verify().failed(2, "BAD_CONDITION", "AS fresh");
        work.verify("--ignore=fresh").failed(2, "BAD_CONDITION", "AS title");
        work.verify("--ignore=fresh", "--select='S' || site[2:] AS title").succeeded();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --select=id, now() AS loaded
            --left-filter=id < unix_micros(now())
            """)
    void theCurrentTimeIsRecordedAndMakesARepeatStale(String option) {
        work.join("--on=k", option).succeeded();

        work.verify().succeeded();
        work.join("--on=k", option).failed(2, "STALE_RESULT", "Now it means");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --select=sum(cost) AS total             | --how=left | BAD_CONDITION  | not one value for each row
            --select=explode(array(1, 2)) AS each   | --how=left | BAD_CONDITION  | not one value for each row
            --select=(SELECT 1) AS one              | --how=left | BAD_CONDITION  | has a subquery
            --select=kost + 1 AS gross              | --how=left | UNKNOWN_COLUMN | Did you mean 'cost'?
            --select=partner + 1 AS next            | --how=semi | UNKNOWN_COLUMN | 'partner'
            --select=id, cost AS ID                 | --how=left | BAD_OPTION     | twice
            --select=NULL AS nothing                | --how=left | BAD_CONDITION  | Parquet
            --select=cost + 1 AS gross              | --packed   | BAD_OPTION     | no computed column
            """)
    void namesTheMistake(String selection, String option, String error, String mention) {
        work.join("--on=k", selection, option).failed(2, error, mention);
    }
}
