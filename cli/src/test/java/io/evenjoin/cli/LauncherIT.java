package io.evenjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the launcher script in real processes: its output, signals, locales and missing tools. */
@Timeout(300)
class LauncherIT {
    private static final Path LAUNCHER = Path.of(System.getProperty("evenjoin.home"), "bin", "evenjoin");

    private Workspace work;

    @BeforeEach
    void createWorkspace(@TempDir Path folder) {
        work = new Workspace(folder);
    }

    @Test
    void printsOnlyProgressAndTheSummaryAndKeepsEveryLetterUnderCron() throws Exception {
        work.tables("SELECT 'Zürich' k", "SELECT 'Zürich' k");
        ProcessBuilder join = join();
        // The shell spells the letter, since this JVM's own locale may lack it.
        join.command().addAll(0, List.of("bash", "-c", "LC_ALL=C \"$@\" --where $'left.k = \"Z\\xc3\\xbcrich\"'", "-"));

        Run run = finish(join.start());

        assertThat(run.succeeded().get("rows").asInt()).isOne();
        assertThat(run.out().lines()).hasSize(1);
        assertThat(run.err().lines()).allMatch(line -> line.matches(" *\\d+%  .*|Committed .*|Archiving .*"));
        assertThat(work.path("tmp")).isEmptyDirectory();
    }

    @Test
    void aSitesSqlSettingsDoNotChangeAJoin() throws Exception {
        work.tables("SELECT 1 k, TIMESTAMPTZ '2027-01-04 10:00:00Z' t", "SELECT 1 k");
        Files.writeString(work.path("spark-defaults.conf"), "spark.sql.session.timeZone Asia/Tokyo");
        ProcessBuilder join = join("--select", "hour(t) AS h");
        join.environment().put("SPARK_CONF_DIR", work.folder().toString());

        finish(join.start()).succeeded();

        assertThat(work.rows()).containsExactly("10");
    }

    @Test
    void inABatchTheyHoldOnlyForTheStatements() throws Exception {
        work.tables("SELECT 1 k, TIMESTAMPTZ '2027-01-04 10:00:00Z' t", "SELECT 1 k");
        Files.writeString(work.path("spark-defaults.conf"), "spark.sql.session.timeZone Asia/Tokyo");
        Files.writeString(work.path("night.txt"), """
                left right --on=k --out=out --select "hour(t) AS h"
                INSERT OVERWRITE DIRECTORY '%1$s/site/out' USING parquet
                SELECT hour(t) AS h FROM parquet.`%1$s/left` FULL JOIN parquet.`%1$s/right` USING (k);
                """.formatted(work.folder()));
        ProcessBuilder batch = join().command(LAUNCHER.toString(), "batch", "night.txt", "--master=local[2]");
        batch.environment().put("SPARK_CONF_DIR", work.folder().toString());

        finish(batch.start()).succeeded();

        assertThat(work.rows()).containsExactly("10");
        assertThat(new Workspace(work.path("site")).rows()).containsExactly("19");
    }

    @Test
    void atSuchASiteAllLinesOfABatchStillHaveOneTime() throws Exception {
        work.tables("SELECT 1 k", "SELECT 1 k");
        Files.writeString(work.path("spark-defaults.conf"), "spark.sql.session.timeZone Asia/Tokyo");
        Files.writeString(work.path("night.txt"), """
                left right --on=k --out=out --select "unix_micros(now()) AS t"
                INSERT OVERWRITE DIRECTORY '%1$s/site/out' USING parquet
                SELECT unix_micros(now()) AS t FROM parquet.`%1$s/left` FULL JOIN parquet.`%1$s/right` USING (k);
                """.formatted(work.folder()));
        ProcessBuilder batch = join().command(LAUNCHER.toString(), "batch", "night.txt", "--master=local[2]");
        batch.environment().put("SPARK_CONF_DIR", work.folder().toString());

        finish(batch.start()).succeeded();

        assertThat(work.rows()).hasSize(1).isEqualTo(new Workspace(work.path("site")).rows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"INT", "TERM"})
    void aSignalLeavesTheOldResultAndNothingElse(String signal) throws Exception {
        work.tables("SELECT 1 k, i a FROM range(300000) t(i)", "SELECT 1 k, i b FROM range(300000) t(i)")
                .write("out/old.parquet", "SELECT 'old' result");
        // Every one of 90 billion pairs must be tested, so the job cannot end by itself.
        Process job = join("--overwrite", "--how", "left", "--where", "hash(a, b) = a")
                .start();

        BufferedReader progress = job.errorReader(UTF_8);
        assertThat(progress.lines().anyMatch(line -> line.contains("join 1"))).isTrue();
        new ProcessBuilder("bash", "-c", "kill -" + signal + " " + job.pid())
                .start()
                .waitFor();

        finish(job).failed(4, "INTERRUPTED", "Stopped by SIG" + signal);
        assertThat(work.rows()).containsExactly("old");
        assertThat(work.folder().toFile().list()).containsExactlyInAnyOrder("left", "right", "out", "tmp");
    }

    @Test
    void saysWhatToInstall() throws Exception {
        Path script = Files.copy(Path.of("../evenjoin"), work.path("evenjoin"), StandardCopyOption.COPY_ATTRIBUTES);
        Path tools = Files.createDirectory(work.path("tools"));
        for (String tool : List.of("bash", "dirname", "readlink")) {
            Files.copy(onPath(tool), tools.resolve(tool), StandardCopyOption.COPY_ATTRIBUTES);
        }
        ProcessBuilder demo = new ProcessBuilder(script.toString(), "demo");
        demo.environment().put("PATH", tools.toString());

        demo.environment().remove("JAVA_HOME");
        finish(demo.start()).failed(2, "MISSING_TOOL", "JDK 17", "apt install");
        demo.environment().put("JAVA_HOME", System.getProperty("java.home"));
        finish(demo.start()).failed(2, "MISSING_TOOL", "apt install maven");
    }

    /** The JVM is a script that tells when it is asked for an archive, because making one takes half a minute. */
    @Test
    void checksTheClassArchiveAgainAfterACopyOrAChangeOfJarsOrJava() throws Exception {
        String script = """
                mkdir -p a/bin a/conf a/jars jdk/bin && touch a/jars/spark.jar a/conf/classes.txt.gz && cp "$0" a/bin
                echo '[ "${!#}" != archive-classes ] || echo -n " checked" >&2' >jdk/bin/java
                chmod +x jdk/bin/java
                join() { echo -n " $1:" >&2; (cd $2 && JAVA_HOME=$PWD/../jdk bin/evenjoin join); }
                join first a; join again a
                mv a b; join moved b; join again b
                cp -r b c; rm -r b; mv c b; join copied b
                touch -t 202001010000 b/jars/spark.jar; join jar b
                echo >>jdk/bin/java; join java b; join again b
                """;

        Run run = finish(new ProcessBuilder("bash", "-c", script, LAUNCHER.toString())
                .directory(work.folder().toFile())
                .start());

        assertThat(run.err())
                .isEqualTo(" first: checked again: moved: checked again: copied: checked jar: checked"
                        + " java: checked again:");
    }

    @Test
    void aTaskThatRunsOutOfHeapIsAnOrdinaryError() throws Exception {
        work.tables("SELECT 1 k, 2000000000::INT n", "SELECT 1 k");

        Run run = finish(join("--select=repeat('a', left.n) AS text").start());

        run.failed(4, "JOB_FAILED", "OutOfMemoryError", "EVENJOIN_HEAP");
        assertThat(work.path("out")).doesNotExist();
    }

    @Test
    void completesCommandsAndOptions() throws Exception {
        String script = "source <(" + LAUNCHER + " completion); COMP_WORDS=(evenjoin join --nul); COMP_CWORD=2;"
                + " COMP_LINE='evenjoin join --nul'; _complete_evenjoin; echo \"${COMPREPLY[@]}\"";
        assertThat(finish(new ProcessBuilder("bash", "-c", script).start()).out())
                .isEqualTo("--nulls-equal\n");
    }

    /** These settings make Spark take its own executor for lost at once, as it does after a pause of two minutes. */
    @Test
    void aJobOnOneMachineOutlivesItsMissedHeartbeats() throws Exception {
        Files.writeString(work.path("night.txt"), """
                INSERT OVERWRITE DIRECTORY '%s' USING parquet
                SELECT length(java_method('java.lang.Thread', 'sleep', 4000L + id)) slept FROM range(1);
                """.formatted(work.out()));
        ProcessBuilder batch = join().command(
                        LAUNCHER.toString(),
                        "batch",
                        "night.txt",
                        "--master=local[2]",
                        "--conf=spark.executor.heartbeatInterval=20ms",
                        "--conf=spark.storage.blockManagerHeartbeatTimeoutMs=20ms",
                        "--conf=spark.network.timeoutInterval=20ms");

        finish(batch.start()).succeeded();

        assertThat(work.rows()).hasSize(1);
    }

    /** A job that a shell started in the background, as CI may be, would inherit that SIGINT is ignored. */
    private ProcessBuilder join(String... options) throws IOException {
        ProcessBuilder join = new ProcessBuilder(
                "env",
                "--default-signal=INT",
                LAUNCHER.toString(),
                "join",
                "left",
                "right",
                "--on=k",
                "--out=out",
                "--master=local[2]");
        join.command().addAll(List.of(options));
        join.environment().put("EVENJOIN_HEAP", "1g");
        join.environment().put("EVENJOIN_JAVA_OPTS", "-Djava.io.tmpdir=" + Files.createDirectory(work.path("tmp")));
        return join.directory(work.folder().toFile());
    }

    private static Run finish(Process process) throws IOException, InterruptedException {
        String err = process.errorReader(UTF_8).lines().collect(Collectors.joining("\n"));
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), out, err);
    }

    private static Path onPath(String tool) {
        return Stream.of(System.getenv("PATH").split(":", -1))
                .map(folder -> Path.of(folder, tool))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow();
    }
}
