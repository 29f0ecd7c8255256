package io.evenjoin.cli.batch;

import java.time.Duration;
import java.util.Optional;

/** The finished and the remaining work of some jobs, in bytes of input. It predicts when a batch will end. */
record WorkEstimate(double doneBytes, double leftBytes) {
    static final WorkEstimate NONE = new WorkEstimate(0, 0);

    /**
     * A job's fixed cost (stages, shuffle blocks, the commit), as the input that would take as long. See
     * journal/night.md.
     */
    private static final double OVERHEAD_BYTES_PER_CORE = 10e6;

    static WorkEstimate ofJob(long inputBytes, int cores, double fractionDone) {
        double bytes = (double) inputBytes + cores * OVERHEAD_BYTES_PER_CORE;
        return new WorkEstimate(bytes * fractionDone, bytes * (1 - fractionDone));
    }

    WorkEstimate times(double factor) {
        return new WorkEstimate(doneBytes * factor, leftBytes * factor);
    }

    WorkEstimate plus(WorkEstimate other) {
        return new WorkEstimate(doneBytes + other.doneBytes, leftBytes + other.leftBytes);
    }

    /** The remaining time, at the rate so far. Empty if nothing is done yet. */
    Optional<Duration> remaining(Duration elapsed) {
        return doneBytes == 0
                ? Optional.empty()
                : Optional.of(Duration.ofMillis((long) ((double) elapsed.toMillis() * leftBytes / doneBytes)));
    }
}
