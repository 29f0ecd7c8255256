package io.evenjoin.harness.faults.history;

import java.util.List;

/** A search of the healed cluster for things that should not be there. */
public record Inspection(Subject subject, Span span, List<String> found) implements Event {
    public enum Subject {
        MACHINES_STILL_DOWN,
        ABANDONED_FILES,
        EXPOSED_SECRETS
    }
}
