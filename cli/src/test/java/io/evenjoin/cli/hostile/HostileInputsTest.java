package io.evenjoin.cli.hostile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every hostile input ends in a clear error or the right answer, and harms no other file. {@code -Dseed=N -Dscale=N}
 * runs other cases, and N times as many.
 */
class HostileInputsTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int SCALE = Integer.getInteger("scale", 1);
    private static final String MASTER = "--master=local[2]";
    private static final String TABLE = "SELECT CASE WHEN i < 60 THEN 0 ELSE i %% 50 END k, i %s FROM range(100) t(i)";

    private final InputFuzzer fuzzer = new InputFuzzer(new Random(SEED));
    private Workspace work;
    private OutcomeLog outcomes;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables(TABLE.formatted("a"), TABLE.formatted("b"));
        outcomes = new OutcomeLog(folder);
    }

    @AfterEach
    void foundNoViolation(TestInfo test) {
        outcomes.assertNoViolations(test.getDisplayName() + ", seed " + SEED);
    }

    @Test
    void joinOfDamagedFiles() throws IOException {
        Path file = work.path("left/1.parquet");
        byte[] intact = Files.readAllBytes(file);
        for (int number = 0; number < 6 * SCALE; number++) {
            Files.write(file, fuzzer.damage(intact));
            Run join = outcomes.check("case " + number, work.out(), () -> work.join("--on=k", "--how=full"));
            if (join.exitCode() == 0) {
                refreshStatistics(file);
            }
            verifyAndRemove("case " + number, work.out(), join);
        }
    }

    /**
     * DuckDB's files have no checksums, so a flipped bit gives a valid value. DuckDB's join trusts the old statistics,
     * so they are rewritten.
     */
    private void refreshStatistics(Path file) throws IOException {
        try {
            work.write("fresh", "FROM read_parquet('" + file + "')");
            Files.move(work.path("fresh"), file, REPLACE_EXISTING);
        } catch (SQLException unreadable) {
            Files.deleteIfExists(work.path("fresh"));
        }
    }

    @Test
    void joinWithHostileOptions() throws IOException {
        for (int number = 0; number < 12 * SCALE; number++) {
            List<String> options = fuzzer.options();
            checkJoin(options.toString(), work.path("left"), work.out(), options);
        }
    }

    @Test
    void joinWithHostileSettings() throws IOException {
        for (int number = 0; number < 4 * SCALE; number++) {
            List<String> options = List.of("--on=k", "--how=full", fuzzer.setting());
            checkJoin(options.toString(), work.path("left"), work.out(), options);
        }
    }

    @Test
    void joinOfOddlyNamedFiles() throws IOException {
        for (int number = 0; number < 3 * SCALE; number++) {
            List<String> names = List.of("in", "1", "out").stream()
                    .map(usual -> fuzzer.random().nextBoolean() ? usual : fuzzer.name())
                    .toList();
            Path left = Files.createDirectories(work.path("odd").resolve(names.get(0)));
            Files.copy(work.path("left/1.parquet"), left.resolve("0.parquet"));
            Files.copy(work.path("left/1.parquet"), left.resolve(names.get(1)));
            checkJoin(names.toString(), left, work.path(names.get(2)), List.of("--on=k", "--overwrite"));
            PathUtils.deleteDirectory(work.path("odd"));
        }
    }

    @Test
    void batchOfHostileLines() throws IOException {
        Path file = work.path("jobs");
        for (int number = 0; number < 12 * SCALE; number++) {
            String options = String.join(" ", fuzzer.options());
            byte[] ending = options.getBytes(UTF_8);
            String paths = "%s %s --out %s ".formatted(work.path("left"), work.path("right"), work.out());
            Files.writeString(file, paths);
            Files.write(file, number % 4 == 0 ? fuzzer.damage(ending) : ending, APPEND);
            verifyAndRemove(
                    options, work.out(), outcomes.check(options, work.out(), () -> Run.of("batch", file, MASTER)));
        }
    }

    @Test
    void verifyOfDamagedResults() throws IOException {
        long rows = commitPacked("--where=a >= 0");
        for (int number = 0; number < 20 * SCALE; number++) {
            withOneFileDamaged(input -> {
                Run run = outcomes.check(input, work.path("nothing"), work::verify);
                outcomes.require(run.exitCode() != 0 || run.json().get("rows").asLong() == rows, "wrong rows", input);
            });
        }
    }

    @Test
    void readerOfDamagedResults() throws IOException {
        commitPacked("--nulls-equal");
        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 2)
                .getOrCreate()) {
            List<String> truth = read(spark);
            for (int number = 0; number < 12 * SCALE; number++) {
                withOneFileDamaged(input -> checkRead(spark, truth, input));
            }
        }
    }

    private void checkRead(SparkSession spark, List<String> truth, String input) {
        try {
            List<String> rows = read(spark);
            outcomes.count(rows.equals(truth) ? "right" : "wrong");
            outcomes.require(
                    rows.equals(truth), "wrong rows from " + StringUtils.left(input, 5) + " " + rows.size(), input);
        } catch (Exception failure) {
            EvenJoinException error = JobFailures.of(failure);
            outcomes.count("refused");
            outcomes.require(error.code() != ErrorCode.JOB_FAILED, error.problem(), input);
        }
    }

    private List<String> read(SparkSession spark) {
        return spark.read().format("evenjoin").load(work.out().toString()).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .toList();
    }

    private long commitPacked(String option) {
        Run join = work.join(
                "--on=k",
                "--how=full",
                "--packed",
                "--conf=spark.evenjoin.minPackedPairs=100",
                "--conf=spark.evenjoin.minTaskRows=8",
                option);
        assertThat(join.succeeded().get("stored_rows").asLong())
                .isLessThan(join.json().get("rows").asLong());
        return join.json().get("rows").asLong();
    }

    private interface Trial {
        void run(String input) throws IOException;
    }

    private void withOneFileDamaged(Trial trial) throws IOException {
        boolean manifest = fuzzer.random().nextBoolean();
        Path file;
        try (Stream<Path> files = Files.list(work.out())) {
            file = fuzzer.pick(files.filter(each -> each.toString().endsWith(manifest ? ".json" : ".packed"))
                    .sorted()
                    .toList());
        }
        byte[] intact = Files.readAllBytes(file);
        Files.write(file, manifest ? fuzzer.forge(intact) : fuzzer.damage(intact));
        trial.run(file.getFileName() + (manifest ? Files.readString(file, ISO_8859_1) : ""));
        Files.write(file, intact);
    }

    private void checkJoin(String input, Path left, Path out, List<String> options) throws IOException {
        Run join = outcomes.check(
                input, out, () -> Run.of("join", left, work.path("right"), "--out", out, MASTER, options));
        verifyAndRemove(input, out, join);
    }

    /** DuckDB may refuse a file or a condition that Spark takes, but it must never find other rows. */
    private void verifyAndRemove(String input, Path out, Run join) throws IOException {
        if (join.exitCode() == 0) {
            Run verify = Run.of("verify", out);
            outcomes.count("then verify exit " + verify.exitCode());
            outcomes.require(verify.exitCode() == 0 || verify.exitCode() == 2, input + verify.out(), input);
            PathUtils.deleteDirectory(out);
        }
    }
}
