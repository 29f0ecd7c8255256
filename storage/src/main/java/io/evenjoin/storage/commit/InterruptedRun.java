package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.RerunPolicy.Action;
import io.evenjoin.storage.commit.RerunPolicy.Interrupted;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An interrupted {@link InPlaceCommit} of the statement that is running now.
 *
 * @param own the running statement's digest, without the partitions that this run replaces
 * @param isForeign whether it is another user's, and may be forged or still running. Nothing is done to it.
 * @param isRecognised if not, it may as well be another statement's; see {@link RerunPolicy#cannotTellFrom}
 */
record InterruptedRun(
        JobFolder folder,
        Moves moves,
        Manifest manifest,
        Digest own,
        boolean isForeign,
        boolean isRecognised,
        Interrupted facts) {
    /** Finds the interrupted runs that are the statement's, and then those that may be. */
    static List<InterruptedRun> of(Statement statement, ConcurrentWriters writers) throws IOException {
        List<InterruptedRun> runs = recognised(statement, writers);
        writers.awaitMoves(moves -> statement.digestIfUnclear(moves).isPresent());
        for (JobFolder dead : writers.interrupted()) {
            read(dead, statement::digestIfUnclear, !dead.isTrusted(), false).ifPresent(runs::add);
        }
        return runs;
    }

    /**
     * Finds the statement's interrupted runs. It first waits for those that are still moving files, since one may be
     * dead though its lease has not expired.
     */
    private static List<InterruptedRun> recognised(Statement statement, ConcurrentWriters writers) throws IOException {
        List<JobFolder> stuck =
                writers.outlastMoves(moves -> statement.digestIfSame(moves).isPresent());
        List<InterruptedRun> runs = new ArrayList<>();
        for (JobFolder dead : Stream.concat(stuck.stream(), writers.interrupted().stream())
                .distinct()
                .toList()) {
            read(dead, statement::digestIfSame, stuck.contains(dead) || !dead.isTrusted(), true)
                    .ifPresent(runs::add);
        }
        return runs;
    }

    private static Optional<InterruptedRun> read(
            JobFolder dead, Function<Moves, Optional<Digest>> digest, boolean isForeign, boolean isRecognised)
            throws IOException {
        Optional<Moves> recorded = dead.moves();
        Optional<Digest> own = recorded.flatMap(digest);
        Optional<Manifest> result = own.isPresent() ? dead.manifest() : Optional.empty();
        if (result.isEmpty()) {
            return Optional.empty();
        }
        Moves moves = recorded.get();
        Interrupted facts = new Interrupted(
                moves.statement(),
                moves.form(),
                moves.inputs(),
                Instant.parse(result.get().committedAt()),
                isForeign && dead.store().exists(dead.result())
                        ? dead.result() + "/" + Manifest.FILE_NAME
                        : dead.manifestFile(),
                !isForeign && (isRecognised || havePlans(own.get(), moves)) && dead.isAsItWasLeft(moves, result.get()),
                !isForeign && !moves.replacesPartitions());
        return Optional.of(new InterruptedRun(dead, moves, result.get(), own.get(), isForeign, isRecognised, facts));
    }

    private static boolean havePlans(Digest own, Moves moves) {
        return Digest.describesAPlan(own.shape()) && Digest.describesAPlan(moves.shape());
    }

    /** See {@link Digest#withoutText}. */
    boolean simplyRunsAgain() {
        return moves.statement().isEmpty() && own.text().isEmpty() && own.hasIdentity(moves.identity());
    }

    /** Whether the rows of the two runs may yet show what their plans do not. */
    boolean hasRowsToCompare() {
        return !moves.replacesPartitions() && (isRecognised || havePlans(own, moves));
    }

    /** Decides from the plan, and from what the partitions that this run has replaced hold now. */
    Action judgeBeforeJoin(RerunPolicy policy, Object out) throws IOException {
        Action action = byPlan(policy, out);
        if (action != Action.COMPLETE) {
            return action;
        }
        return new ReplacedPartitions(folder.store(), folder.fenced(), moves.replaced())
                .laterFile(manifest.files())
                .map(file -> policy.overLaterFile(file, moves.replaced(), own, facts, out))
                .orElse(action);
    }

    /**
     * Decides what to do about this interrupted append: from the plan if possible, or else by comparing its rows with
     * the files that the running job has staged.
     */
    Action judge(RerunPolicy policy, JobFolder other, List<DataFile> othersFiles, Object out) throws IOException {
        Action action = byPlan(policy, out);
        if (action != Action.AMBIGUOUS || isForeign || !hasRowsToCompare()) {
            return action;
        }
        // Statements with one identity have the same constants, whatever else has changed their forms.
        String form = own.hasIdentity(moves.identity()) ? moves.form() : own.form();
        return policy.byRows(
                new Digest(own.shape(), form, isOfOldRevision() ? "" : own.inputs(), own.text(), own.reads()),
                facts,
                new RowComparison.Files(
                        existing(""),
                        existing(folder.fenced() + JobFolder.RESULT + "/"),
                        othersFiles.stream()
                                .map(file -> other.result() + "/" + file.name())
                                .toList()),
                out);
    }

    /** Deletes the files that have arrived, and the record. */
    void undo() throws IOException {
        new AppendedFiles(folder.store(), manifest.files()).delete(manifest.jobId());
        forget();
    }

    /** Deletes the record alone. */
    void forget() throws IOException {
        if (!isForeign) {
            folder.forget();
        }
    }

    private Action byPlan(RerunPolicy policy, Object out) throws IOException {
        List<DataFile> lost = facts.canReplace() && !facts.canComplete() ? folder.lost(manifest.files()) : List.of();
        if (!lost.isEmpty()) {
            return policy.overLostFile(lost.get(0).name(), facts, out);
        }
        if (moves.statement().isEmpty()) {
            return simplyRunsAgain() ? Action.LEAVE : Action.AMBIGUOUS;
        }
        return isOfOldRevision() ? Action.AMBIGUOUS : policy.byPlan(own, facts);
    }

    /** An older version may have made wrong rows of the same plan. */
    private boolean isOfOldRevision() {
        return manifest.revision() < Manifest.REVISION;
    }

    private List<String> existing(String prefix) throws IOException {
        List<String> found = new ArrayList<>();
        for (DataFile file : manifest.files()) {
            if (folder.store().exists(prefix + file.name())) {
                found.add(prefix + file.name());
            }
        }
        return found;
    }
}
