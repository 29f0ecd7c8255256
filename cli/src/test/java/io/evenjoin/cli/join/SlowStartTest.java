package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Path;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.scheduler.SparkListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark's start times out, as it does on a machine that has no memory left. */
class SlowStartTest {
    private static final AtomicInteger TIMEOUTS_LEFT = new AtomicInteger();

    @TempDir
    private Path folder;

    public static final class TimeOut extends SparkListener {
        public TimeOut() throws TimeoutException {
            if (TIMEOUTS_LEFT.getAndDecrement() > 0) {
                throw new TimeoutException("Future timed out after [30 seconds]");
            }
        }
    }

    @Test
    void delaysTheJob() throws Exception {
        assertThat(joinAfter(2).succeeded().get("rows").asLong()).isEqualTo(5);
    }

    @Test
    void failsTheJobIfItNeverEnds() throws Exception {
        assertThat(joinAfter(Integer.MAX_VALUE).json().get("problem").asText()).contains("Future timed out");
    }

    private Run joinAfter(int timeouts) throws Exception {
        TIMEOUTS_LEFT.set(timeouts);
        Workspace work = new Workspace(folder).tables("SELECT i k FROM range(9) t(i)", "SELECT i k FROM range(5) t(i)");
        return Run.of(
                "join",
                work.path("left"),
                work.path("right"),
                "--on=k",
                "--out=" + work.path("out"),
                "--master=local[2]",
                "--conf=spark.extraListeners=" + TimeOut.class.getName());
    }
}
