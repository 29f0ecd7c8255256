package io.evenjoin.core.error;

/** What the caller should do about an error. Each kind has its own exit code. */
public enum ErrorKind {
    /** Bad usage or input: fix it first. */
    USER(2),
    /** The result would be too large: choose a way forward. */
    REFUSED(3),
    /** Nothing was committed, and the same command may succeed later. */
    RETRYABLE(4),
    /** The result may or may not be committed: the same command settles it. */
    UNKNOWN_OUTCOME(5);

    private final int exitCode;

    ErrorKind(int exitCode) {
        this.exitCode = exitCode;
    }

    public int exitCode() {
        return exitCode;
    }
}
