package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Makes one statement take effect once for its run id. It keeps the run's {@link RunRecord} in step with the commit, and
 * makes the {@link RunDecision} before the work and again in the commit.
 *
 * <pre>
 *   decide --> stage --> add the entry --> look again --> commit --> mark the entry as done
 *                             ^                | another driver has added one
 *                             `--- decide &lt;--- take the entry back
 * </pre>
 *
 * <p>Each driver looks after it has written, so of two that commit at once, at most one goes on. An entry that is not done
 * counts only once its job is fenced, since the folder then shows for good whether that job has committed.
 */
public final class RunWrite {
    /**
     * What the statement does.
     *
     * @param replaced gives the folders that these files replace, of which the whole target is ""
     * @param rows equal for two runs of the statement only if they would give the same rows
     * @param unknownPart what keeps the statement from being compared with others
     * @param partition the folder that the statement names for all its rows, or "" if it names none
     * @param hasOurWriter whether it is a statement of Spark's whose files evenjoin's writer makes
     */
    public record Effect(
            boolean appends,
            Function<List<DataFile>, List<String>> replaced,
            BooleanSupplier mayReadTarget,
            String rows,
            Optional<String> unknownPart,
            Choice choice,
            String partition,
            boolean hasOurWriter,
            RunInputs inputs) {
        public Effect(
                boolean appends,
                Function<List<DataFile>, List<String>> replaced,
                BooleanSupplier mayReadTarget,
                String rows,
                Optional<String> unknownPart,
                Choice choice) {
            this(appends, replaced, mayReadTarget, rows, unknownPart, choice, "", false, RunInputs.UNTOUCHED);
        }
    }

    private final RunRecord record;
    private final RunTarget target;
    private final RunAttempt attempt;
    private final StatementKey key;
    private final Effect effect;

    /** The entries on which the last decision rests. */
    private List<RunEntry> seen = List.of();
    /** The other entries that it has found: those whose files the run itself, or the folder's removal, has dropped. */
    private final List<RunEntry> dropped = new ArrayList<>();
    /** Those that stand for nothing once this statement has committed, unless their commit is still interrupted. */
    private final Set<RunEntry> superseded = new LinkedHashSet<>();

    private Optional<List<String>> writtenFolders = Optional.empty();
    private Optional<RunEntry> skipped = Optional.empty();
    private Optional<RunEntry> resumed = Optional.empty();
    private Optional<RunEntry> begun = Optional.empty();

    public RunWrite(RunRecord record, RunAttempt attempt, StatementKey key, Effect effect) {
        this.record = record;
        this.target = record.target();
        this.attempt = attempt;
        this.key = key;
        this.effect = effect;
    }

    /** The statement's id, which is that of the interrupted write that it resumes. */
    public String id() {
        return resumed.map(entry -> entry.statement().id()).orElse(key.id());
    }

    /** Whether the last decision has found an interrupted commit of this statement, for the caller to finish. */
    public boolean resumes() {
        return resumed.isPresent();
    }

    /** Whether the last decision lets it write dropped rows again, although its inputs have other files by now. */
    public boolean runsAgainOnOtherInputs() {
        return droppedRun()
                .filter(entry -> !entry.statement().inputs().equals(key.inputs()))
                .isPresent();
    }

    /** The files that the statement has written before, if the last decision lets it write their rows again. */
    public List<String> droppedFiles() {
        return droppedRun().map(RunEntry::files).orElse(List.of());
    }

    /** An input of those files that the run has emptied since, and that this try has not filled again. */
    public Optional<String> emptiedInput() {
        return droppedRun().flatMap(entry -> new ChangedInputs(record, attempt).emptiedOf(entry.sources()));
    }

    /** Whether a statement with this id is known to be of the same run, and may be this one. */
    public boolean isOfThisRun(String id) {
        return id.startsWith(key.shape())
                || seen.stream().anyMatch(entry -> entry.statement().id().equals(id) && mayBeItsEarlierTry(entry));
    }

    /** Whether the run has recorded a write that may be this statement's. Changes nothing. */
    public boolean mayHaveHappened() {
        try {
            return !target.entriesOfVersion03(key.shape()).isEmpty()
                    || record.entries().stream()
                            .anyMatch(entry -> key.isSame(entry.statement())
                                    || (key.resembles(entry.statement()) && !attempt.hasClaimed(entry)));
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /** Whether this try has deleted rows that the statement has written before. */
    public boolean hasLostItsRows() {
        try {
            for (RunEntry entry : record.entries()) {
                if (key.isSame(entry.statement())
                        && entry.files().stream().anyMatch(attempt::hasDeleted)
                        && !target.shows(entry)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /** For a statement that writes nothing because its target exists. An earlier try of it may have made that target. */
    public void passOver() {
        try {
            List<RunEntry> same = record.entries().stream()
                    .filter(entry -> entry.isDone() && key.isSame(entry.statement()))
                    .toList();
            if (!same.isEmpty() && same.stream().noneMatch(attempt::hasClaimed)) {
                attempt.claim(same.get(0), effect.rows());
            }
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /**
     * Returns the files that the statement has written if it has taken effect, and is empty if it must run.
     *
     * @throws EvenJoinException AMBIGUOUS_RERUN if neither is certain
     */
    public Optional<List<String>> decide() {
        return inTurn(() -> {
            try {
                skipped = skipped.isPresent() ? skipped : committedRun();
                return skipped.map(RunEntry::files);
            } catch (IOException e) {
                throw StorageFailure.opening(record, e);
            }
        });
    }

    /**
     * The same output, whose commits are recorded. Call {@link #decide} before one begins. Only that tells whether the
     * statement has happened, so a preview ignores what the folder holds.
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
     * Records that these files are all in place. A commit of many steps must call it before its last step, since it may
     * be completing another job's write.
     */
    public void finish(List<DataFile> files) throws IOException {
        RunEntry own = entryFor(JobFolder.newJobId(), files, "");
        RunEntry written = Stream.concat(begun.stream(), superseded.stream())
                .filter(entry -> entry.files().equals(own.files()))
                .findFirst()
                .orElse(own);
        markDone(written);
        boolean isNew = resumed.isEmpty() && droppedRun().isEmpty();
        attempt.noteWrite(known().filter(other -> !attempt.hasClaimed(other))
                .anyMatch(other -> isNew || (!superseded.contains(other) && other.liesUnder(written))));
        decision().claim(written);
        begun = begun.filter(entry -> !entry.equals(written));
        superseded.remove(written);
    }

    /** Runs a decision or a commit while no other thread of this try runs one on the target. */
    <T> T inTurn(Supplier<T> step) {
        try {
            attempt.turn().lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw StorageFailure.opening(record, new InterruptedIOException("interrupted before its commit"));
        }
        try {
            return step.get();
        } finally {
            attempt.turn().unlock();
        }
    }

    /** The step behind the fence: the job's files are staged, and it has changed nothing that a reader sees. */
    void begin(String job, List<DataFile> files) throws IOException {
        withdraw();
        List<RunEntry> ofOtherThreads =
                unseen().stream().filter(attempt::hasClaimed).toList();
        if (ofOtherThreads.stream().anyMatch(entry -> effect.appends() && key.isSame(entry.statement()))) {
            throw overtaken();
        }
        seen = Stream.concat(
                        seen.stream().filter(known -> ofOtherThreads.stream().noneMatch(known::hasJobOf)),
                        ofOtherThreads.stream())
                .toList();
        while (true) {
            RunEntry entry = entryFor(
                    job,
                    files,
                    target.witness(files.isEmpty() ? effect.replaced().apply(files) : List.of()));
            writtenFolders = Optional.of(entry.folders());
            if (resumed.isEmpty() && !refills()) {
                if (effect.choice() == Choice.COMPLETE
                        && decision().earlierRun().isPresent()) {
                    throw overtaken();
                }
                superseded.addAll(decision().requireNew(entry.replaced()));
            }
            begun = Optional.of(entry);
            record.add(entry);
            if (unseen().stream().allMatch(entry::equals)) {
                return;
            }
            withdraw();
            Polling.pauseAtRandom();
            if (earlierRun(true).isPresent()) {
                throw overtaken();
            }
        }
    }

    /** Call it once the commit has returned. */
    void committed(Committed result) {
        try {
            if (begun.isPresent() && !result.alreadyThere()) {
                finish(result.manifest().files());
            }
            withdraw();
            for (RunEntry entry : superseded) {
                if (!target.isInterrupted(entry)
                        && (entry.isDone() || record.fileOf(entry).isPresent())) {
                    record.remove(entry);
                    attempt.forget(entry);
                }
            }
        } catch (IOException | RuntimeException e) {
            throw StorageFailure.unknown(target.root(), e);
        }
    }

    /** Call it if the commit has failed, and can never take effect. */
    void failed() {
        try {
            withdraw();
        } catch (IOException e) {
            LoggerFactory.getLogger(RunWrite.class).info("The next try removes an entry of {}", record, e);
        }
    }

    @Override
    public String toString() {
        return target.root().toString();
    }

    private Optional<RunEntry> committedRun() throws IOException {
        Optional<RunEntry> earlier = earlierRun(false);
        resumed = Optional.empty();
        superseded.clear();
        if (refills()) {
            decision().requireVacated(droppedRun().get());
            superseded.add(droppedRun().get());
            attempt.forget(droppedRun().get());
            return earlier;
        }
        if (earlier.isEmpty()) {
            decision().requireNew(effect.replaced().apply(List.of()));
            for (RunEntry entry : dropped) {
                if (mayBeItsEarlierTry(entry)) {
                    decision().requireVacated(entry);
                }
            }
            droppedRun().ifPresent(superseded::add);
            for (RunEntry entry : seen) {
                if (!entry.isDone() && target.isInterrupted(entry)) {
                    superseded.add(entry);
                }
            }
            return earlier;
        }
        RunEntry entry = earlier.get();
        if (entry.isDone() && target.isOnObjectStore()) {
            target.endCommitOnObjectStore(entry);
        } else if (target.isInterrupted(entry) || (!entry.isDone() && effect.choice() == Choice.KEEP)) {
            resumed = earlier;
            superseded.add(entry);
            return Optional.empty();
        }
        decision().skip(entry);
        try {
            target.removeDeadJobs();
        } catch (IOException e) {
            LoggerFactory.getLogger(RunWrite.class).info("Could not look for dead jobs beside {}", this, e);
        }
        return earlier;
    }

    /** @param waitsForRivals see {@link RunTarget#outlast} */
    private Optional<RunEntry> earlierRun(boolean waitsForRivals) throws IOException {
        List<RunEntry> entries = new ArrayList<>(target.entriesOfVersion03(key.shape()));
        dropped.clear();
        for (RunEntry entry : fencedEntries(waitsForRivals)) {
            settle(entry).ifPresent(entries::add);
        }
        seen = entries;
        return refills() ? Optional.empty() : decision().earlierRun();
    }

    /** Whether the run has dropped all that the statement has written. */
    private boolean refills() {
        return droppedRun().isPresent() && seen.stream().noneMatch(entry -> key.isSame(entry.statement()));
    }

    private Optional<RunEntry> droppedRun() {
        return dropped.stream().filter(entry -> key.isSame(entry.statement())).findFirst();
    }

    /** The entries, once none of their jobs can change the target any more. */
    private List<RunEntry> fencedEntries(boolean waitsForRivals) throws IOException {
        List<String> fenced = new ArrayList<>();
        while (true) {
            List<RunEntry> entries = record.entries();
            List<RunEntry> open = entries.stream()
                    .filter(entry -> !entry.isDone() && !fenced.contains(entry.job()))
                    .toList();
            if (open.isEmpty()) {
                return entries;
            }
            for (RunEntry entry : open) {
                if (target.outlast(entry, record, waitsForRivals || !key.isSame(entry.statement()))) {
                    fenced.add(entry.job());
                }
            }
        }
    }

    /** Brings an entry up to date. Empty if its commit never happened, or if it belongs among the {@link #dropped} ones. */
    private Optional<RunEntry> settle(RunEntry entry) throws IOException {
        boolean isMissing = target.isMissing();
        if (entry.isDone() && !entry.isCleared() && (!isMissing || wasOverwrittenFromAbove(entry))) {
            return Optional.of(entry);
        }
        int missing = target.missingFiles(entry).size();
        boolean isOver = !entry.isDone() && (isMissing || !target.isInterrupted(entry));
        if (missing == entry.files().size() && isOver && target.cannotHoldRowsOf(entry)) {
            record.remove(entry);
            return Optional.empty();
        }
        if (missing == entry.files().size() && (isMissing || entry.isCleared())) {
            record.markCleared(entry);
            dropped.add(entry);
            return Optional.empty();
        }
        if (missing == 0 && isOver && (!entry.files().isEmpty() || target.holdsOnly(entry))) {
            target.force();
            markDone(entry);
            return Optional.of(entry.done());
        }
        return Optional.of(entry);
    }

    /** Whether a later overwrite of its table has removed the partition that an earlier try wrote. It may have kept the rows. */
    private boolean wasOverwrittenFromAbove(RunEntry entry) throws IOException {
        return !attempt.hasClaimed(entry)
                && !entry.files().isEmpty()
                && record.receipts().ofOverwritesAbove().stream()
                        .anyMatch(above -> !above.isRefill()
                                && !attempt.hasClaimed(above)
                                && entry.sources().isBefore(above.sources()));
    }

    private void markDone(RunEntry entry) throws IOException {
        record.markDone(entry);
        if (!entry.statement().shape().equals(CommandRun.SHAPE)) {
            record.receipts().add(entry);
        }
    }

    private Stream<RunEntry> known() {
        return Stream.concat(seen.stream(), dropped.stream());
    }

    /** The entries that have come or changed since the last decision. */
    private List<RunEntry> unseen() throws IOException {
        return record.entries().stream()
                .filter(entry -> !seen.contains(entry) && dropped.stream().noneMatch(entry::hasJobOf))
                .toList();
    }

    /** It may be so under another plan. */
    private boolean mayBeItsEarlierTry(RunEntry entry) {
        return !attempt.hasClaimed(entry) && entry.touches(List.of(effect.partition()));
    }

    /** The caller then decides again. */
    private EvenJoinException overtaken() {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "Another driver with the same run id has begun its commit to " + target.root()
                        + ". This one has written nothing.",
                "Run the statement again with that id.");
    }

    private RunDecision decision() {
        return new RunDecision(record, attempt, key, effect, writtenFolders, seen);
    }

    private RunEntry entryFor(String job, List<DataFile> files, String witness) {
        // A refill keeps its place among the writes that this try has yet to reach.
        Stream<RunEntry> before = refills() ? known().filter(attempt::hasClaimed) : known();
        int sequence = Math.max(
                before.mapToInt(RunEntry::sequence).max().orElse(0) + 1,
                droppedRun().map(RunEntry::sequence).orElse(0));
        List<String> names = files.stream().map(DataFile::name).toList();
        return new RunEntry(
                job,
                sequence,
                key.withId(id()),
                RunSources.now(effect.inputs().folders()),
                names,
                effect.replaced().apply(files),
                witness,
                droppedRun().isPresent(),
                false,
                false);
    }

    private void withdraw() throws IOException {
        if (begun.isPresent()) {
            record.remove(begun.get());
            begun = Optional.empty();
        }
    }
}
