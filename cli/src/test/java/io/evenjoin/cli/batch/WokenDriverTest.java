package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overwrite is paused in its join until its lease has expired and a second one has committed. */
@Tag("slow")
class WokenDriverTest {
    private static final String FOLDER = "spark.test.pauseIn";

    /** Stops its process at the first task that starts after some work has been recorded. */
    public static final class Pause implements SparkPlugin, ExecutorPlugin {
        private final AtomicBoolean hasPaused = new AtomicBoolean();

        @Override
        public DriverPlugin driverPlugin() {
            return null;
        }

        @Override
        public ExecutorPlugin executorPlugin() {
            return this;
        }

        @Override
        public void onTaskStart() {
            long entries = list(new File(SparkEnv.get().conf().get(FOLDER)))
                    .flatMap(job -> list(new File(job, "_job/_files/progress")))
                    .count();
            // The last entry may still be open.
            if (entries > 1 && !hasPaused.getAndSet(true)) {
                Failable.call(() -> new ProcessBuilder(
                                "sh",
                                "-c",
                                "kill -STOP " + ProcessHandle.current().pid())
                        .start()
                        .waitFor());
            }
        }

        private static Stream<File> list(File folder) {
            return Stream.ofNullable(folder.listFiles()).flatMap(Arrays::stream);
        }
    }

    @ParameterizedTest
    @CsvSource({"full, true", "inner, false"})
    void theSecondTakesOverOnlyTheSameJoinAndTheFirstThenChangesNothing(
            String how, boolean resumes, @TempDir Path folder) throws Exception {
        String table = "SELECT i v, i %% %d k, TIMESTAMP '2027-01-01' + INTERVAL (i %% 61) DAY t FROM range(2000) r(i)";
        Workspace work = new Workspace(folder).tables(table.formatted(700), table.formatted(900));
        List<String> first = join(
                work,
                "--how=full",
                "--conf=spark.plugins=" + Pause.class.getName(),
                "--conf=" + FOLDER + "=" + folder,
                "--conf=spark.evenjoin.waves=4");
        JsonNode second;
        try (DriverProcess paused = new DriverProcess(new Night(work), night -> night.start(first))) {
            paused.awaitItsOwnPause();
            paused.pauseUntilItsLeasesExpire();
            second = Run.of(join(work, "--how=" + how)).succeeded();
            paused.resumeAndAwaitItsEnd();
        }

        assertThat(second.path("resumed_rows").asLong() > 0).isEqualTo(resumes);
        assertThat(work.out().toFile().list())
                .filteredOn(name -> name.endsWith(".parquet"))
                .isNotEmpty()
                .allMatch(name -> name.contains(second.required("job_id").asText()));
        work.verify().succeeded();
    }

    private static List<String> join(Workspace work, String... options) {
        Stream<String> common = Stream.of(
                "join",
                work.path("left").toString(),
                work.path("right").toString(),
                "--on=k",
                "--where=right.t BETWEEN left.t AND left.t + INTERVAL 30 DAY",
                "--out=" + work.out(),
                "--overwrite",
                "--master=local[2]",
                "--conf=spark.evenjoin.resume=always");
        return Stream.concat(common, Stream.of(options)).toList();
    }
}
