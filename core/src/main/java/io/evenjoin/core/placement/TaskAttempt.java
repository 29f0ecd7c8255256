package io.evenjoin.core.placement;

/** One attempt of a stage's task, as the scheduler has it. It is a live view, whose state changes. */
public interface TaskAttempt {
    int task();

    /** How many attempts of the task came before it, in this submission of the stage. */
    int number();

    Worker executor();

    /**
     * Whether the scheduler has begun the stage again by itself, which it does after making lost shuffle blocks again.
     */
    boolean followsLoss();

    boolean isSpeculative();

    boolean isOnPreferredHost();

    boolean isRunning();

    /** Whether its stage has been cancelled or given up. It is running until its executor confirms that, which a frozen one never does. */
    boolean isAbandoned();

    boolean hasSucceeded();
}
