package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.FileNotFoundException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.spark.SparkThrowable;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever was thrown into an error with a code, a problem and a remedy. */
public final class Failures {
    private static final int MAX_CAUSES = 32;
    private static final String SQL_DATA_EXCEPTION = "22";

    private Failures() {}

    public static EvenJoinException of(Throwable failure) {
        return EvenJoinException.within(failure)
                .or(() -> causes(failure)
                        .flatMap(cause -> ofSpark(cause).stream())
                        .findFirst())
                .orElseGet(() -> ofUnexpected(failure));
    }

    public static EvenJoinException ofUsage(ParameterException failure) {
        String help = "See `" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help`.";
        List<String> nearby =
                failure instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        return EvenJoinException.within(failure)
                .orElseGet(() -> new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        failure.getMessage().replaceFirst("^Error: ", "") + ".",
                        nearby.isEmpty() ? help : "Did you mean " + nearby.get(0) + "? " + help));
    }

    /** Blames the file only if nothing points at the machines. */
    public static EvenJoinException ofReading(String file, Throwable failure) {
        if (causes(failure).anyMatch(Failures::isEnvironmental)) {
            return ofUnexpected(failure);
        }
        return new EvenJoinException(
                ErrorCode.CORRUPT_INPUT,
                file + " is truncated, corrupt or not Parquet: " + gist(rootCause(failure)),
                "Restore the file, or move it out of the table's folder.",
                failure);
    }

    /** The first line of a message, without the codes that Spark puts around it. */
    public static String gist(Throwable failure) {
        String message = Optional.ofNullable(failure.getMessage()).orElseGet(failure::toString);
        return message.strip().lines().findFirst().orElse("").replaceAll("^\\[[A-Z_.]+] | SQLSTATE: .*", "");
    }

    private static Optional<EvenJoinException> ofSpark(Throwable failure) {
        if (!(failure instanceof SparkThrowable error) || error.getCondition() == null) {
            return Optional.empty();
        }
        if (error.getCondition().startsWith("FAILED_READ_FILE")) {
            return Optional.of(ofReading(error.getMessageParameters().get("path"), failure));
        }
        if (error.getSqlState() != null && error.getSqlState().startsWith(SQL_DATA_EXCEPTION)) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.BAD_CONDITION,
                    "The condition failed on some row: " + gist(failure),
                    "Guard against such rows in --where, as with try_cast or try_divide.",
                    failure));
        }
        return Optional.empty();
    }

    private static EvenJoinException ofUnexpected(Throwable failure) {
        String reason = rootCause(failure).toString().lines().findFirst().orElse("");
        if (causes(failure).anyMatch(cause -> cause.toString().contains("No space left on device"))) {
            return new EvenJoinException(
                    ErrorCode.DISK_FULL,
                    "A disk is full: " + reason,
                    "Free some space for --out and for spark.local.dir, and run it again.",
                    failure);
        }
        String remedy = causes(failure).anyMatch(OutOfMemoryError.class::isInstance)
                ? "Give it more memory, as in EVENJOIN_HEAP=8g."
                : "Run it again. With EVENJOIN_LOG=warn it shows the stack trace and Spark's log.";
        return new EvenJoinException(ErrorCode.JOB_FAILED, "The command failed: " + reason, remedy, failure);
    }

    private static boolean isEnvironmental(Throwable cause) {
        return cause instanceof BlockMissingException
                || cause instanceof RemoteException
                || cause instanceof SocketException
                || cause instanceof UnknownHostException
                || cause instanceof InterruptedIOException
                || cause instanceof ClosedChannelException
                || cause instanceof FileNotFoundException
                || cause instanceof VirtualMachineError
                || Stream.of(cause.getStackTrace()).findFirst().stream()
                        .anyMatch(frame -> frame.getClassName().matches("org\\.apache\\.hadoop\\.(hdfs|ipc|net)\\..*"));
    }

    private static Stream<Throwable> causes(Throwable failure) {
        return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                .limit(MAX_CAUSES);
    }

    private static Throwable rootCause(Throwable failure) {
        return causes(failure).reduce(failure, (outer, inner) -> inner);
    }
}
