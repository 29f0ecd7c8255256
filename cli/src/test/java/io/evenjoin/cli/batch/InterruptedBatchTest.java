package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.scheduler.SparkListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch gets SIGTERM while Spark starts, so before any of its jobs. */
class InterruptedBatchTest {
    public static final class Terminate extends SparkListener {
        public Terminate() throws Exception {
            Thread.sleep(2000);
            new ProcessBuilder(
                            "sh", "-c", "kill -TERM " + ProcessHandle.current().pid())
                    .start()
                    .waitFor();
            Thread.sleep(1000);
        }
    }

    @Test
    void givesEachJobAnError(@TempDir Path folder) throws Exception {
        Workspace work = new Workspace(folder).tables("SELECT i k FROM range(9) t(i)", "SELECT i k FROM range(5) t(i)");
        Path jobs = Files.writeString(
                work.path("jobs.txt"), """
                DIR/left DIR/right --on k --out DIR/a
                DIR/left DIR/right --on k --how left --out DIR/b
                """.replace("DIR", work.folder().toString()));

        Run run =
                Run.of("batch", jobs, "--master=local[2]", "--conf=spark.extraListeners=" + Terminate.class.getName());

        assertThat(run.json().findValuesAsText("status")).doesNotContain("not started");
        assertThat(run.json().findValuesAsText("error")).contains("INTERRUPTED");
    }
}
