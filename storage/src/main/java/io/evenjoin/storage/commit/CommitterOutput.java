package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * A folder on a file system without an atomic rename, such as S3. A {@link CommitterCommit} writes to it through the
 * committer that Hadoop's settings choose.
 *
 * @param statement a replaced folder of "" stands for the whole output
 * @param constantFolder the partition folder that holds all the new files; empty if none
 * @param creates whether the write must fail if another has filled the folder
 */
public record CommitterOutput(
        Configuration hadoop, Path root, Statement statement, String constantFolder, boolean creates)
        implements Output {
    /** The committers that keep a task's files on the store, so that the driver can commit the task. */
    private static final Set<String> COMMITTERS = Set.of("FileOutputCommitter", "MagicS3GuardCommitter");

    private static final String FACTORY = "mapreduce.outputcommitter.factory.scheme.";
    private static final String TRACKS_IN_MEMORY = "fs.s3a.committer.magic.track.commits.in.memory.enabled";

    public CommitterOutput(Configuration hadoop, Path root, Statement statement, String constantFolder) {
        this(hadoop, root, statement, constantFolder, false);
    }

    /** Whether the folder exists only because a write has begun to create it. On HDFS it would still be missing. */
    public static boolean isUnfinished(Configuration hadoop, Path root) throws IOException {
        return new CommitterFolder(root.getFileSystem(hadoop), root).isUnfinished();
    }

    /** The name of the committer's class. */
    public String committer() {
        try {
            Object committer = staging("0").task("").committer();
            return (committer instanceof PrivateFolderCommitter ? FileOutputCommitter.class : committer.getClass())
                    .getSimpleName();
        } catch (IOException e) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Hadoop has no committer for " + root + " (" + StorageFailure.rootCause(e) + ").",
                    "Correct its settings.",
                    e);
        }
    }

    @Override
    public void requireNoOverlap(Collection<Path> inputs) {}

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        String committer = committer();
        if (!COMMITTERS.contains(committer) || bucketSettings().getBoolean(TRACKS_IN_MEMORY, false)) {
            throw new EvenJoinException(
                    ErrorCode.NO_ATOMIC_RENAME,
                    "its " + committer + " may keep a task's files on the executor.",
                    "Set fs.s3a.committer.name to magic.");
        }
        return Optional.empty();
    }

    @Override
    public Baseline baseline() {
        return new SeenFiles(hadoop, root).note(statement);
    }

    @Override
    public boolean mayReplace(Baseline submitted) {
        return true;
    }

    @Override
    public void requireReplaceable(Baseline submitted, List<DataFile> written) {
        new SeenFiles(hadoop, root)
                .requireAllSeen(submitted, statement.replaced().apply(written));
    }

    /** Also before the commit fences others, so that a job which has lost does not fail the winner. */
    @Override
    public boolean isComparedAt(CommitStep step) {
        return step == CommitStep.STAGED || step == CommitStep.CHECKED;
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        try {
            return new CommitterCommit(this, job, staging(JobFolder.newJobId()));
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
    }

    /** Whether a run that may be of this append has left its record. That run may also be committing now. */
    public boolean hasInterruptedRun() {
        try {
            List<FileStatus> records = folder().records(CommitterAppend.RECORD);
            Optional<Statement.Digest> own =
                    records.isEmpty() ? Optional.empty() : statement.digest().apply(List.of());
            for (FileStatus record : own.isPresent() ? records : List.<FileStatus>of()) {
                String text = CommitterAppend.textOf(record);
                if (own.get().hasText(text)
                        || (statement.reruns().mayRepeatAppend(text) && !folder().awaitEnd(record))) {
                    return true;
                }
            }
            return false;
        } catch (AccessDeniedException noRecord) {
            return false;
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
    }

    /**
     * For an overwrite that may read its own folder. After an interrupted one that holds old rows and new, and a store
     * cannot complete it.
     */
    public void requireNoInterruptedOverwrite() {
        requireNoInterruptedOverwrite(any -> true);
    }

    /** For any other overwrite. Its constants or functions may bring in values of the half-replaced folder. */
    public void requireNoRerunWithOtherValues() {
        requireNoInterruptedOverwrite(earlier -> statement
                .digest()
                .apply(List.of())
                .filter(earlier::mayDifferInValuesFrom)
                .isPresent());
    }

    private void requireNoInterruptedOverwrite(Predicate<OverwriteRecord> matters) {
        String own = constantFolder.isEmpty() ? "/" : "/" + constantFolder + "/";
        try {
            for (FileStatus record : folder().records(CommitterOverwrite.RECORD)) {
                List<String> lines = folder().read(record.getPath()).orElse(List.of());
                boolean overlaps = lines.stream()
                        .anyMatch(line -> line.startsWith("/") && (line.startsWith(own) || own.startsWith(line)));
                if (overlaps && matters.test(new OverwriteRecord(lines)) && !folder().awaitEnd(record)) {
                    throw new EvenJoinException(
                            ErrorCode.AMBIGUOUS_RERUN,
                            "An overwrite of " + root + " was interrupted, so it may hold both old rows and new, and"
                                    + " this overwrite may read them. " + record.getPath() + " lists the new files.",
                            "Mend the folder and delete that list. Or, if this statement does not read those rows,"
                                    + " run it once with " + RerunPolicy.SETTING + "=keep.");
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
    }

    @Override
    public boolean isReachable() {
        try {
            files().exists(root);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return Long.MAX_VALUE;
    }

    @Override
    public String toString() {
        return root.toString();
    }

    CommitterFolder folder() throws IOException {
        return new CommitterFolder(files(), root);
    }

    private FileSystem files() throws IOException {
        return root.getFileSystem(hadoop);
    }

    /** The file system's own configuration, to which S3's client has added the settings of its bucket. */
    private Configuration bucketSettings() {
        try {
            return files().getConf();
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
    }

    private CommitterStaging staging(String jobId) {
        Map<String, String> settings = new HashMap<>(StagingFolder.settingsOf(hadoop));
        settings.put(FileOutputFormat.OUTDIR, root.toString());
        settings.put("spark.sql.sources.writeJobUUID", jobId);
        // The second algorithm renames each file once. It is unsafe only where tasks commit themselves.
        settings.put(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, "2");
        settings.put(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, "false");
        // Hadoop chooses a committer by the scheme, and so would copy each file where S3A serves s3://.
        if (ObjectStores.S3A.equals(hadoop.get("fs.s3.impl")) && hadoop.get(FACTORY + "s3") == null) {
            settings.put(FACTORY + "s3", hadoop.get(FACTORY + "s3a", ""));
        }
        return new CommitterStaging(root.toUri(), constantFolder, jobId, settings);
    }
}
