package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one write that a run id names for a target, which is a folder with any static partition. It takes effect at most once:
 * only the files of the target's only {@link RunEntry} are ever published, and an entry goes only if its job has published nothing.
 *
 * <pre>
 *   decide --> stage --> add the entry --> look again --> commit --> mark the entry as done
 *                             ^                | another driver has added one
 *                             `--- wait &lt;--- take the entry back
 *
 *   the target's entry, once its job is fenced       a retry
 *   none, or that of a {@link VoidJob}               writes
 *   one whose commit is interrupted                  completes that commit
 *   one whose files are all there                    succeeds without work
 *   any other, or one of another {@link WriteKind}   stops, until the user has made a {@link Choice}
 * </pre>
 *
 * <p>Each driver looks after it has written, so of two that commit at once, at most one goes on.
 */
public final class RunWrite {
    private static final Logger LOG = LoggerFactory.getLogger(RunWrite.class);
    private static final String PREFIX = "run";

    private final RunRecord record;
    private final RunTarget target;
    private final TargetEntries entries;
    private final WriteKind kind;
    private final Function<List<DataFile>, List<String>> replaced;
    private final Choice choice;
    private final String ownName;

    /** That of the interrupted commit which the last decision has found, or else {@link #ownName}. */
    private String name;
    /** The entry of that commit. */
    private Optional<RunEntry> resumed = Optional.empty();
    /** The entry in whose place the user lets this write run. */
    private Optional<RunEntry> overruled = Optional.empty();

    private Optional<RunEntry> begun = Optional.empty();

    RunWrite(
            RunRecord record,
            WriteKind kind,
            Function<List<DataFile>, List<String>> replaced,
            Choice choice,
            Optional<String> shapeIn03) {
        this.record = record;
        this.target = new RunTarget(record.hadoop(), record.root());
        this.entries = new TargetEntries(record, kind.partition(), new OldRuns(record, target, shapeIn03));
        this.kind = kind;
        this.replaced = replaced;
        this.choice = choice;
        this.ownName = kind.mode() == WriteKind.Mode.COMMAND
                ? record.runId()
                : PREFIX + RunRecord.hash(kind.partition() + "//" + record.runId());
        this.name = ownName;
    }

    /**
     * @param replaced gives the folders that these files replace, of which the whole folder is ""
     * @param shapeIn03 the digest of the statement and the id by which version 0.3 named the write
     */
    public static RunWrite of(
            Configuration hadoop,
            Path folder,
            String runId,
            WriteKind kind,
            Function<List<DataFile>, List<String>> replaced,
            Choice choice,
            String shapeIn03) {
        return new RunWrite(
                RunRecord.of(hadoop, folder, runId), kind, replaced, choice, Optional.of(PREFIX + shapeIn03));
    }

    /** Names the write in its manifest, and in the record of its interrupted commit. */
    public String name() {
        return name;
    }

    /** Whether such a record is known to be of another write, which its own retry will complete. */
    public boolean namesAnotherWrite(String text) {
        return text.startsWith(PREFIX) && !text.equals(name);
    }

    /** Whether the last decision has found an interrupted commit of this write, for the caller to finish. */
    public boolean resumes() {
        return resumed.isPresent();
    }

    /** Whether the target has an entry. Changes nothing. */
    public boolean mayHaveHappened() {
        try {
            return !entries.asRecorded().isEmpty();
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /** Throws if version 0.4 has written here under this id. It kept all of a stream's micro-batches under one. */
    public void requireNoOldEntry() {
        try {
            if (entries.asRecorded().stream().anyMatch(entry -> entry.kind().isEmpty())) {
                throw record.ambiguous(
                        "with an earlier version of evenjoin, which may have committed this micro-batch",
                        "Stop the stream between two batches with that version, and then start it with a new run id.");
            }
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /**
     * Returns the files of the write if it has taken effect, and is empty if it must run or be completed.
     *
     * @throws EvenJoinException AMBIGUOUS_RERUN if neither is certain, or UNSUPPORTED_WRITE if it could not be recorded
     */
    public Optional<List<String>> decide() {
        resumed = Optional.empty();
        overruled = Optional.empty();
        try {
            Optional<RunEntry> earlier = entries.settled();
            entries.deleteNeedlessProofs(ownName);
            if (earlier.isPresent()) {
                return judge(earlier.get());
            }
            record.create();
            entries.requireNoneUnderAnotherPath();
            name = entries.old().interruptedName().orElse(ownName);
            return Optional.empty();
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /**
     * The same output, whose commits are recorded. Call {@link #decide} before one begins. Only that tells whether the
     * write has happened, so a preview ignores what the folder holds.
     */
    public Output recording(Output output) {
        return new RecordedOutput(
                output,
                (job, ifExists) -> output.preview(job, IfExists.OVERWRITE),
                (job, ifExists) -> recording(output.begin(job, ifExists), Optional::empty));
    }

    BeginResult recording(BeginResult result, Supplier<Optional<Committed>> winner) {
        return result instanceof PendingCommit commit ? new RecordedCommit(commit, this, winner) : result;
    }

    /**
     * Records that these files are all in place. A commit of many steps must call it before its last step. An interrupted
     * commit of version 0.3 has no entry yet.
     */
    public void finish(List<DataFile> files) throws IOException {
        RunEntry own = entryFor(JobFolder.newJobId(), files);
        Optional<RunEntry> recorded = record.entries().stream()
                .filter(entry ->
                        entry.touches(kind.partition()) && entry.files().equals(own.files()))
                .findFirst();
        if (recorded.isEmpty()) {
            record.add(own);
        }
        record.markDone(recorded.orElse(own));
        begun = begun.filter(entry -> !entry.files().equals(own.files()));
    }

    /** The step behind the fence: the job's files are staged, and it has changed nothing that a reader sees. */
    void begin(String job, List<DataFile> files) throws IOException {
        RunEntry own = entryFor(job, files);
        withdraw();
        while (true) {
            begun = Optional.of(own);
            record.add(own);
            if (entries.current().stream().allMatch(entry -> entry.equals(own) || isOverruled(entry))) {
                break;
            }
            withdraw();
            Polling.pauseAtRandom();
            if (entries.settled().filter(entry -> !isOverruled(entry)).isPresent()) {
                // The caller then decides again.
                throw new EvenJoinException(
                        ErrorCode.OUTPUT_EXISTS,
                        "Another driver with the same run id has begun its commit to " + this
                                + ". This one has written nothing.",
                        "Run the statement again with that id.");
            }
        }
        if (overruled.isPresent()) {
            record.remove(overruled.get());
        }
    }

    /** Call it once the commit has returned. */
    void committed(Committed result) {
        try {
            if (begun.isPresent() && !result.alreadyThere()) {
                finish(result.manifest().files());
            }
            withdraw();
        } catch (IOException | RuntimeException e) {
            throw StorageFailure.unknown(target.root(), e);
        }
    }

    /** Call it if the commit has failed, and can never take effect. */
    void failed() {
        ifPossible(this::withdraw);
    }

    /** Call it once the job has cleaned up. An entry that is still open then is the next try's to settle. */
    void close() {
        begun = Optional.empty();
        ifPossible(() -> entries.deleteNeedlessProofs(name));
    }

    @Override
    public String toString() {
        return target.root().toString();
    }

    private Optional<List<String>> judge(RunEntry entry) throws IOException {
        Optional<String> difference = entry.differenceFrom(kind);
        if (difference.isEmpty() || choice == Choice.COMPLETE) {
            if (target.isInterrupted(entry)) {
                name = entry.name();
                resumed = Optional.of(entry);
                overruled = resumed.filter(any -> choice == Choice.KEEP || choice == Choice.REPLACE);
                return Optional.empty();
            }
            difference = doubtAbout(entry);
        }
        if (difference.isEmpty() || choice == Choice.COMPLETE) {
            LOG.warn("The run '{}' has already written to {}, so this write is skipped", record.runId(), this);
            return Optional.of(entry.files());
        }
        if (choice != Choice.KEEP) {
            throw record.ambiguous(
                    difference.get(),
                    "A run id names one write to one target, so give any other write an id of its own. If this is the retry, run it once with "
                            + RerunPolicy.SETTING
                            + " set to complete, to skip it; or to keep, to write it again.");
        }
        overruled = Optional.of(entry);
        return Optional.empty();
    }

    /** A compaction removes files and keeps their rows. A TRUNCATE does not, and nothing tells the two apart. */
    private Optional<String> doubtAbout(RunEntry entry) throws IOException {
        Optional<String> missing = target.missingFile(entry);
        return entry.isDone()
                ? missing.map(file -> "but its file " + file + " has since been removed")
                : Optional.of("unless it died just before. The folder has changed since"
                        + missing.map(file -> ", and lacks its file " + file).orElse(""));
    }

    private boolean isOverruled(RunEntry entry) {
        return overruled.map(RunEntry::job).equals(Optional.of(entry.job()));
    }

    private RunEntry entryFor(String job, List<DataFile> files) {
        List<String> names = files.stream().map(DataFile::name).toList();
        return new RunEntry(job, name, Optional.of(kind), names, replaced.apply(files), false);
    }

    private void ifPossible(FailableRunnable<IOException> step) {
        try {
            step.run();
        } catch (IOException | RuntimeException e) {
            LOG.info("The next try tidies {}", record, e);
        }
    }

    private void withdraw() throws IOException {
        if (begun.isPresent()) {
            record.remove(begun.get());
            begun = Optional.empty();
        }
    }
}
