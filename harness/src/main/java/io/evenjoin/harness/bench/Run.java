package io.evenjoin.harness.bench;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** How one run of one engine ended. */
sealed interface Run {
    /**
     * With the right answer.
     *
     * @param shuffleBytes as evenjoin reports them; zero for any other engine
     * @param statementSeconds for an engine that runs SQL in Spark, those of each statement; the last is the write
     */
    record Finished(
            double seconds,
            double cpuSeconds,
            long resultBytes,
            long shuffleBytes,
            List<Double> statementSeconds,
            Optional<ReadBack> readBack)
            implements Run {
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
