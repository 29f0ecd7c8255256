package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.FaultKind;
import java.time.Duration;
import java.util.List;

/** A fault to come: {@code delay} after the episode's first job reaches {@code moment}. */
public record Strike(FaultKind kind, List<String> machines, Moment moment, Duration delay, Duration hold) {
    /** Until every job on another client has ended. What was frozen or cut off then wakes as a zombie. */
    public static final Duration LASTING = Duration.ofDays(1);

    /** Before a daemon's name, stands for whichever coordinator has the active one when the episode begins. */
    public static final String ACTIVE = "active ";

    /** Stands for the few workers that are left with the only copies of an input block when the episode begins. */
    public static final String HOLDERS = "holders of input";

    /** Stands for the way from embedded jobs to the name nodes. */
    public static final String RELAY = "relay";

    @Override
    public String toString() {
        return "%s %s at %s + %d ms, %s"
                .formatted(
                        kind,
                        machines,
                        moment,
                        delay.toMillis(),
                        hold.equals(LASTING) ? "lasting" : "for " + hold.toSeconds() + " s");
    }
}
