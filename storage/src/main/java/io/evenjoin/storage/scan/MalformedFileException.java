package io.evenjoin.storage.scan;

/** A file violates the Parquet format. {@link InputParquetFile#explain} turns this into an error for the user. */
final class MalformedFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedFileException(String problem) {
        super(problem);
    }

    MalformedFileException(String problem, Throwable cause) {
        super(problem, cause);
    }

    static void check(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedFileException(problem);
        }
    }
}
