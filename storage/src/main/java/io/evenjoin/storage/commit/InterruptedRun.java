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
import java.util.stream.Stream;

/**
 * An interrupted {@link InPlaceCommit} of the statement that is running now.
 *
 * @param own the running statement's digest, without the partitions that this run replaces
 * @param isForeign whether it is another user's, and may be forged or still running. Nothing is done to it.
 */
record InterruptedRun(
        JobFolder folder, Moves moves, Manifest manifest, Digest own, Interrupted facts, boolean isForeign) {
    /**
     * Finds the statement's interrupted runs. It first waits for those that are still moving files, since one may be
     * dead though its lease has not expired.
     */
    static List<InterruptedRun> of(Statement statement, ConcurrentWriters writers) throws IOException {
        List<JobFolder> stuck =
                writers.outlastMoves(moves -> statement.digestIfSame(moves).isPresent());
        List<InterruptedRun> runs = new ArrayList<>();
        for (JobFolder dead : Stream.concat(stuck.stream(), writers.interrupted().stream())
                .distinct()
                .toList()) {
            Optional<Moves> moves = dead.moves();
            Optional<Digest> own = moves.flatMap(statement::digestIfSame);
            Optional<Manifest> manifest = own.isPresent() ? dead.manifest() : Optional.empty();
            if (manifest.isPresent()) {
                boolean isForeign = stuck.contains(dead) || !dead.isTrusted();
                Interrupted facts = factsOf(dead, moves.get(), manifest.get(), isForeign);
                runs.add(new InterruptedRun(dead, moves.get(), manifest.get(), own.get(), facts, isForeign));
            }
        }
        return runs;
    }

    private static Interrupted factsOf(JobFolder dead, Moves moves, Manifest manifest, boolean isForeign)
            throws IOException {
        return new Interrupted(
                moves.statement(),
                moves.form(),
                moves.inputs(),
                Instant.parse(manifest.committedAt()),
                isForeign && dead.store().exists(dead.result())
                        ? dead.result() + "/" + Manifest.FILE_NAME
                        : dead.manifestFile(),
                !isForeign && dead.isAsItWasLeft(moves, manifest),
                !isForeign && !moves.replacesPartitions());
    }

    /**
     * Decides what to do about this interrupted append: from the plan if possible, or else by comparing its rows with
     * the files that the running job has staged.
     */
    Action judge(RerunPolicy policy, JobFolder other, List<DataFile> othersFiles) throws IOException {
        Action action = policy.byPlan(own, facts);
        if (action != Action.AMBIGUOUS || isForeign) {
            return action;
        }
        return policy.byRows(
                own,
                facts,
                new RowComparison.Files(
                        existing(""),
                        existing(folder.fenced() + JobFolder.RESULT + "/"),
                        othersFiles.stream()
                                .map(file -> other.result() + "/" + file.name())
                                .toList()));
    }

    /** Deletes the files that have arrived, and the record. */
    void undo() throws IOException {
        new AppendedFiles(folder.store(), manifest.files()).delete(manifest.jobId());
        folder.remove();
    }

    /** Deletes the record alone. */
    void forget() throws IOException {
        if (!isForeign) {
            folder.store().delete(folder.manifestFile());
            folder.remove();
        }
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
