package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No cast of DuckDB's hides a changed value, or makes an exact result look wrong. */
class ExactValuesTest {
    private static final List<String> HERE_AND_ON_WORKERS = List.of("--memory=1GB", "--on-workers");
    private static final String WINDOW = "--where=left.t <= right.t + INTERVAL 1 SECOND";

    private Workspace work;

    @BeforeEach
    void start(@TempDir Path folder) {
        work = new Workspace(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1000000000000 + i              | v::FLOAT
            [1000000000000 + i]            | v::FLOAT[]
            (i + 0.25)::DECIMAL(38, 20)    | v::DECIMAL(38, 0)
            i::DECIMAL(38, 0)              | (v::DECIMAL(38, 20) + 0.25)::DECIMAL(38, 20)
            """)
    void roundedValuesAreCaught(String value, String rounded) throws Exception {
        work.tables("SELECT 0 k, %s AS v FROM range(100) t(i)".formatted(value), "SELECT 0 k");
        work.join("--on=k").succeeded();
        work.verify().succeeded();

        rewrite("*.parquet", rounded);

        assertMismatch();
    }

    @Test
    void roundedValuesAreCaughtInAPackedResult() throws Exception {
        work.tables(
                "SELECT 0 k, 1000000000000 + i AS v FROM range(20000) t(i)", "SELECT 0 k, i FROM range(20000) t(i)");
        work.join("--on=k", "--packed").succeeded();
        work.verify().succeeded();

        rewrite("_{flat,left}-*", "v::FLOAT");

        assertMismatch();
    }

    @Test
    void aValueThatTheJoinItselfRoundsToADoubleIsRight() throws Exception {
        work.tables("SELECT 0 k, 9007199254740993 AS id", "SELECT 0 k");
        work.join("--on=k", "--select=id * 1.0D AS rounded, -2d * id AS twice").succeeded();

        work.verify().succeeded();
    }

    /** Each row has an option of the join, and the same restated. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --select=f + 1 AS x   | --select=f::DOUBLE + 1 AS x
            --select=f / g AS x   | --select=f::DOUBLE / g AS x
            --where=f > 0.1       | --where=f::DOUBLE > 0.1
            --where=g > n         | --where=g::DOUBLE > n
            """)
    void whatDuckDbWouldComputeAsAFloatIsToBeRestated(String option, String restated) throws Exception {
        work.tables(
                "SELECT 0 k, 0.1::FLOAT f, 16777224::FLOAT g", "SELECT 0 k, 16777223 n UNION ALL SELECT 0, 16777222");
        work.join("--on=k", option).succeeded();

        work.verify().failed(2, "BAD_CONDITION", "FLOAT", "DOUBLE");
        work.verify(restated).succeeded();
    }

    @Test
    void soIsAColumnThatSparkDividesAsADecimal() throws Exception {
        work.tables("SELECT 0 k, 1::DECIMAL(9, 2) cost", "SELECT 0 k");
        work.join("--on=k", "--select=cost / 3 AS x").succeeded();

        work.verify().failed(2, "BAD_CONDITION", "DECIMAL");
        work.verify("--select=round(cost / 3, 6) AS x").succeeded();
    }

    @Test
    void floatsAloneAndExactConstantsNeedNoRestating() throws Exception {
        work.tables("SELECT 0 k, 0.1::FLOAT f", "SELECT 0 k, 3::FLOAT g");
        work.join(
                        "--on=k",
                        "--select=f * g AS x, f + 1.0D AS y, CAST(left.k + 1 AS FLOAT) * f AS z",
                        "--where=f > 0 AND f < 0.5 AND f < g")
                .succeeded();

        work.verify().succeeded();
    }

    @Test
    void aConditionThatDuckDbWouldRoundIsToBeRestated() throws Exception {
        writeTimes(1);
        assertThat(work.join("--on=k", WINDOW).succeeded().get("rows").asInt()).isOne();

        for (String where : HERE_AND_ON_WORKERS) {
            work.verify(where, "--master=local[2]").failed(2, "BAD_CONDITION", "nanoseconds", "epoch_ns");
        }
        work.verify("--where=epoch_ns(left.t) <= epoch_ns(right.t) + 1000000000")
                .succeeded();

        work.join("--on=k", "--where=left.t > right.t", "--overwrite").succeeded();
        work.verify().succeeded();
    }

    @Test
    void wholeMicrosecondsNeedNoRestating() throws Exception {
        writeTimes(1000);
        work.join("--on=k", WINDOW).succeeded();

        for (String where : HERE_AND_ON_WORKERS) {
            work.verify(where, "--master=local[2]").succeeded();
        }
    }

    private void writeTimes(int unitNanos) throws Exception {
        work.tables(
                "SELECT 1 k, make_timestamp_ns(1000000000 + %d * unnest([100, 250, 900])) AS t".formatted(unitNanos),
                "SELECT 1 k, make_timestamp_ns(%d * 200) AS t".formatted(unitNanos));
    }

    private void rewrite(String pattern, String value) throws Exception {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(work.out(), pattern)) {
            for (Path file : files) {
                work.write("altered", "SELECT * REPLACE (%s AS v) FROM read_parquet('%s')".formatted(value, file));
                Files.copy(work.path("altered"), file, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private void assertMismatch() {
        for (String where : HERE_AND_ON_WORKERS) {
            assertThat(work.verify(where, "--master=local[2]").err()).contains("not the rows of DuckDB's join");
        }
    }
}
