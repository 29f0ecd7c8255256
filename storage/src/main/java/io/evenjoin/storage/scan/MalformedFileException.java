package io.evenjoin.storage.scan;

/** A file breaks the format. {@link InputParquetFile#explain} turns this into the user's error. */
final class MalformedFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedFileException(String problem) {
        super(problem);
    }

    MalformedFileException(String problem, Throwable cause) {
        super(problem, cause);
    }

    static void unless(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedFileException(problem);
        }
    }
}
