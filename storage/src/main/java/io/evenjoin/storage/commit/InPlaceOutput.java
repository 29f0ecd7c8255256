package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** A folder that stays, while an {@link InPlaceCommit} adds files to it or replaces some of its partitions. */
public final class InPlaceOutput implements Output {
    /** The job's {@link JobFolder} lies inside the folder, and is named as if for an output of this name. */
    static final String NAME = "_append";

    private final FolderOutput folder;
    private final FolderOutput stagingOutput;
    private final Statement statement;
    private final boolean createsInOneStep;

    InPlaceOutput(FolderOutput folder, FolderOutput stagingOutput, Statement statement) {
        this(folder, stagingOutput, statement, false);
    }

    private InPlaceOutput(
            FolderOutput folder, FolderOutput stagingOutput, Statement statement, boolean createsInOneStep) {
        this.createsInOneStep = createsInOneStep;
        this.folder = folder;
        this.stagingOutput = stagingOutput;
        this.statement = statement;
    }

    public static InPlaceOutput of(Configuration hadoop, String out, Statement statement) {
        return new InPlaceOutput(FolderOutput.of(hadoop, out), FolderOutput.of(hadoop, out + "/" + NAME), statement);
    }

    /** Runs {@link #recover()} on a folder, before a write that Spark's own writer may do. */
    public static boolean recover(Configuration hadoop, String out) {
        return withoutStatement(hadoop, out).recover();
    }

    static InPlaceOutput withoutStatement(Configuration hadoop, String out) {
        return of(hadoop, out, new Statement(files -> List.of(), folders -> Optional.empty(), Optional.empty()));
    }

    /**
     * The error for a commit that may have stopped halfway. Running a complete append again would add its rows twice.
     */
    public static EvenJoinException unknown(Object out, Throwable failure) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The write to " + out + " may or may not be complete (" + StorageFailure.rootCause(failure) + ").",
                "Run it again unless all its rows are there. A rerun on the same input mends an incomplete write.",
                failure);
    }

    /** See {@link FolderOutput#withCatalog}. */
    public InPlaceOutput withCatalog(String table) {
        return new InPlaceOutput(folder, stagingOutput.withCatalog(table), statement);
    }

    FolderOutput stagingOutput() {
        return stagingOutput;
    }

    /** Accepts any inputs, even this folder: no old file is deleted before the join has ended. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {}

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return Optional.empty();
    }

    @Override
    public Baseline baseline() {
        return new SeenFiles(folder.hadoop(), folder.path()).note(statement);
    }

    @Override
    public boolean mayReplace(Baseline submitted) {
        return true;
    }

    @Override
    public void requireReplaceable(Baseline submitted, List<DataFile> written) {
        new SeenFiles(folder.hadoop(), folder.path())
                .requireAllSeen(submitted, statement.replaced().apply(written));
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        // First restore the folder if a dead overwrite has set it aside. That is impossible once this job has written
        // there.
        folder.recover();
        try {
            if (createsInOneStep && !folder.store().exists(folder.name())) {
                return new FirstCommit(this, statement, new FolderCommit(folder, job, Optional.empty()));
            }
            new DeadJobCleaner(stagingOutput.store()).cleanUp();
            return new InPlaceCommit(this, statement, StagedResult.begin(stagingOutput, job));
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /** The same output with a {@link FirstCommit}. That leaves no record of moves, which a catalog's step would need after a crash. */
    public InPlaceOutput creatingInOneStep() {
        return new InPlaceOutput(
                folder, stagingOutput, statement, stagingOutput.table().isEmpty());
    }

    @Override
    public boolean recover() {
        boolean wasMissing = folder.recover();
        try {
            ConcurrentWriters writers = stagingOutput.writers();
            boolean found = !writers.replacingPartitions().isEmpty();
            new DeadJobCleaner(stagingOutput.store()).cleanUp();
            writers.awaitReplacements();
            return wasMissing || found;
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /**
     * Throws if another program has filled the folder, or a partition, while a dead overwrite had it set aside. Nothing
     * tells whether that program meant to add to the old rows or to replace them.
     */
    public void requireNothingDisplaced() {
        try {
            for (FolderOutput output : List.of(folder, stagingOutput)) {
                Optional<String> old = output.writers().displaced();
                if (old.isPresent()) {
                    throw displaced(Location.child(new Path(output.store().root()), old.get()));
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    private EvenJoinException displaced(Path old) {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "%s lacks the files in %s. An overwrite set them aside and died, and another program has written in their place, or its record is damaged."
                        .formatted(folder, old),
                "Unless they were meant to be replaced, move them back. Then delete that folder, and run the statement again.");
    }

    /**
     * Call it before a statement deletes rows, as TRUNCATE does. An interrupted commit that loses all its files in this
     * way is over.
     *
     * @param isDeleted gets the path of a file within the folder
     */
    public static void noteDeletionOf(Configuration hadoop, String out, Predicate<String> isDeleted)
            throws IOException {
        FolderOutput inside = withoutStatement(hadoop, out).stagingOutput;
        new DeadJobCleaner(inside.store()).cleanUp();
        for (JobFolder dead : inside.writers().trusted(JobFolder::isInterrupted)) {
            if (filesOf(dead).stream().map(DataFile::name).allMatch(isDeleted)) {
                dead.noteDiscarded();
            }
        }
    }

    /**
     * Deletes the record of a commit that has made all its moves, for a caller that has noted its success elsewhere. Its
     * job may have died in between.
     *
     * @param id see {@link Statement.Digest#ofName}
     */
    public static void endCommitOf(Configuration hadoop, Path out, String id) throws IOException {
        if (!FolderOutput.supports(hadoop, out)) {
            CommitterFolder folder = new CommitterFolder(out.getFileSystem(hadoop), out);
            folder.delete(folder.records(CommitterAppend.RECORD + id + "-").stream()
                    .map(FileStatus::getPath)
                    .toList());
            return;
        }
        FolderOutput inside = withoutStatement(hadoop, out.toString()).stagingOutput;
        inside.writers().outlastMoves(moves -> moves.statement().equals(id));
        for (JobFolder dead : inside.writers().trusted(JobFolder::isInterrupted)) {
            if (dead.moves().map(Moves::statement).equals(Optional.of(id))
                    && dead.stillStaged(filesOf(dead)).isEmpty()) {
                dead.forget();
            }
        }
    }

    /**
     * Throws if the statement may have read a part of an interrupted commit. Call it once the statement has turned out
     * not to be that commit's rerun.
     */
    public void requireNoPartRead() {
        halfDoneInput().ifPresent(list -> {
            throw new EvenJoinException(
                    ErrorCode.AMBIGUOUS_RERUN,
                    "Only a part of a write to " + folder + " is there, because it was interrupted, and this statement"
                            + " may read that part. " + list + " lists its files. This statement has written nothing.",
                    "Run that write again first. If you have mended the folder yourself, delete that list. To work on the"
                            + " folder as it is, run this statement once with " + RerunPolicy.SETTING + "=keep.");
        });
    }

    /** The list of the files of a commit that has moved only some of them, into partitions that the statement may read. */
    public Optional<Path> halfDoneInput() {
        try {
            ConcurrentWriters writers = stagingOutput.writers();
            writers.awaitMoves(moves -> true);
            for (JobFolder dead : writers.interrupted()) {
                List<DataFile> files = filesOf(dead);
                List<String> folders =
                        files.stream().map(DataFile::folder).distinct().toList();
                if (!dead.stillStaged(files).isEmpty()
                        && statement.reruns().mayRead().test(folders)) {
                    return Optional.of(Location.child(folder.path(), dead.manifestFile()));
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    private static List<DataFile> filesOf(JobFolder job) throws IOException {
        return job.manifest().map(Manifest::files).orElse(List.of());
    }

    public boolean hasInterruptedRun() {
        try {
            return !InterruptedRun.of(statement, stagingOutput.writers()).isEmpty();
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /** See {@link InPlaceCommit#finishInterrupted}. */
    public Optional<Committed> finishInterrupted() {
        try {
            return InPlaceCommit.finishInterrupted(this, statement);
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    @Override
    public boolean isReachable() {
        return stagingOutput.isReachable();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return stagingOutput.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
