package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.commit.RerunPolicy.Interrupted;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An interrupted {@link InPlaceCommit} that is, or may be, of the statement that is running now.
 *
 * @param own the running statement's digest, without the partitions that this run replaces
 * @param isForeign whether it is another user's, and may be forged or still running. Nothing is done to it.
 */
record InterruptedRun(JobFolder folder, Moves moves, Manifest manifest, Digest own, boolean isForeign) {

    /**
     * The statement's own runs come first. It waits for those that are still moving files, since one may be dead though
     * its lease has not expired.
     */
    static List<InterruptedRun> of(Statement statement, ConcurrentWriters writers) throws IOException {
        List<JobFolder> stuck = writers.outlastMoves(moves -> digestIfConcerned(statement, moves)
                .filter(own -> own.hasText(moves.statement()))
                .isPresent());
        writers.awaitMoves(moves -> digestIfConcerned(statement, moves).isPresent());
        List<InterruptedRun> runs = new ArrayList<>();
        for (JobFolder dead : Stream.concat(stuck.stream(), writers.interrupted().stream())
                .distinct()
                .toList()) {
            Optional<Moves> moves = dead.moves();
            Optional<Digest> own = moves.flatMap(found -> digestIfConcerned(statement, found));
            Optional<Manifest> result = own.isPresent() ? dead.manifest() : Optional.empty();
            if (result.isPresent()) {
                runs.add(new InterruptedRun(
                        dead, moves.get(), result.get(), own.get(), stuck.contains(dead) || !dead.isTrusted()));
            }
        }
        runs.sort(Comparator.comparing(run -> !run.isRecognised()));
        return runs;
    }

    private static Optional<Digest> digestIfConcerned(Statement statement, Moves moves) {
        RerunPolicy policy = statement.reruns();
        return statement
                .digest()
                .apply(moves.replaced())
                .filter(own -> own.hasText(moves.statement())
                        || (moves.replacesPartitions()
                                ? !own.hasIdentity(moves.identity()) && mayRepeatOverwrite(statement, moves)
                                : policy.mayRepeatAppend(moves.statement())));
    }

    /** No plan shows all that a program has read, so any overwrite of the same partitions may rest on the half-replaced ones. */
    private static boolean mayRepeatOverwrite(Statement statement, Moves moves) {
        RerunPolicy policy = statement.reruns();
        if (policy.appends() || policy.isOfAnotherWrite().test(moves.statement())) {
            return false;
        }
        List<String> named = statement.replaced().apply(List.of());
        return named.isEmpty()
                || named.stream().anyMatch(folder -> PartitionFolders.overlap(folder, moves.replaced()))
                || policy.mayRead().test(moves.replaced());
    }

    /** Says what to do about it, or throws if the user must choose. Changes nothing. */
    Choice judge(RerunPolicy policy, Object out) throws IOException {
        boolean isAppend = !moves.replacesPartitions();
        boolean isUnchanged = !isForeign && folder.isAsItWasLeft(moves, manifest);
        Optional<String> doubt =
                isRecognised() && !isForeign ? change(isUnchanged) : Optional.of(Interrupted.UNRECOGNISED);
        if (doubt.isEmpty()) {
            return Choice.COMPLETE;
        }
        // A write with a name would count as done, although the other one is not known to be its own.
        boolean mayComplete = !isForeign && (isRecognised() || !own.isName());
        String list = isForeign && folder.store().exists(folder.result())
                ? folder.result() + "/" + Manifest.FILE_NAME
                : folder.manifestFile();
        return policy.settle(
                new Interrupted(
                        Instant.parse(manifest.committedAt()),
                        doubt.get(),
                        list,
                        mayComplete && (isUnchanged || isAppend),
                        isAppend && !isForeign),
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

    private boolean isRecognised() {
        return own.hasText(moves.statement());
    }

    /** What has happened since, that keeps its rerun from completing it unasked. */
    private Optional<String> change(boolean isUnchanged) throws IOException {
        List<DataFile> lost = folder.lost(manifest.files());
        if (!lost.isEmpty()) {
            return Optional.of("its file " + lost.get(0).name() + " has since been deleted or compacted");
        }
        if (!own.isName() && manifest.revision() < Manifest.REVISION) {
            return Optional.of("an older evenjoin has computed its rows, which may be wrong");
        }
        if (!isUnchanged) {
            return Optional.of("a partition that it had yet to replace has changed since");
        }
        // The digest leaves the replaced partitions out, so a write without a name may be meant for their later rows.
        return new ReplacedPartitions(folder.store(), folder.fenced(), moves.replaced())
                .laterFile(manifest.files())
                .filter(file -> !own.isName())
                .map(file -> file + " was added to a partition that it had replaced");
    }
}
