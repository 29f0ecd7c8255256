package io.evenjoin.spark.failure;

import static io.evenjoin.storage.commit.StorageFailure.chain;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.SinceSpark40;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.scan.UnknownFeatures;
import io.evenjoin.storage.store.StoreFailure;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.parquet.crypto.KeyAccessDeniedException;
import org.apache.parquet.crypto.ParquetCryptoRuntimeException;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.execution.datasources.SchemaColumnConvertNotSupportedException;

/** Turns whatever Spark or Hadoop threw into an error with a code, a problem and a remedy. */
public final class JobFailures {
    /** The SQL states of a subquery with too many rows, of bad data, of raise_error, and of a failed UDF. */
    private static final String STATES_OF_THE_QUERY = "21000|22...|P0001|39000";

    private static final String EVALUATORS =
            "org\\.apache\\.spark\\.(sql\\.(catalyst|errors|execution)|api\\.python|unsafe\\.types)\\..*";

    /** For an erasure-coded file, HDFS's client throws a plain IOException, which names no file. */
    private static final String MISSING_STRIPES = "\\d+ missing blocks, the stripe is.*";

    private static final String LOST_EXECUTOR = "ExecutorLostFailure";
    private static final String MORE_MEMORY = "Give it more memory, as in EVENJOIN_HEAP=8g.";

    private JobFailures() {}

    public static EvenJoinException of(Throwable failure) {
        return EvenJoinException.within(failure)
                .or(() -> ancientDate(failure))
                .or(() ->
                        chain(failure).flatMap(cause -> ofSpark(cause).stream()).findFirst())
                .or(() -> ofQuery(failure))
                .or(() -> SetupFailures.of(failure))
                .orElseGet(() -> ofUnexpected(failure));
    }

    /** The error for a failure while a file was read. It blames the file only for bytes that were read and are wrong. */
    public static EvenJoinException ofReading(String file, Throwable failure) {
        return StorageFailure.deniedInput(file, failure)
                .or(() -> withoutKeys(file, failure))
                .or(() -> UnknownFeatures.behind(failure, file))
                .or(() -> unsupported(file, failure))
                .or(() -> otherType(file, failure))
                .or(() -> SetupFailures.of(failure))
                .orElseGet(() -> unreadable(file, failure));
    }

    /** The error for an encrypted file whose keys were not given, or were refused. Bad bytes fail another check. */
    private static Optional<EvenJoinException> withoutKeys(String file, Throwable failure) {
        return causes(failure, ParquetCryptoRuntimeException.class)
                .filter(found -> found instanceof KeyAccessDeniedException
                        || String.valueOf(found.getMessage())
                                .matches("(?is).*(No keys available|Null File Decryptor).*"))
                .findFirst()
                .map(found -> new EvenJoinException(
                        ErrorCode.NOT_AUTHENTICATED,
                        file + " is encrypted, and its keys are not available: " + gist(found),
                        "Set spark.hadoop.parquet.crypto.factory.class, and what that needs to get the keys.",
                        failure));
    }

    /** The error for a valid file that Spark's reader cannot read. */
    private static Optional<EvenJoinException> unsupported(String file, Throwable failure) {
        String reason = gist(rootCause(failure));
        String problem;
        if (has(failure, ClassNotFoundException.class) && reason.endsWith("Codec")) {
            problem = "needs " + reason.substring(reason.lastIndexOf('.') + 1) + ", which Spark lacks.";
        } else if (has(failure, UnsupportedOperationException.class)) {
            problem = "has an encoding that Spark does not support: " + reason;
        } else {
            return Optional.empty();
        }
        return Optional.of(new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                file + " " + problem,
                "Write it again with the default encodings, and zstd, snappy, gzip or lz4_raw.",
                failure));
    }

    /** The error for a valid file whose column has another type than the table's. */
    private static Optional<EvenJoinException> otherType(String file, Throwable failure) {
        return causes(failure, SchemaColumnConvertNotSupportedException.class)
                .findFirst()
                .map(found -> new EvenJoinException(
                        ErrorCode.UNREADABLE_COLUMN,
                        "%s has the column %s as %s, which Spark cannot read as %s."
                                .formatted(file, found.getColumn(), found.getPhysicalType(), found.getLogicalType()),
                        "Give the table the file's type, or write the file again with the table's.",
                        failure));
    }

    /** The error for a value whose calendar Spark will not guess. That is Spark 3.5's default for the files of other writers. */
    private static Optional<EvenJoinException> ancientDate(Throwable failure) {
        return causes(failure, SparkThrowable.class)
                .filter(error -> SinceSpark40.conditionOf(error).endsWith("READ_ANCIENT_DATETIME"))
                .findFirst()
                .map(refusal -> new EvenJoinException(
                        ErrorCode.UNREADABLE_COLUMN,
                        "An input has a date before 1582 or a timestamp before 1900, and does not say in which calendar.",
                        "Set %s to CORRECTED, or to LEGACY if Spark 2 or an old Hive wrote it."
                                .formatted(refusal.getMessageParameters().get("config")),
                        failure));
    }

    private static EvenJoinException unreadable(String file, Throwable failure) {
        if (has(failure, FileNotFoundException.class)) {
            return new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    file + " was listed, but cannot be opened: " + gist(rootCause(failure)),
                    "Make sure that every worker may read it, and that nothing changes the table during the job.",
                    failure);
        }
        if (pointsAtMachines(failure)
                || unreachableInput(failure).isPresent()
                || StoreFailure.isBehind(failure, new Path(file).toUri())
                || has(failure, ClosedChannelException.class)
                || has(failure, VirtualMachineError.class)) {
            return ofUnexpected(failure);
        }
        String reason = gist(rootCause(failure));

        return new EvenJoinException(
                ErrorCode.CORRUPT_INPUT,
                file + " is truncated, corrupt or not in its table's format: " + reason.replace(file, "it"),
                "Restore the file, or move it out of the table's folder.",
                failure);
    }

    /**
     * Sets the thread's interrupt flag again, and returns the error for a join that was interrupted while it waited.
     */
    public static EvenJoinException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new EvenJoinException(ErrorCode.INTERRUPTED, "The join was interrupted.", "Run it again.", cause);
    }

    /** The first line of a message, without the codes that Spark puts around it. */
    public static String gist(Throwable failure) {
        String message = Optional.ofNullable(failure.getMessage()).orElseGet(failure::toString);
        return message.strip().lines().findFirst().orElse("").replaceAll("^\\[[A-Z_.]+] | SQLSTATE: .*", "");
    }

    public static Optional<EvenJoinException> unreachableInput(Throwable failure) {
        return chain(failure)
                .flatMap(cause -> cause instanceof BlockMissingException missing
                        ? Stream.of(missing.getFile())
                        : Stream.of("an erasure-coded input")
                                .filter(any -> gist(cause).matches(MISSING_STRIPES)))
                .findFirst()
                .map(file -> new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "No copy of some part of " + file + " can be reached.",
                        "Bring back the data nodes that hold it, and run the same command again.",
                        failure));
    }

    /** Whether other machines, or the same ones a little later, might do better. */
    public static boolean blamesOnlyMachines(Throwable failure) {
        ErrorCode code = of(failure).code();
        return code == ErrorCode.TOO_FEW_MACHINES
                || (code == ErrorCode.JOB_FAILED
                        && (pointsAtMachines(failure) || gist(failure).contains(LOST_EXECUTOR)));
    }

    /**
     * Whether a stage that Spark has given up might finish if it is submitted again. That is also so after too many losses
     * of shuffle blocks, which Spark names only in its message.
     */
    public static boolean leavesStageSound(Throwable failure) {
        boolean lostBlocksTooOften = gist(failure).contains("has failed the maximum allowable number of times")
                && failure.getMessage().contains("FetchFailedException");
        return blamesOnlyMachines(failure) || (lostBlocksTooOften && of(failure).code() == ErrorCode.JOB_FAILED);
    }

    public static boolean isNotRepeatable(Throwable failure) {
        return of(failure).code() == ErrorCode.NOT_REPEATABLE;
    }

    public static boolean mayComeOfChangedInput(Throwable failure) {
        return of(failure).code() != ErrorCode.INTERRUPTED && !blamesOnlyMachines(failure);
    }

    static boolean pointsAtMachines(Throwable failure) {
        return chain(failure)
                .anyMatch(cause -> cause instanceof SocketException
                        || cause instanceof UnknownHostException
                        || cause instanceof InterruptedIOException
                        || Stream.of(cause.getStackTrace())
                                .limit(1)
                                .anyMatch(frame ->
                                        frame.getClassName().matches("org\\.apache\\.hadoop\\.(hdfs|ipc|net)\\..*")));
    }

    private static Optional<EvenJoinException> ofSpark(Throwable failure) {
        if (!(failure instanceof SparkThrowable error)) {
            return Optional.empty();
        }
        String condition = SinceSpark40.conditionOf(error);
        if (condition.equals("SPARK_JOB_CANCELLED")) {
            return Optional.of(
                    new EvenJoinException(ErrorCode.INTERRUPTED, gist(failure), "Nothing was committed.", failure));
        }
        if (condition.startsWith("FAILED_READ_FILE")) {
            return Optional.of(ofReading(error.getMessageParameters().get("path"), failure));
        }
        if (condition.startsWith("INVALID_CONF_VALUE")) {
            return Optional.of(
                    new EvenJoinException(ErrorCode.BAD_OPTION, gist(failure), "Correct the setting.", failure));
        }
        if (condition.startsWith("INVALID_DRIVER_MEMORY")) {
            return Optional.of(new EvenJoinException(ErrorCode.BAD_OPTION, gist(failure), MORE_MEMORY, failure));
        }
        return Optional.empty();
    }

    /**
     * The error for a failure of the query's own expressions or functions, which another attempt would only repeat. Its
     * cause is the whole failure, as a stock Spark would have thrown it.
     */
    private static Optional<EvenJoinException> ofQuery(Throwable failure) {
        boolean mayBeOfMachines =
                has(failure, IOException.class) || has(failure, VirtualMachineError.class) || pointsAtMachines(failure);
        return chain(failure)
                .filter(cause -> hasStateOfTheQuery(cause) || (!mayBeOfMachines && isRaisedByEvaluation(cause)))
                .findFirst()
                .map(cause -> new EvenJoinException(
                        ErrorCode.BAD_CONDITION,
                        "An expression failed on some row: " + gist(cause),
                        "Guard against such rows, as with try_cast or try_divide.",
                        failure));
    }

    private static boolean hasStateOfTheQuery(Throwable failure) {
        return failure instanceof SparkThrowable error
                && String.valueOf(error.getSqlState()).matches(STATES_OF_THE_QUERY);
    }

    /** Whether it was thrown in code that Spark's operators had called. Most such errors have no SQL state. */
    private static boolean isRaisedByEvaluation(Throwable failure) {
        List<String> sparksFrames = Stream.of(failure.getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> name.startsWith("org.apache.spark."))
                .toList();
        // The optimizer evaluates constants, outside any task.
        boolean onAValue = failure instanceof ArithmeticException
                || failure instanceof DateTimeException
                || sparksFrames.contains("org.apache.spark.scheduler.Task");
        return onAValue && sparksFrames.stream().limit(1).anyMatch(name -> name.matches(EVALUATORS));
    }

    private static EvenJoinException ofUnexpected(Throwable failure) {
        // Hadoop names the machine in the exception that it wraps around a socket's.
        String reason = chain(failure)
                .filter(IOException.class::isInstance)
                .findFirst()
                .orElseGet(() -> rootCause(failure))
                .toString()
                .lines()
                .findFirst()
                .orElse("");
        String remedy = has(failure, OutOfMemoryError.class)
                ? MORE_MEMORY
                : "Run it again. With EVENJOIN_LOG=warn it shows the stack trace and Spark's log.";
        return StorageFailure.diskFull(failure)
                .or(() -> unreachableInput(failure))
                .or(() -> StorageFailure.tooFewDataNodes(failure))
                .orElseGet(() ->
                        new EvenJoinException(ErrorCode.JOB_FAILED, "The command failed: " + reason, remedy, failure));
    }

    private static boolean has(Throwable failure, Class<? extends Throwable> cause) {
        return chain(failure).anyMatch(cause::isInstance);
    }

    private static <T> Stream<T> causes(Throwable failure, Class<T> cause) {
        return chain(failure).filter(cause::isInstance).map(cause::cast);
    }

    private static Throwable rootCause(Throwable failure) {
        return chain(failure).reduce(failure, (outer, inner) -> inner);
    }
}
