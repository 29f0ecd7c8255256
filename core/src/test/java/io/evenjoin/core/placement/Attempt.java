package io.evenjoin.core.placement;

/** An attempt whose state a test sets. */
final class Attempt implements TaskAttempt {
    private final int task;
    private final String executor;
    private final boolean speculative;
    boolean running = true;
    boolean abandoned;
    boolean succeeded;
    boolean preferred;
    int number;
    double rowsDone;

    Attempt(int task, String executor, boolean speculative) {
        this.task = task;
        this.executor = executor;
        this.speculative = speculative;
    }

    @Override
    public int task() {
        return task;
    }

    @Override
    public int number() {
        return number;
    }

    @Override
    public boolean isOnPreferredHost() {
        return preferred;
    }

    @Override
    public Worker executor() {
        return Worker.named(executor);
    }

    @Override
    public boolean followsLoss() {
        return false;
    }

    @Override
    public boolean isSpeculative() {
        return speculative;
    }

    @Override
    public boolean isRunning() {
        return running;
    }

    @Override
    public boolean isAbandoned() {
        return abandoned;
    }

    @Override
    public boolean hasSucceeded() {
        return succeeded;
    }
}
