package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Concurrently;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** The folder that a {@link RunRecord} is about, and what it shows of each entry. */
record RunTarget(Configuration hadoop, Path root) {
    private static final String RECEIPT = ".evenjoin-";

    /** Whether the folder is gone, and not only set aside by an overwrite. */
    boolean isMissing() throws IOException {
        if (!folder().files().exists(root) && !isOnObjectStore()) {
            output().recover();
        }
        return !folder().files().exists(root);
    }

    boolean isOnObjectStore() throws IOException {
        return !FolderOutput.supports(hadoop, root);
    }

    /** Those of the entry's files that are not in place. */
    List<String> missingFiles(RunEntry entry) throws IOException {
        CommitterFolder folder = folder();
        return Concurrently.map(
                        entry.files(),
                        name -> folder.files().exists(folder.pathOf(name)) ? List.<String>of() : List.of(name))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Whether the folders that the entry has replaced hold all its files, and no others. */
    boolean holdsOnly(RunEntry entry) throws IOException {
        return otherFileIn(entry.replaced(), Set.copyOf(entry.files())).isEmpty()
                && missingFiles(entry).isEmpty();
    }

    /** Whether a file of the entry is in place. One without files shows by what it has replaced. */
    boolean shows(RunEntry entry) throws IOException {
        return entry.files().isEmpty()
                ? entry.isDone() && !entry.isCleared() && !entry.replaced().isEmpty()
                : missingFiles(entry).size() < entry.files().size();
    }

    Optional<String> otherFileIn(List<String> folders, Set<String> known) throws IOException {
        for (String folder : folders) {
            Optional<String> other = folder().firstFile(folder, name -> !known.contains(name));
            if (other.isPresent()) {
                return other;
            }
        }
        return Optional.empty();
    }

    /**
     * See {@link RunEntry#witness}.
     *
     * @param emptied the folders that a write without files replaces. Only a file in them shows whether it has happened.
     */
    String witness(List<String> emptied) throws IOException {
        Optional<String> file =
                otherFileIn(Stream.concat(emptied.stream(), Stream.of("")).toList(), Set.of());
        return file.isPresent() ? describe(file.get()) : "";
    }

    /**
     * For an entry of which the folder shows neither a file nor an interrupted commit: whether that proves that its
     * rows are not there. A rewrite of the whole folder would have removed both, and may have kept the rows.
     */
    boolean cannotHoldRowsOf(RunEntry entry) throws IOException {
        String witness = entry.witness();
        return (!witness.isEmpty()
                        && describe(witness.substring(witness.indexOf(' ') + 1)).equals(witness))
                || witness(List.of()).isEmpty();
    }

    /** Whether the entry's commit of many steps has begun to change the folder, and has not ended. */
    boolean isInterrupted(RunEntry entry) throws IOException {
        if (isOnObjectStore()) {
            return folder().records(CommitterAppend.RECORD, CommitterOverwrite.RECORD, PendingMarker.PREFIX).stream()
                    .anyMatch(record -> record.getPath().getName().contains(entry.job()));
        }
        new DeadJobCleaner(inside().store()).cleanUp();
        return !inside().writers()
                .matching(job -> job.moves().isPresent()
                        && job.manifest().map(Manifest::jobId).equals(Optional.of(entry.job())))
                .isEmpty();
    }

    /**
     * Waits until the job of an entry that is not done has ended or counts as dead, and then fences it.
     *
     * @param waitsOnStore false for the earlier try of the caller's own statement. An object store has no leases, and a
     *     retry takes that try for dead at once.
     * @return false if the job has closed or withdrawn its entry, and may be alive to add it again
     */
    boolean outlast(RunEntry entry, RunRecord record, boolean waitsOnStore) throws IOException {
        if (isOnObjectStore()) {
            Optional<Path> file = record.fileOf(entry);
            for (FileStatus open : file.isPresent() ? folder().list(file.get()) : List.<FileStatus>of()) {
                if (!waitsOnStore || !folder().awaitEnd(open)) {
                    folder().fence(entry.job());
                    return true;
                }
            }
            return false;
        }
        // In this order, since a staging directory may move inside.
        for (FolderOutput output : List.of(output(), inside())) {
            JobFolder job = new JobFolder(output.store(), output.name(), entry.job());
            ConcurrentWriters.JobPredicate isOpen = other -> other.equals(job)
                    && job.store().exists(job.staging())
                    && record.fileOf(entry).isPresent();
            if (isOpen.test(job) && !output.writers().outlast(isOpen).isEmpty()) {
                throw new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "Another user's job with the same run id is stuck in its commit to " + root + ".",
                        "Let it finish. If it has died, that user must write here first.");
            }
            if (job.store().exists(job.staging()) && job.isTrusted()) {
                return false;
            }
        }
        return true;
    }

    /** Takes the last steps of a job whose files are all in place. It does no harm if that job is still alive. */
    void endCommitOnObjectStore(RunEntry entry) throws IOException {
        CommitterFolder folder = folder();
        List<Path> records = folder.records(CommitterAppend.RECORD, CommitterOverwrite.RECORD).stream()
                .map(FileStatus::getPath)
                .filter(record -> CommitterFolder.jobOf(record).equals(entry.job()))
                .toList();
        folder.delete(records);
        if (!records.isEmpty() && !folder.isBeingReplaced()) {
            folder.write(folder.pathOf(StagedResult.SUCCESS_MARKER), List.of());
        }
    }

    /** Does for a skipped write what any other job does at its start. */
    void removeDeadJobs() throws IOException {
        if (!isOnObjectStore()) {
            new DeadJobCleaner(output().store()).cleanUp();
            new DeadJobCleaner(inside().store()).cleanUp();
        }
    }

    /** A job may have died after it renamed its result into place, and before it forced that to disk. */
    void force() throws IOException {
        if (!isOnObjectStore()) {
            output().store().force("");
        }
    }

    /**
     * The writes of this shape that version 0.3 has recorded. It kept an id in the manifest of a whole result, and for
     * any other write in the name of a file that lists the written ones.
     */
    List<RunEntry> entriesOfVersion03(String shape) throws IOException {
        List<RunEntry> found = new ArrayList<>();
        for (FileStatus receipt : folder().records(RECEIPT + shape)) {
            String name = receipt.getPath().getName();
            folder().read(receipt.getPath())
                    .ifPresent(
                            files -> found.add(old(name, name.substring(RECEIPT.length()), shape, files, List.of())));
        }
        Optional<Manifest> whole = isOnObjectStore() ? Optional.empty() : output().manifest();
        String id = whole.filter(result -> result.revision() <= 2)
                .map(result -> result.options().get(JobDescription.RUN_ID))
                .orElse("");
        if (id.startsWith(shape)) {
            force();
            List<String> files =
                    whole.orElseThrow().files().stream().map(DataFile::name).toList();
            found.add(0, old(Manifest.FILE_NAME, id, shape, files, List.of("")));
        }
        return found;
    }

    /** In place of a job, it has the name of the file that records it. */
    private static RunEntry old(String file, String id, String shape, List<String> files, List<String> replaced) {
        return new RunEntry(
                file,
                0,
                new StatementKey(id, id, shape, shape, ""),
                RunSources.UNKNOWN,
                files,
                replaced,
                "",
                false,
                true,
                false);
    }

    private String describe(String file) throws IOException {
        try {
            return folder().files().getFileStatus(folder().pathOf(file)).getModificationTime() + " " + file;
        } catch (FileNotFoundException gone) {
            return "";
        }
    }

    CommitterFolder folder() throws IOException {
        return new CommitterFolder(root.getFileSystem(hadoop), root);
    }

    private FolderOutput output() {
        return FolderOutput.of(hadoop, root.toString());
    }

    private FolderOutput inside() {
        return InPlaceOutput.withoutStatement(hadoop, root.toString()).stagingOutput();
    }
}
