package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.EncryptionZone;
import io.evenjoin.storage.store.ReplicaCheck;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Translates file system failures into errors for the user. Most can be told apart only by their messages. */
public final class StorageFailure {

    private static final Pattern FULL = Pattern.compile(
            "No space left on device|Disk quota exceeded|File too large|QuotaExceededException|DiskOutOfSpace");
    private static final Pattern OVER_QUOTA = Pattern.compile("QuotaExceededException");
    private static final Pattern NO_PIPELINE = Pattern.compile(
            "could only be written to \\d+ of|All datanodes .* are bad|Failed to replace a bad datanode");
    private static final Pattern REFUSED =
            Pattern.compile(NO_PIPELINE + "|" + ReplicaCheck.TOO_FEW + "|Name node is in safe mode");
    private static final Pattern UNUSABLE = Pattern.compile("Permission denied|Read-only file system|[Nn]ot a directory"
            + "|File name too long|FileAlreadyExistsException|UnknownHostException|UnknownStoreException|"
            + AccessDeniedException.class.getName());

    private static final Pattern DENIED =
            Pattern.compile("Permission denied|AccessDeniedException|AccessControlException|AuthorizationException");

    private static final Pattern NO_TICKET = Pattern.compile(
            "Client cannot authenticate via|Failed to find any Kerberos tgt"
                    + "|KerberosAuthException(?!.*(Timeout|Unreachable|Connect))|[Tt]oken .* (is expired|has expired|can't be found in cache)");
    private static final Pattern NO_S3_KEY = Pattern.compile("NoAuthWithAWSException|NoAwsCredentialsException"
            + "|InvalidAccessKeyId|SignatureDoesNotMatch|ExpiredToken|S3Exception.*Status Code: 403");

    private StorageFailure() {}

    /** The failure and its causes, outermost first. */
    public static Stream<Throwable> chain(Throwable failure) {
        return ExceptionUtils.getThrowableList(failure).stream();
    }

    public static Optional<EvenJoinException> diskFull(Throwable failure) {
        return find(failure, FULL)
                .map(reason -> new EvenJoinException(
                        ErrorCode.DISK_FULL,
                        "A disk is full (" + reason + ").",
                        "Free some space for --out and for spark.local.dir, then run the same command again.",
                        failure));
    }

    public static Optional<EvenJoinException> tooFewDataNodes(Throwable failure) {
        return find(failure, NO_PIPELINE)
                .map(reason -> new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "Too few data nodes are up, in reach and have room for the copies of a file.",
                        "Bring data nodes back or free their disks, and run the same command again.",
                        failure));
    }

    /** The error for an HDFS that answers, but takes no new file. */
    public static Optional<EvenJoinException> writesRefused(Throwable failure) {
        return find(failure, REFUSED)
                .map(reason -> new EvenJoinException(
                        ErrorCode.WRITES_REFUSED,
                        "HDFS refuses the result's files (" + reason + ").",
                        "Check its data nodes and their free space with hdfs dfsadmin -report, then run the same command again.",
                        failure));
    }

    /** Whether the output has used up its quota on HDFS, which holds for all machines alike. */
    public static boolean isOverQuota(Throwable failure) {
        return find(failure, OVER_QUOTA).isPresent();
    }

    /** Whether a full disk may be the cause. HDFS reports full data nodes in the same words as dead ones. */
    public static boolean mayBeOutOfSpace(Throwable failure) {
        return Stream.of(FULL, NO_PIPELINE, ReplicaCheck.TOO_FEW)
                .anyMatch(reason -> find(failure, reason).isPresent());
    }

    /** The error for Kerberos or S3 credentials that are missing, wrong or out of date. */
    public static Optional<EvenJoinException> notAuthenticated(Throwable failure) {
        return find(failure, NO_TICKET)
                .map(reason -> noKerberosLogin(reason, failure))
                .or(() -> find(failure, NO_S3_KEY)
                        .map(reason -> new EvenJoinException(
                                ErrorCode.NOT_AUTHENTICATED,
                                "S3 got no credentials that allow this (" + reason + ").",
                                "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or fs.s3a.aws.credentials.provider,"
                                        + " or run on machines whose role may use the bucket.",
                                failure)));
    }

    public static EvenJoinException noKerberosLogin(String reason, Throwable failure) {
        return new EvenJoinException(
                ErrorCode.NOT_AUTHENTICATED,
                "The cluster needs a valid Kerberos login (" + reason + ").",
                "Run kinit first, or give --principal and --keytab. A job that outlasts its tokens needs the keytab.",
                failure);
    }

    public static Optional<EvenJoinException> deniedInput(Object input, Throwable failure) {
        return notAuthenticated(failure)
                .or(() -> find(failure, DENIED)
                        .map(reason -> new EvenJoinException(
                                ErrorCode.MISSING_INPUT,
                                input + " may not be read (" + reason + ").",
                                "Let the user that runs the job read it, on every worker.",
                                failure)));
    }

    /**
     * Whether a look at a folder has failed where it should have worked, so that it may have missed something. A path that
     * is gone, unusable or denied has not.
     */
    public static boolean isFault(Throwable failure) {
        return chain(failure).anyMatch(IOException.class::isInstance)
                && chain(failure)
                        .noneMatch(
                                cause -> cause instanceof FileNotFoundException || cause instanceof NoSuchFileException)
                && Stream.of(UNUSABLE, DENIED, NO_TICKET)
                        .allMatch(reason -> find(failure, reason).isEmpty());
    }

    /** The error for a failure before any work, when the output path itself may be the cause. */
    public static EvenJoinException opening(Object out, Exception failure) {
        if (failure instanceof EncryptionZone.WouldBeLostException zone) {
            return new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    zone.getFile()
                            + " is the root of an encryption zone. Replacing it would delete the zone, and the new files would lose its encryption.",
                    "Write to a folder inside the zone, append to it, or overwrite partitions that lie inside it.",
                    failure);
        }
        return notAuthenticated(failure)
                .or(() -> find(failure, UNUSABLE)
                        .map(reason -> new EvenJoinException(
                                ErrorCode.BAD_OPTION,
                                "Cannot use " + out + " (" + reason + ").",
                                "Choose a path under a folder that you may read and write.",
                                failure)))
                .orElseGet(() -> committing(out, failure));
    }

    /** The error for a commit that is known to have failed. */
    public static EvenJoinException committing(Object out, Exception failure) {
        return diskFull(failure)
                .or(() -> tooFewDataNodes(failure))
                .orElseGet(() -> new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "Nothing was committed to " + out + " (" + firstLine(failure) + ").",
                        "Check that its file system is up, then run the same command again.",
                        failure));
    }

    /** It is no OUTPUT_EXISTS, since the new folder may have nothing that this job replaces, and a cluster then tries again. */
    static EvenJoinException stagingGone(Object out, IOException failure) {
        return new EvenJoinException(
                ErrorCode.JOB_FAILED,
                "Another job has replaced or deleted " + out
                        + ", or has taken this job for dead. The files that this job had staged there are gone, and it has committed nothing.",
                "Run this job again if it should write to what is there now.",
                failure);
    }

    public static EvenJoinException countsDisagree(String problem) {
        return new EvenJoinException(
                ErrorCode.COUNTS_DISAGREE, problem + ".", "Nothing was committed. Run the same command again.");
    }

    /** The error for a commit whose outcome is unknown. */
    public static EvenJoinException unknown(Object out, Exception failure) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The result may or may not be committed to " + out + " (" + firstLine(failure) + ").",
                "Run the same command again, which settles it.",
                failure);
    }

    static String rootCause(Throwable failure) {
        return firstLine(ExceptionUtils.getRootCause(failure));
    }

    private static String firstLine(Throwable failure) {
        String message =
                String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
        return failure.getClass().getSimpleName() + ": " + message;
    }

    private static Optional<String> find(Throwable failure, Pattern reason) {
        return chain(failure)
                .filter(cause -> reason.matcher(cause.toString()).find())
                .reduce((outer, inner) -> inner)
                .map(StorageFailure::firstLine);
    }
}
