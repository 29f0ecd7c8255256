package io.evenjoin.harness.bench;

import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;

/** How one run of one engine ended. */
sealed interface Run {
    /**
     * With the right answer.
     *
     * @param statementSeconds of an engine that runs SQL in Spark: the first statement of a session that has started
     */
    record Finished(double seconds, OptionalDouble statementSeconds, long resultBytes, Optional<ReadBack> readBack)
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
