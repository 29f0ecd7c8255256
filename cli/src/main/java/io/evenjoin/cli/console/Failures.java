package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever was thrown into an error with a code, a problem and a remedy. */
public final class Failures {
    private static final int MAX_CAUSES = 32;

    private Failures() {}

    public static EvenJoinException of(Throwable failure) {
        return EvenJoinException.within(failure).orElseGet(() -> ofUnexpected(failure));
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

    private static EvenJoinException ofUnexpected(Throwable failure) {
        List<Throwable> causes = Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                .limit(MAX_CAUSES)
                .toList();
        String reason =
                causes.get(causes.size() - 1).toString().lines().findFirst().orElse("");
        if (causes.stream().anyMatch(cause -> cause.toString().contains("No space left on device"))) {
            return new EvenJoinException(
                    ErrorCode.DISK_FULL, "A disk is full: " + reason, "Free some space and run it again.", failure);
        }
        String remedy = causes.stream().anyMatch(OutOfMemoryError.class::isInstance)
                ? "Give it more memory, as in EVENJOIN_HEAP=8g."
                : "Run it again. With EVENJOIN_DEBUG=1 it shows the stack trace and Spark's log.";
        return new EvenJoinException(ErrorCode.JOB_FAILED, "The command failed: " + reason, remedy, failure);
    }
}
