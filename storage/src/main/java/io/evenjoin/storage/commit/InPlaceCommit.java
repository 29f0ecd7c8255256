package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a staged result into a folder that stays: an append ({@link AppendedFiles}), or an overwrite of some partitions
 * ({@link ReplacedPartitions}). No file system makes many changes in one step, so a reader may see only some of them.
 *
 * <pre>
 *   stage --> write moves.json --> move, ... move --> force --> delete the old files --> tell the catalog --> delete moves.json
 *                                  `------------------------------- interrupted ------------------------'
 * </pre>
 *
 * <p>A commit that stops in between is <i>interrupted</i>. What it has moved in stays, since a reader may have seen the
 * rows and acted on that. So does its {@link JobFolder}, as the record for the next run of the same statement, whose
 * {@link RerunPolicy} may make the remaining moves. An overwrite that does not read its own folder simply runs again.
 *
 * <p>Once the record is deleted, a repeat of the statement is a new write. So all that can take long comes before that.
 * Staging, fencing and the three outcomes are those of {@link FolderCommit}; the outcome of an interrupted commit is
 * reported as unknown.
 */
record InPlaceCommit(InPlaceOutput output, Statement statement, StagedResult staged) implements PendingCommit {
    private static final Logger LOG = LoggerFactory.getLogger(InPlaceCommit.class);

    /**
     * How often the moves are tried. A reader may have seen those that have happened, so it is better to finish than to fail.
     */
    private static final int MOVE_ATTEMPTS = 3;

    /**
     * Runs before the join. Completes an interrupted commit that stands for the statement, and returns its result, or throws if
     * the user must choose. An append deletes an earlier one's record or rows only when it has its own.
     */
    static Optional<Committed> finishInterrupted(InPlaceOutput output, Statement statement) throws IOException {
        FolderOutput staging = output.stagingOutput();
        new DeadJobCleaner(staging.store()).cleanUp();
        Map<InterruptedRun, Choice> earlier = judgeInterrupted(output, statement, staging.writers());
        return earlier.containsValue(Choice.COMPLETE) || !statement.reruns().appends()
                ? apply(output, statement, earlier)
                : Optional.empty();
    }

    private static Committed complete(InPlaceOutput output, Statement statement, InterruptedRun run)
            throws IOException {
        LOG.warn(
                "Completing the write to {} that the same statement began at {}",
                output,
                run.manifest().committedAt());
        List<DataFile> lost = run.folder().lost(run.manifest().files());
        StagedResult dead =
                StagedResult.takeOver(output.stagingOutput(), run.manifest().job(), run.folder());
        try (InPlaceCommit commit = new InPlaceCommit(output, statement, dead)) {
            new ConcurrentWriters(dead.folder())
                    .outlastOverlapping(run.moves(), run.manifest().files());
            commit.moveIntoPlace(
                    run.moves(),
                    commit.partitions(run.moves()).oldFiles(),
                    run.manifest().files(),
                    Set.copyOf(lost),
                    () -> {});
            return new Committed(run.manifest(), true);
        }
    }

    @Override
    public StagingArea staging() {
        return staged.staging();
    }

    @Override
    public Optional<ProgressLog> resume(WorkId work) {
        return Optional.of(staged.resume(work));
    }

    @Override
    public void discardProgress() {
        staged.discardProgress();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            return publishStaged(staged.complete(files, report, Manifest.FILE_NAME, steps), files, steps);
        } catch (IOException e) {
            throw hasLostItsFolder(e) ? StorageFailure.stagingGone(output, e) : StorageFailure.committing(output, e);
        }
    }

    /** The staging directory lies inside the output, and goes with it. */
    private boolean hasLostItsFolder(IOException failure) {
        JobFolder folder = staged.folder();
        try {
            return !folder.store().exists(folder.staging()) && !folder.store().exists(folder.fenced());
        } catch (IOException | RuntimeException unreachable) {
            failure.addSuppressed(unreachable);
            return false;
        }
    }

    Committed publishStaged(Manifest manifest, List<DataFile> files, Consumer<CommitStep> steps) throws IOException {
        Moves moves = prepare(files);
        Map<InterruptedRun, Choice> earlier = moves.replacesPartitions()
                ? Map.of()
                : judgeInterrupted(output, statement, new ConcurrentWriters(staged.folder()));
        // Record the moves before reporting CHECKED. A caller may check its lock at that step, and any later holder
        // of the lock will then see them.
        while (!beginAlone(moves, files)) {
            moves = prepare(files);
        }
        ReplacedPartitions partitions = partitions(moves);
        // At that step, the caller makes sure that it may replace these.
        Set<Store.Entry> old = partitions.oldFiles();
        steps.accept(CommitStep.CHECKED);
        Committed committed = apply(output, statement, earlier).orElse(new Committed(manifest, false));
        if (!committed.alreadyThere()) {
            moveIntoPlace(moves, old, files, Set.of(), () -> partitions.takeBack(files));
        }
        steps.accept(CommitStep.PUBLISHED);
        warnOfInterruptedCommits();
        return committed;
    }

    @Override
    public void close() {
        staged.close();
    }

    /**
     * Plans this job's moves. It first waits for, or cleans up after, other jobs that are moving files in the same
     * partitions.
     */
    private Moves prepare(List<DataFile> files) throws IOException {
        List<String> replaced = statement.replaced().apply(files);
        Optional<Digest> digest = statement.digest().apply(replaced);
        Moves moves = Moves.of(digest, replaced, output.stagingOutput().table().orElse(""));
        new ConcurrentWriters(staged.folder()).outlastOverlapping(moves, files);
        if (!moves.replacesPartitions()) {
            return moves;
        }
        ReplacedPartitions partitions = partitions(moves);
        partitions.prepare();
        return digest.isEmpty() ? moves : moves.replacing(partitions.oldContent());
    }

    /**
     * Records the moves, and takes the record back if another job has recorded overlapping ones meanwhile. Each looks after
     * it has written, so at most one of them goes on.
     */
    private boolean beginAlone(Moves moves, List<DataFile> files) throws IOException {
        staged.beginMoves(moves);
        if (new ConcurrentWriters(staged.folder()).overlapping(moves, files).isEmpty()) {
            return true;
        }
        staged.folder().endMoves();
        Polling.pauseAtRandom();
        return false;
    }

    /**
     * Decides what to do about each interrupted run that may be of the statement, and throws if the user must choose. Changes
     * nothing. If completing one run makes this one needless, only that run is returned.
     */
    private static Map<InterruptedRun, Choice> judgeInterrupted(
            InPlaceOutput output, Statement statement, ConcurrentWriters writers) throws IOException {
        Map<InterruptedRun, Choice> actions = new LinkedHashMap<>();
        for (InterruptedRun run : InterruptedRun.of(statement, writers)) {
            Choice action = run.judge(statement.reruns(), output);
            if (action == Choice.COMPLETE) {
                return Map.of(run, action);
            }
            actions.put(run, action);
        }
        return actions;
    }

    /** Carries out the actions. Returns the result of an earlier run if that was completed instead of this one. */
    private static Optional<Committed> apply(
            InPlaceOutput output, Statement statement, Map<InterruptedRun, Choice> actions) throws IOException {
        Optional<Committed> instead = Optional.empty();
        for (Map.Entry<InterruptedRun, Choice> entry : actions.entrySet()) {
            InterruptedRun run = entry.getKey();
            switch (entry.getValue()) {
                case COMPLETE -> instead = Optional.of(complete(output, statement, run));
                case REPLACE -> run.undo();
                case KEEP -> run.forget();
                case FAIL -> throw new IllegalArgumentException("No choice was made");
            }
        }
        return instead;
    }

    /**
     * @param lost the files that an earlier run has moved, and that are gone since
     * @param ifChanged runs if a partition cannot be replaced. It runs before the fence, so other jobs still wait for this one.
     */
    private void moveIntoPlace(
            Moves moves, Set<Store.Entry> old, List<DataFile> files, Set<DataFile> lost, Step ifChanged)
            throws IOException {
        staged.outcomeUnknown();
        try {
            try {
                withRetries(() -> move(
                        moves,
                        old,
                        files.stream().filter(file -> !lost.contains(file)).toList()));
            } catch (ReplacedPartitions.ChangedException changed) {
                withRetries(ifChanged);
                throw changed;
            }
        } catch (IOException failure) {
            if (fenceAndCheckUntouched(failure, moves, files) && lost.isEmpty()) {
                staged.outcomeKnown();
                throw failure;
            }
            throw InPlaceOutput.unknown(output, failure);
        } catch (RuntimeException failure) {
            throw InPlaceOutput.unknown(output, failure);
        }
        try {
            staged.deleteSpareFiles();
            statement.catalog().ifPresent(catalog -> catalog.accept(files));
            withRetries(staged.folder()::endMoves);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            throw InPlaceOutput.unknown(output, failure);
        }
        staged.outcomeKnown();
    }

    private void move(Moves moves, Set<Store.Entry> old, List<DataFile> files) throws IOException {
        JobFolder folder = staged.folder();
        AppendedFiles appended = new AppendedFiles(folder.store(), files);
        if (moves.replacesPartitions()) {
            partitions(moves).swap(old);
            partitions(moves).force();
        } else {
            appended.moveFrom(folder.result());
            appended.force();
        }
        // A job that was fenced finds nothing left to move.
        if (!folder.store().exists(folder.result())) {
            throw new IOException("another job took this one for dead");
        }
        folder.store().rename(folder.result() + "/" + StagedResult.SUCCESS_MARKER, StagedResult.SUCCESS_MARKER);
    }

    /** Fences the moves that are still in flight, and returns whether the output is as it was. */
    private boolean fenceAndCheckUntouched(IOException failure, Moves moves, List<DataFile> files) {
        JobFolder folder = staged.folder();
        try {
            folder.fence();
            if (!moves.replacesPartitions()) {
                return !new AppendedFiles(folder.store(), files).anyIsInPlace();
            }
            ReplacedPartitions partitions = new ReplacedPartitions(folder.store(), folder.fenced(), moves.replaced());
            return partitions.putBack() && !partitions.haveChanged();
        } catch (IOException | RuntimeException unreachable) {
            failure.addSuppressed(unreachable);
            return false;
        }
    }

    private void warnOfInterruptedCommits() {
        try {
            for (JobFolder dead : new ConcurrentWriters(staged.folder()).interrupted()) {
                LOG.warn(
                        "An earlier write to {} was interrupted, and only some of its rows may be there. Running it again "
                                + "on the same input mends that. If you have mended the folder yourself, delete {} in "
                                + "it, whose manifest lists that write's files.",
                        output,
                        dead.fenced());
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not look for interrupted writes to {}", output, e);
        }
    }

    private ReplacedPartitions partitions(Moves moves) {
        return new ReplacedPartitions(staged.folder().store(), staged.folder().staging(), moves.replaced());
    }

    private interface Step {
        void run() throws IOException;
    }

    private void withRetries(Step step) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                step.run();
                return;
            } catch (IOException failure) {
                // An overwrite may have set the folder aside, with this job's own. It puts it back if any file has
                // moved.
                FoldersAbove.restore(
                        output.stagingOutput().hadoop(), output.stagingOutput().path());
                if (attempt == MOVE_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }
}
