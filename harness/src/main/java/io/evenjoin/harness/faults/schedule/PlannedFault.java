package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.FaultKind;
import java.time.Duration;
import java.util.List;

/** A fault that is to be injected {@code delay} after the episode's first job reaches {@code point}. */
public record PlannedFault(FaultKind kind, List<String> machines, InjectionPoint point, Duration delay, Duration hold) {
    /** Until every job on another client has ended. What was frozen or cut off then wakes as a zombie. */
    public static final Duration LASTING = Duration.ofDays(1);

    /** Before a daemon's name, stands for whichever coordinator has the active one when the episode begins. */
    public static final String ACTIVE = "active ";

    /**
     * Stands for the few workers that are left with the only copies of an HDFS block of the input when the episode
     * begins.
     */
    public static final String HOLDERS = "holders of input";

    /** Stands for the proxy between embedded jobs and the name nodes. */
    public static final String NAME_NODE_PROXY = "relay";

    @Override
    public String toString() {
        return "%s %s at %s + %d ms, %s"
                .formatted(
                        kind,
                        machines,
                        point,
                        delay.toMillis(),
                        hold.equals(LASTING) ? "lasting" : "for " + hold.toSeconds() + " s");
    }
}
