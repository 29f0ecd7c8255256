package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.InPlaceOutput.Digest;
import io.evenjoin.storage.commit.InPlaceOutput.Reads;
import io.evenjoin.storage.commit.InPlaceOutput.Statement;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a staged result into a folder that stays: an append ({@link AppendedFiles}), or an overwrite of some partitions
 * ({@link ReplacedPartitions}). No file system makes many changes in one step, so a reader may see only some of them.
 *
 * <pre>
 *   stage --> write moves.json --> move, move, ... move --> force --> tell the catalog --> delete the old files
 *                                  `------------------- interrupted ------------------'
 * </pre>
 *
 * <p>A commit that stops in between is <i>interrupted</i>. What it has moved in stays, since a reader may have seen the
 * rows and acted on that. So does its {@link JobFolder}, as the record for a rerun of the same statement:
 *
 * <pre>
 *   interrupted                           the rerun
 *   append                                makes the remaining moves in place of a join, which might give other rows
 *   overwrite of what the query reads     does the same, since its input has changed
 *   other overwrite                       replaces the same partitions again, and needs no record
 *   append that has lost files since      joins again, and deletes the other files just before it moves its own
 * </pre>
 *
 * <p>A rerun that may not do that fails ({@link Reads}). Any other write only warns. Staging, fencing and the three outcomes are those of {@link FolderCommit}; the outcome
 * of an interrupted commit is reported as unknown.
 */
record InPlaceCommit(InPlaceOutput output, Statement statement, StagedResult staged) implements PendingCommit {
    private static final Logger LOG = LoggerFactory.getLogger(InPlaceCommit.class);

    /** The moves that have happened cannot be undone, so one that fails is tried again. */
    private static final int MOVE_ATTEMPTS = 3;

    /**
     * Completes an interrupted commit of the same statement, and returns its result. Its files were on disk before its
     * first move, so it can be completed unless something else has removed some, or written to the partitions that it replaces.
     */
    static Optional<Committed> finishInterrupted(InPlaceOutput output, Statement statement, FolderOutput staging)
            throws IOException {
        ConcurrentWriters writers = new ConcurrentWriters(JobFolder.forNewJob(staging.store(), staging.name()));
        new DeadJobCleaner(staging.store()).cleanUp();
        writers.remove(writers.awaitMoves(statement::hasBegun));
        for (JobFolder dead : writers.interrupted()) {
            Optional<Moves> moves = dead.moves().filter(statement::hasBegun);
            Optional<Manifest> manifest = dead.manifest();
            if (moves.isPresent() && statement.reads(moves.get()) == Reads.UNVERSIONED) {
                throw InPlaceOutput.cannotMend(output, dead.manifestFile());
            }
            if (moves.isPresent() && manifest.isPresent() && dead.isAsItWasLeft(moves.get(), manifest.get())) {
                LOG.warn(
                        "Completing the write to {} that the same statement began at {}, instead of joining again",
                        output,
                        manifest.get().committedAt());
                try (InPlaceCommit commit = new InPlaceCommit(
                        output,
                        statement,
                        StagedResult.takeOver(staging, manifest.get().job(), dead))) {
                    commit.moveIntoPlace(moves.get(), manifest.get().files());
                    return Optional.of(new Committed(manifest.get(), true));
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public StagingArea staging() {
        return staged.staging();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        Manifest manifest;
        try {
            manifest = staged.complete(files, report, steps);
            Moves moves = prepare(files);
            staged.beginMoves(moves);
            moveIntoPlace(moves, files);
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
        steps.accept(CommitStep.PUBLISHED);
        warnOfInterruptedCommits();
        return new Committed(manifest, false);
    }

    @Override
    public void close() {
        staged.close();
    }

    /** Settles the earlier jobs whose moves this one depends on, and plans its own. */
    private Moves prepare(List<DataFile> files) throws IOException {
        List<String> replaced = statement.replaced().apply(files);
        String digest = statement.digest().apply(replaced).map(Digest::text).orElse("");
        Moves moves = new Moves(digest, replaced, "", statement.catalog().isPresent());
        ConcurrentWriters writers = new ConcurrentWriters(staged.folder());
        writers.remove(writers.awaitMoves(other -> other.isOfSameStatementAs(moves) || other.overlaps(moves, files)));
        if (!moves.replacesPartitions()) {
            undoInterruptedAppends(writers, moves);
            return moves;
        }
        ReplacedPartitions partitions = partitions(moves);
        partitions.prepare();
        return new Moves(digest, replaced, digest.isEmpty() ? "" : partitions.oldContent(), moves.catalog());
    }

    private void undoInterruptedAppends(ConcurrentWriters writers, Moves own) throws IOException {
        for (JobFolder dead : writers.interrupted()) {
            Optional<Manifest> manifest = dead.manifest();
            if (manifest.isPresent()
                    && dead.moves()
                            .filter(moves -> !moves.replacesPartitions() && moves.isOfSameStatementAs(own))
                            .isPresent()) {
                if (!statement.reads(own).mayReplace()) {
                    throw InPlaceOutput.cannotMend(output, dead.manifestFile());
                }
                new AppendedFiles(dead.store(), manifest.get().files())
                        .delete(manifest.get().jobId());
                dead.remove();
            }
        }
    }

    private void moveIntoPlace(Moves moves, List<DataFile> files) throws IOException {
        staged.outcomeUnknown();
        try {
            withRetries(() -> move(moves, files));
        } catch (IOException failure) {
            if (fenceAndCheckUntouched(failure, moves, files)) {
                staged.outcomeKnown();
                throw failure;
            }
            throw InPlaceOutput.unknown(output, failure);
        }
        try {
            statement.catalog().ifPresent(catalog -> catalog.accept(files));
            withRetries(staged.folder()::endMoves);
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            throw InPlaceOutput.unknown(output, failure);
        }
        staged.outcomeKnown();
    }

    private void move(Moves moves, List<DataFile> files) throws IOException {
        JobFolder folder = staged.folder();
        AppendedFiles appended = new AppendedFiles(folder.store(), files);
        if (moves.replacesPartitions()) {
            partitions(moves).swap();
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
        } catch (IOException unreachable) {
            failure.addSuppressed(unreachable);
            return false;
        }
    }

    private void warnOfInterruptedCommits() {
        try {
            for (JobFolder dead : new ConcurrentWriters(staged.folder()).interrupted()) {
                LOG.warn(
                        "An earlier write to {} was interrupted, and only some of its rows are there. Running it again "
                                + "on the same input mends that. If you have mended the folder yourself, delete {} in "
                                + "it, whose manifest lists that write's files.",
                        output,
                        dead.fenced());
            }
        } catch (IOException e) {
            LOG.warn("Could not look for interrupted writes to {}", output, e);
        }
    }

    private ReplacedPartitions partitions(Moves moves) {
        return new ReplacedPartitions(staged.folder().store(), staged.folder().staging(), moves.replaced());
    }

    private interface Step {
        void run() throws IOException;
    }

    private static void withRetries(Step step) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                step.run();
                return;
            } catch (IOException failure) {
                if (attempt == MOVE_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }
}
