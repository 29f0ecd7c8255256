package io.evenjoin.harness.bench;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Locale;

/** How one run of one engine ended. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "end")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Run.Finished.class, name = "finished"),
    @JsonSubTypes.Type(value = Run.TimedOut.class, name = "stopped"),
    @JsonSubTypes.Type(value = Run.Failed.class, name = "failed"),
    @JsonSubTypes.Type(value = Run.Wrong.class, name = "wrong")
})
sealed interface Run {
    /**
     * With the right answer.
     *
     * @param readBytes of the input; zero on a cluster
     * @param shuffleBytes as evenjoin reports them; zero for any other engine
     * @param statementSeconds for an engine that runs SQL in Spark, those of each statement; the last is the write
     * @param readBack empty unless it was asked for
     */
    record Finished(
            double seconds,
            CpuTime cpu,
            long resultBytes,
            long readBytes,
            long shuffleBytes,
            List<Double> statementSeconds,
            List<ReadBack> readBack)
            implements Run {
        double cpuSeconds() {
            return cpu.userSeconds() + cpu.kernelSeconds();
        }

        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%.1f s", seconds);
        }
    }

    record ReadBack(double sparkSeconds, double duckDbSeconds) {}

    record TimedOut(long seconds) implements Run {
        @Override
        public String toString() {
            return "stopped after " + seconds + " s";
        }
    }

    record Failed(double seconds, int exitCode) implements Run {
        @Override
        public String toString() {
            return "FAILED after " + Math.round(seconds) + " s, exit code " + exitCode;
        }
    }

    record Wrong() implements Run {
        @Override
        public String toString() {
            return "WRONG ANSWER";
        }
    }
}
