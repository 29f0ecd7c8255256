package io.evenjoin.storage.store;

/** Runs clean-up in a thread that may have been interrupted, in which most I/O would fail at once. */
public final class Uninterrupted {
    public interface Action<E extends Exception> {
        void run() throws E;
    }

    private Uninterrupted() {}

    /** Clears the thread's interrupt flag while the action runs, and then restores it. */
    public static <E extends Exception> void run(Action<E> action) throws E {
        boolean interrupted = Thread.interrupted();
        try {
            action.run();
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
