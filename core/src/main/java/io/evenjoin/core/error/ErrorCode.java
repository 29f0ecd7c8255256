package io.evenjoin.core.error;

import static io.evenjoin.core.error.ErrorKind.REFUSED;
import static io.evenjoin.core.error.ErrorKind.RETRYABLE;
import static io.evenjoin.core.error.ErrorKind.UNKNOWN_OUTCOME;
import static io.evenjoin.core.error.ErrorKind.USER;

/** Every error that a user can meet. The names are stable. */
public enum ErrorCode {
    BAD_OPTION(USER, "An option or setting has a value that cannot be used."),
    MISSING_CLASS(USER, "A file system or a setting needs a jar that is not installed."),
    NOT_AUTHENTICATED(USER, "A cluster or an object store got no credentials, or does not accept them."),
    MISSING_INPUT(USER, "An input path does not exist, may not be read, or holds no file."),
    CORRUPT_INPUT(USER, "An input file, or a block of a cache on disk, is truncated or corrupt."),
    UNSUPPORTED_FORMAT(USER, "An input file has another format than its table, or one that cannot be read."),
    MALFORMED_INPUT(USER, "A CSV or JSON file does not hold a table in the form that its options say."),
    INCOMPLETE_INPUT(USER, "An input folder holds only a part of a write that was interrupted, or is slow to commit."),
    UNREADABLE_COLUMN(
            USER,
            "A column has a type, codec or encoding that cannot be read, or types in different files that no one type holds."),
    UNKNOWN_COLUMN(USER, "A column is in neither table."),
    INCOMPARABLE_KEYS(USER, "The two sides' keys have types that cannot be compared."),
    DUPLICATE_KEY(USER, "A key that was declared unique is not."),
    BAD_CONDITION(USER, "A condition or another expression cannot be parsed, resolved or evaluated."),
    BAD_QUERY(USER, "A query cannot be parsed, resolved or evaluated."),

    OUTPUT_EXISTS(USER, "The output folder holds something else."),
    STALE_RESULT(
            USER,
            "The same command has committed before, when its condition meant something else, such as an earlier time."),
    AMBIGUOUS_RERUN(USER, "A statement or a `join` could be the retry of an earlier one or a new load."),
    NO_ATOMIC_RENAME(USER, "The output's file system cannot commit atomically."),
    UNSUPPORTED_WRITE(
            USER,
            "A statement cannot keep its run id, or cannot use evenjoin's commit while `spark.evenjoin.onWriteFallback` is `fail`. Or it could keep rows that it should replace."),

    RESULT_TOO_LARGE(REFUSED, "The result would exceed the row limit or the free space."),

    SHUFFLE_TOO_LARGE(REFUSED, "The shuffle would not fit on the workers' local disks, even in waves."),
    DISK_FULL(RETRYABLE, "A disk filled up."),
    TOO_FEW_MACHINES(RETRYABLE, "Too few workers, or no copy of some input, could be reached for too long."),
    WORKERS_BUSY(RETRYABLE, "Other jobs held so many workers for so long that the rest could not keep the load even."),
    TASKS_HUNG(RETRYABLE, "The tasks on half of the workers or more have read and written nothing for too long."),
    WRITES_REFUSED(RETRYABLE, "The output's file system kept refusing files, though no worker was lost."),
    INPUT_CHANGED(RETRYABLE, "An input file changed while the job read it."),
    NOT_REPEATABLE(
            RETRYABLE,
            "A task that ran again computed other rows than the first time, or a side's shuffles were lost in every attempt."),
    COUNTS_DISAGREE(RETRYABLE, "The rows routed, received, paired and padded do not reconcile."),
    INTERRUPTED(RETRYABLE, "The job was stopped by a signal."),
    JOB_FAILED(RETRYABLE, "The job failed for another reason."),

    COMMIT_UNKNOWN(UNKNOWN_OUTCOME, "The job failed during its commit or just after it, and may have committed.");

    private final ErrorKind kind;
    private final String meaning;

    ErrorCode(ErrorKind kind, String meaning) {
        this.kind = kind;
        this.meaning = meaning;
    }

    public ErrorKind kind() {
        return kind;
    }

    public String meaning() {
        return meaning;
    }
}
