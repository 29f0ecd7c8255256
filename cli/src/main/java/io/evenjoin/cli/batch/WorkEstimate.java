package io.evenjoin.cli.batch;

import java.time.Duration;
import java.util.Optional;

/** How much of some jobs is behind and ahead, in bytes of input. */
record WorkEstimate(double doneBytes, double leftBytes) {
    static final WorkEstimate NONE = new WorkEstimate(0, 0);

    /** A job's stages, blocks and commit take about as long as this much more input would. See journal/night.md. */
    private static final double OVERHEAD_BYTES_PER_CORE = 10e6;

    static WorkEstimate ofJob(long inputBytes, int cores, double fractionDone) {
        double bytes = (double) inputBytes + cores * OVERHEAD_BYTES_PER_CORE;
        return new WorkEstimate(bytes * fractionDone, bytes * (1 - fractionDone));
    }

    WorkEstimate plus(WorkEstimate other) {
        return new WorkEstimate(doneBytes + other.doneBytes, leftBytes + other.leftBytes);
    }

    /** How long the rest will take, at the pace so far. */
    Optional<Duration> rest(Duration elapsed) {
        return doneBytes == 0
                ? Optional.empty()
                : Optional.of(Duration.ofMillis((long) ((double) elapsed.toMillis() * leftBytes / doneBytes)));
    }
}
