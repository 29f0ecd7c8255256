package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.security.AccessControlException;

/**
 * The other jobs that write the same output folder, OUT. An overwrite renames OUT away and then renames its result to
 * OUT; the time between the two is its <i>swap window</i>. No file system has a conditional rename, so a delayed rename
 * could move a newer result away, or publish into another job's swap window. These steps prevent both:
 *
 * <pre>
 *   if OUT exists                                   if OUT is absent
 *   1 create aside/                                 1 mark this job as in a swap window
 *   2 list the jobs in a swap window                2 fence the other overwrites
 *   3 check that OUT is unchanged                   3 give up if one has set a newer result aside
 *   4 remove the listed jobs, which have lost
 *   5 rename OUT to aside/previous/
 *   6 fence the other overwrites
 * </pre>
 *
 * <p>Each job announces itself before it reads the others' state. So for a job that is about to publish, any other
 * job's rename of OUT either fails at the fence, or has happened and is seen, or comes from a job that saw this one in
 * the swap window and removed it.
 */
record ConcurrentWriters(JobFolder own) {
    interface JobPredicate {
        boolean test(JobFolder writer) throws IOException;
    }

    List<JobFolder> inSwapWindow() throws IOException {
        return filter(all(), JobFolder::isInSwapWindow);
    }

    /** Fails every other job's pending rename of OUT, so that it must check OUT again first. */
    void fenceOverwrites() throws IOException {
        filter(filter(all(), JobFolder::isTrusted), writer -> {
            writer.fenceSetAside();
            return true;
        });
    }

    /** Removes the staging directories of jobs that have lost, so that they can rename nothing. */
    void remove(List<JobFolder> losers) throws IOException {
        filter(filter(losers, JobFolder::isTrusted), loser -> {
            loser.remove();
            return true;
        });
    }

    /** The result that a job in its swap window has set aside. */
    Optional<ExistingOutput> setAside() throws IOException {
        try {
            List<JobFolder> found = filter(inSwapWindow(), JobFolder::holdsPrevious);
            return found.isEmpty() ? Optional.empty() : found.get(0).setAside();
        } catch (AccessDeniedException | AccessControlException denied) {
            // No job of this user's has set anything aside where it may not look.
            return Optional.empty();
        }
    }

    /** Whether OUT is missing only because a result that came after the given one is being overwritten. */
    boolean haveSetAsideOtherThan(Optional<ExistingOutput> replaced) throws IOException {
        return !filter(
                        inSwapWindow(),
                        writer -> writer.setAside()
                                .filter(setAside -> !replaced.equals(Optional.of(setAside)))
                                .isPresent())
                .isEmpty();
    }

    /** Waits for the jobs that are replacing partitions, except those that no clean-up of ours would ever end. */
    void awaitReplacements() throws IOException {
        await(other -> other.isTrusted()
                && other.runningMoves().filter(Moves::replacesPartitions).isPresent());
    }

    /**
     * Waits for the jobs whose running moves pass the test, and removes those that take longer than a lease. One of them
     * may be dead, though its lease has not expired yet. Returns those that are another user's, and cannot be fenced.
     */
    List<JobFolder> outlastMoves(Predicate<Moves> such) throws IOException {
        return outlast(other -> other.runningMoves().filter(such).isPresent());
    }

    /** Waits for the same jobs, but only for as long as it takes to see that they are alive. */
    void awaitMoves(Predicate<Moves> such) throws IOException {
        await(other -> other.runningMoves().filter(such).isPresent());
    }

    /** The jobs that are replacing a partition which these moves change, or are changing one which they replace. */
    List<JobFolder> overlapping(Moves moves, List<DataFile> files) throws IOException {
        return filter(all(), other -> overlaps(other, moves, files));
    }

    /**
     * Waits for the {@link #overlapping} jobs, and removes those that take longer than a lease. Throws if one of them is
     * another user's, and cannot be fenced.
     */
    void outlastOverlapping(Moves moves, List<DataFile> files) throws IOException {
        List<JobFolder> stuck = outlast(other -> overlaps(other, moves, files));
        if (!stuck.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "Another user's job, " + stuck.get(0).jobId()
                            + ", is stuck halfway through changing the same partition of "
                            + own.store().root() + ".",
                    "Let it finish. If it has died, that user must write here first.");
        }
    }

    private static boolean overlaps(JobFolder other, Moves moves, List<DataFile> files) throws IOException {
        Optional<Moves> theirs = other.runningMoves();
        if (theirs.isEmpty()) {
            return false;
        }
        return theirs.get().overlaps(moves, files)
                || (moves.replacesPartitions()
                        && moves.overlaps(
                                theirs.get(),
                                other.manifest().map(Manifest::files).orElse(List.of())));
    }

    /** Waits for the jobs that pass the test, removes those that take longer than a lease, and returns any that remain. */
    List<JobFolder> outlast(JobPredicate isMoving) throws IOException {
        List<JobFolder> slow = await(isMoving);
        remove(slow);
        return filter(slow, isMoving);
    }

    private List<JobFolder> await(JobPredicate isMoving) throws IOException {
        List<JobFolder> moving = filter(all(), isMoving);
        Polling polling = new Polling(own.store().patience());
        while (!moving.isEmpty() && polling.pause()) {
            new DeadJobCleaner(own.store()).cleanUp();
            moving = filter(moving, isMoving);
        }
        return moving;
    }

    /** The jobs, alive or dead, that have begun to replace partitions and have not finished. */
    List<JobFolder> replacingPartitions() throws IOException {
        return filter(
                all(), other -> other.moves().filter(Moves::replacesPartitions).isPresent());
    }

    /** The jobs that pass a test, without those that may be another user's forgery. */
    List<JobFolder> trusted(JobPredicate test) throws IOException {
        return filter(all(), other -> other.isTrusted() && test.test(other));
    }

    List<JobFolder> matching(JobPredicate test) throws IOException {
        return filter(all(), test);
    }

    List<JobFolder> interrupted() throws IOException {
        return filter(all(), JobFolder::isInterrupted);
    }

    /** The old files of a dead job, if they cannot go back to their place; see {@link JobFolder#displaced}. */
    Optional<String> displaced() throws IOException {
        try {
            new DeadJobCleaner(own.store()).cleanUp();
            List<JobFolder> found = filter(all(), job -> job.displaced().isPresent());
            return found.isEmpty() ? Optional.empty() : found.get(0).displaced();
        } catch (AccessDeniedException | AccessControlException denied) {
            // No job of this user's has set anything aside where it may not look.
            return Optional.empty();
        }
    }

    private List<JobFolder> all() throws IOException {
        return new DeadJobCleaner(own.store())
                .folders().stream()
                        .filter(folder -> folder.out().equals(own.out()) && !folder.equals(own))
                        .toList();
    }

    private static List<JobFolder> filter(List<JobFolder> writers, JobPredicate predicate) throws IOException {
        List<JobFolder> found = new ArrayList<>();
        for (JobFolder writer : writers) {
            try {
                if (predicate.test(writer)) {
                    found.add(writer);
                }
            } catch (AccessDeniedException | AccessControlException denied) {
                // Another user's job cannot be fenced. If it sets the wrong result aside, it moves it back.
            }
        }
        return found;
    }
}
