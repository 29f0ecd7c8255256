package io.evenjoin.spark.failure;

import static io.evenjoin.storage.commit.StorageFailure.chain;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.UnsupportedFileSystemException;
import org.apache.hadoop.util.VersionInfo;

/** Recognises failures of the installation or the settings, which no retry mends. */
public final class SetupFailures {
    private static final String READERS_OF_SETTINGS =
            "org\\.apache\\.(spark\\.(internal\\.config\\..*|(ReadOnly)?SparkConf|network\\.util\\.JavaUtils)"
                    + "|hadoop\\.conf\\.Configuration)";

    private static final Pattern REFUSED_BY_YARN =
            Pattern.compile("YarnException.*(Failed to submit|does not have permission to submit)"
                    + "|InvalidResourceRequestException|is above the max threshold");
    private static final Pattern REFUSED_BY_STORE = Pattern.compile("Permission denied: user=|UnknownStoreException");

    private SetupFailures() {}

    public static Optional<EvenJoinException> of(Throwable failure) {
        return StorageFailure.notAuthenticated(failure)
                .or(
                        () -> refusal(
                                failure,
                                REFUSED_BY_YARN,
                                "YARN refuses the application",
                                "Give a --queue that you may use, and ask for no more memory and cores than a container may have."))
                .or(() -> refusal(
                        failure,
                        REFUSED_BY_STORE,
                        "A path cannot be used",
                        "Correct it, or have it opened to the user that runs the job."))
                .or(() -> chain(failure)
                        .filter(any -> !JobFailures.pointsAtMachines(failure))
                        .flatMap(cause -> ofCause(cause, failure).stream())
                        .findFirst());
    }

    private static Optional<EvenJoinException> refusal(
            Throwable failure, Pattern reason, String problem, String remedy) {
        return chain(failure)
                .filter(cause -> reason.matcher(cause.toString()).find())
                .findFirst()
                .map(cause -> new EvenJoinException(
                        ErrorCode.BAD_OPTION, problem + ": " + JobFailures.gist(cause), remedy, failure));
    }

    private static Optional<EvenJoinException> ofCause(Throwable cause, Throwable failure) {
        if (cause instanceof ClassNotFoundException
                || cause instanceof UnsupportedFileSystemException
                || cause instanceof IncompatibleClassChangeError
                || cause instanceof UnsupportedClassVersionError) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.MISSING_CLASS,
                    "A path or a setting needs code that is missing, or of another version: " + JobFailures.gist(cause),
                    remedyForMissing(JobFailures.gist(cause)),
                    failure));
        }
        if (cause instanceof IllegalArgumentException
                && Stream.of(cause.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().matches(READERS_OF_SETTINGS))) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "A setting cannot be used: "
                            + String.valueOf(cause.getMessage()).strip().replace('\n', ' '),
                    "Correct the setting.",
                    failure));
        }
        return Optional.empty();
    }

    private static String remedyForMissing(String name) {
        String connector = name.matches(".*(\\.s3a\\.|software.amazon).*")
                ? "hadoop-aws"
                : name.contains(".azurebfs.") ? "hadoop-azure" : null;
        return connector == null
                ? "Correct it, or put the jar into a folder that EVENJOIN_JARS names."
                : "Put the jars of org.apache.hadoop:%s:%s and its dependencies into a folder that EVENJOIN_JARS names."
                        .formatted(connector, VersionInfo.getVersion());
    }
}
