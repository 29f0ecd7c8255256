package io.evenjoin.resilience.fetch;

import java.io.IOException;

/** A fetch was given up because the failure detector has declared its holder dead. */
public final class DeadExecutorException extends IOException {
    private static final long serialVersionUID = 1;

    private final String executor;

    DeadExecutorException(String executor) {
        super("The failure detector has declared executor " + executor + " dead");
        this.executor = executor;
    }

    public String executor() {
        return executor;
    }
}
