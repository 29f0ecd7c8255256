package io.evenjoin.spark.failure;

import static io.evenjoin.storage.commit.StorageFailure.chain;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.UnsupportedFileSystemException;

/** Recognises failures of the installation or the settings, which no retry mends. */
public final class SetupFailures {
    private static final String READERS_OF_SETTINGS =
            "org\\.apache\\.(spark\\.(internal\\.config\\..*|(ReadOnly)?SparkConf|network\\.util\\.JavaUtils)|hadoop\\.conf\\.Configuration)";

    private SetupFailures() {}

    public static Optional<EvenJoinException> of(Throwable failure) {
        return JobFailures.pointsAtMachines(failure)
                ? Optional.empty()
                : chain(failure)
                        .flatMap(cause -> ofCause(cause, failure).stream())
                        .findFirst();
    }

    private static Optional<EvenJoinException> ofCause(Throwable cause, Throwable failure) {
        if (cause instanceof ClassNotFoundException
                || cause instanceof UnsupportedFileSystemException
                || cause instanceof IncompatibleClassChangeError
                || cause instanceof UnsupportedClassVersionError) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.MISSING_CLASS,
                    "A path or a setting needs code that is missing, or of another version: " + JobFailures.gist(cause),
                    "Correct it, or add the jar to the folder jars of the installation, on every machine."
                            + " A table on S3 can also be read as an Iceberg table.",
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
}
