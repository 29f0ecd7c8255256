package io.evenjoin.cluster.layout;

import java.util.Locale;

public enum Role {
    COORDINATOR,
    WORKER,
    /** Runs no daemon, and only submits jobs. */
    CLIENT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
