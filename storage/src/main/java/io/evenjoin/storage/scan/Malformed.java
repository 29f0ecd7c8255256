package io.evenjoin.storage.scan;

/** A file breaks the format. {@link ParquetFile#explain} turns this into the user's error. */
final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Malformed(String problem) {
        super(problem);
    }

    Malformed(String problem, Throwable cause) {
        super(problem, cause);
    }

    static void unless(boolean condition, String problem) {
        if (!condition) {
            throw new Malformed(problem);
        }
    }
}
