package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** The folder that a {@link RunRecord} is about, and what it and its jobs' folders show of each entry. */
record RunTarget(Configuration hadoop, Path root) {

    /** Does what any other job does at its start: puts back what dead jobs have set aside, and removes their folders. */
    void recover() throws IOException {
        output().recover();
        for (FolderOutput place : places()) {
            new DeadJobCleaner(place.store()).cleanUp();
        }
    }

    /** One of the entry's files that is not in place. */
    Optional<String> missingFile(RunEntry entry) throws IOException {
        CommitterFolder folder = folder();
        return Concurrently.map(
                        entry.files(),
                        name -> folder.files().exists(folder.pathOf(name))
                                ? Optional.<String>empty()
                                : Optional.of(name))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Whether all the entry's files are in place. One without files shows by the folders that it has emptied. */
    boolean shows(RunEntry entry) throws IOException {
        for (String emptied : entry.files().isEmpty() ? entry.replaced() : List.<String>of()) {
            if (folder().firstFile(emptied, any -> true).isPresent()) {
                return false;
            }
        }
        return missingFile(entry).isEmpty();
    }

    /** Whether the entry's commit of many steps has begun to change the folder, and has not ended. */
    boolean isInterrupted(RunEntry entry) throws IOException {
        return !inside().writers()
                .matching(job -> job.moves().isPresent()
                        && job.manifest().map(Manifest::jobId).equals(Optional.of(entry.job())))
                .isEmpty();
    }

    /** The names of the writes whose commits of many steps have begun, and have not ended. */
    List<String> namesOfMoves() throws IOException {
        List<String> names = new ArrayList<>();
        for (JobFolder job : inside().writers().matching(any -> true)) {
            job.moves().map(Moves::statement).ifPresent(names::add);
        }
        return names;
    }

    /**
     * Waits until the job of an open entry has ended or counts as dead, and then fences it.
     *
     * @return false if the job has closed or withdrawn its entry, and may be alive to add it again
     */
    boolean outlast(RunEntry entry, RunRecord record) throws IOException {
        for (FolderOutput output : places()) {
            JobFolder job = new JobFolder(output.store(), output.name(), entry.job());
            ConcurrentWriters.JobPredicate isOpen =
                    other -> other.equals(job) && job.store().exists(job.staging()) && record.isOpen(entry);
            if (isOpen.test(job) && !output.writers().outlast(isOpen).isEmpty()) {
                throw new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "Another user's job with the same run id is stuck in its commit to " + root + ".",
                        "Let it finish. If it has died, that user must write here first.");
            }
            if (job.store().exists(job.staging()) && job.isTrusted()) {
                return false;
            }
            // Whoever has fenced it may still be cleaning up.
            if (job.store().exists(job.fenced()) && job.isTrusted()) {
                job.remove();
            }
        }
        return true;
    }

    List<VoidJob> voidJobs() throws IOException {
        List<VoidJob> found = new ArrayList<>();
        for (FolderOutput place : places()) {
            found.addAll(VoidJob.in(place.store(), place.name()));
        }
        return found;
    }

    /** A job may have died after it renamed its result into place, and before it forced that to disk. */
    void force() throws IOException {
        output().store().force("");
    }

    CommitterFolder folder() throws IOException {
        return new CommitterFolder(root.getFileSystem(hadoop), root);
    }

    FolderOutput output() {
        return FolderOutput.of(hadoop, root.toString());
    }

    private FolderOutput inside() {
        return InPlaceOutput.withoutStatement(hadoop, root.toString()).stagingOutput();
    }

    /** Where jobs have their folders. In this order, since that of a {@link FirstCommit} may move inside. */
    private List<FolderOutput> places() {
        return List.of(output(), inside());
    }
}
