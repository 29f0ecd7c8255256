package io.evenjoin.harness.bench;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** How one run of one engine ended. */
sealed interface Run {
    /**
     * With the right answer.
     *
     * @param statementSeconds for an engine that runs SQL in Spark, those of each statement; the last is the write
     */
    record Finished(double seconds, List<Double> statementSeconds, long resultBytes, Optional<ReadBack> readBack)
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
            return "timed out after " + seconds + " s";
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
