package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch gets SIGTERM during its first job, while the second still waits. */
class InterruptedBatchTest {
    private static final AtomicBoolean SENT = new AtomicBoolean();

    public static final class Terminate extends SparkListener {
        @Override
        public void onJobStart(SparkListenerJobStart start) {
            if (!SENT.getAndSet(true)) {
                String kill = "kill -TERM " + ProcessHandle.current().pid();
                Failable.run(() -> new ProcessBuilder("sh", "-c", kill).start().waitFor());
            }
        }
    }

    @Test
    void givesTheWaitingJobAnError(@TempDir Path folder) throws Exception {
        Workspace work = new Workspace(folder)
                .tables("SELECT i k FROM range(3000000) t(i)", "SELECT i k FROM range(3000000) t(i)");
        Path jobs = Files.writeString(
                work.path("jobs.txt"), """
                DIR/left DIR/right --on k --out DIR/a
                DIR/left DIR/right --on k --how left --out DIR/b
                """.replace("DIR", work.folder().toString()));

        Run run = Run.of(
                "batch",
                jobs,
                "--jobs=1",
                "--no-sharing",
                "--master=local[2]",
                "--conf=spark.extraListeners=" + Terminate.class.getName());

        assertThat(run.json().get("jobs").findValuesAsText("error")).contains("INTERRUPTED");
        assertThat(run.err()).contains("A signal stopped the batch before this job.");
    }
}
