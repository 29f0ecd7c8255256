package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.commit.RerunPolicy.Interrupted;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append to an object store. It first writes a record of its files, and deletes it last. The files of a record that has
 * stayed are deleted only by a write with the same {@link Digest}, or if the user says
 * so ({@link RerunPolicy}). An object store has no leases, so the earlier run may only be slow:
 *
 * <pre>
 *   the rerun   name it in the record --> if its record is there: fence it, delete its files --> commit --> delete them again --> delete its record
 *   any run     commit --> delete the record --> fail if another record names it, or if its files have gone
 * </pre>
 */
final class CommitterAppend implements CommitterWrite {
    static final String RECORD = ".evenjoin-append-";

    private static final Logger LOG = LoggerFactory.getLogger(CommitterAppend.class);

    private final CommitterOutput output;
    private final CommitterFolder folder;
    private final String jobId;
    private final List<String> names;
    private final List<FileStatus> earlierRecords;
    private final Optional<Digest> digest;
    private final Path record;
    /** The records of the runs that this one has fenced, each with the files to delete. */
    private final Map<Path, List<String>> fenced = new LinkedHashMap<>();

    /** @param earlierRecords those that existed when this job began. One that outlasts its join is an interrupted run's. */
    CommitterAppend(CommitterOutput output, String jobId, List<DataFile> written, List<FileStatus> earlierRecords)
            throws IOException {
        this.output = output;
        this.folder = output.folder();
        this.jobId = jobId;
        this.names = written.stream().map(DataFile::name).toList();
        this.earlierRecords = earlierRecords;
        this.digest = output.statement().digest().apply(List.of());
        this.record = folder.pathOf(RECORD + digest.map(Digest::text).orElse("") + "-" + jobId);
    }

    /** A record's name ends in its digest's text and its job. Versions before 0.5 have further hashes before those. */
    static String textOf(FileStatus record) {
        String[] parts = record.getPath().getName().split("-", -1);
        return parts[parts.length - 2];
    }

    @Override
    public void begin(Runnable check) throws IOException {
        check.run();
        Map<Path, Choice> actions = new LinkedHashMap<>();
        for (FileStatus earlier : earlierRecords) {
            boolean isOwn = digest.isPresent() && digest.get().hasText(textOf(earlier));
            if (isOwn || (digest.isPresent() && output.statement().reruns().mayRepeatAppend(textOf(earlier)))) {
                // Any other may be a load that is still running, which must not be fenced.
                if (isOwn || !folder.awaitEnd(earlier)) {
                    actions.put(earlier.getPath(), judge(earlier, isOwn));
                }
            } else if (folder.files().exists(earlier.getPath())) {
                LOG.warn(
                        "An earlier append was interrupted, and only some of the files that {} lists are there. Running it "
                                + "again on the same input mends that. If you have mended the folder yourself, delete that list.",
                        earlier.getPath());
            }
        }
        List<String> lines = Stream.concat(
                        names.stream(), actions.keySet().stream().map(Path::getName))
                .toList();
        do {
            folder.write(record, lines);
        } while (output.creates() && hasGivenWay(actions.keySet()));
        for (Map.Entry<Path, Choice> run : actions.entrySet()) {
            Optional<List<String>> files = folder.read(run.getKey());
            if (files.isPresent()) {
                folder.fence(CommitterFolder.jobOf(run.getKey()));
                fenced.put(run.getKey(), run.getValue() == Choice.REPLACE ? files.get() : List.of());
            }
        }
        if (output.creates() && folder.fileOfAnotherJobThan(fenced.keySet()).isPresent()) {
            folder.files().delete(record, false);
            throw taken();
        }
    }

    /** Takes its record back if others are committing, and waits for them. Each looks after it has written, so at most one goes on. */
    private boolean hasGivenWay(Set<Path> earlierRuns) throws IOException {
        List<FileStatus> others = folder.records(RECORD, CommitterOverwrite.RECORD).stream()
                .filter(other ->
                        !CommitterFolder.jobOf(other.getPath()).equals(jobId) && !earlierRuns.contains(other.getPath()))
                .toList();
        if (others.isEmpty()) {
            return false;
        }
        folder.files().delete(record, false);
        Polling.pauseAtRandom();
        for (FileStatus other : others) {
            if (!folder.awaitEnd(other)) {
                throw taken();
            }
        }
        return true;
    }

    private EvenJoinException taken() {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "Another write has created " + output + " since this one began. This one has written nothing.",
                "Write to another folder, or run the write again in the mode overwrite.");
    }

    @Override
    public boolean hasFencedOthers() {
        return !fenced.isEmpty();
    }

    @Override
    public void beforeFilesArrive() throws IOException {
        deleteReplacedFiles();
    }

    @Override
    public void afterFilesHaveArrived() throws IOException {
        deleteReplacedFiles();
        folder.delete(new ArrayList<>(fenced.keySet()));
    }

    /** Uploads can arrive in spite of a fence, and the job that has set it will delete them. */
    @Override
    public void mark() throws IOException {
        if (folder.isFenced(jobId)) {
            throw replaced();
        }
        if (!folder.isBeingReplaced()) {
            folder.mark(jobId);
        }
    }

    @Override
    public void end() throws IOException {
        folder.files().delete(record, false);
        if (isNamedByARerun() || (!names.isEmpty() && !folder.files().exists(folder.pathOf(names.get(0))))) {
            throw replaced();
        }
    }

    /** A rerun may have deleted the record before the last of this run's files arrived. */
    @Override
    public void abandon() throws IOException {
        if (!folder.files().exists(record) && !folder.arrived(jobId, names).isEmpty()) {
            folder.write(record, names);
        }
    }

    /**
     * Decides about an interrupted run, and throws if the user must choose. Its files that have not arrived are still with
     * the committer, so the run cannot be completed: its rows are either deleted or kept.
     */
    private Choice judge(FileStatus earlier, boolean isOwn) throws IOException {
        Path path = earlier.getPath();
        String job = CommitterFolder.jobOf(path);
        List<String> listed = folder.read(path).orElse(List.of());
        Set<Path> arrived = Set.copyOf(folder.arrived(job, listed));
        List<Path> incomplete = listed.stream()
                .filter(name -> CommitterFolder.isFileOf(job, name))
                .map(folder::pathOf)
                .filter(file -> !arrived.contains(file))
                .map(Path::getParent)
                .distinct()
                .toList();
        RerunPolicy policy = output.statement().reruns();
        Instant at = Instant.ofEpochMilli(earlier.getModificationTime());
        for (Path partition : incomplete) {
            if (mayBeRewritten(partition, earlier)) {
                // A missing file may never have arrived, or a compaction may have kept its rows.
                String doubt = "all files in " + partition + " were written since, so they may hold its rows";
                return policy.settle(new Interrupted(at, doubt, path.getName(), false, true), output);
            }
        }
        Interrupted run = new Interrupted(at, Interrupted.UNRECOGNISED, path.getName(), false, true);
        return arrived.isEmpty() || (isOwn && policy.mayReplace(run)) ? Choice.REPLACE : policy.settle(run, output);
    }

    /** Whether it has files, and all are younger than the record. Those of interrupted appends show that it was not. */
    private boolean mayBeRewritten(Path partition, FileStatus earlier) throws IOException {
        List<FileStatus> files = folder.list(partition).stream()
                .filter(file -> file.isFile() && MissingFileSearch.isVisible(file.getPath()))
                .toList();
        return !files.isEmpty()
                && files.stream()
                        .allMatch(file -> file.getModificationTime() > earlier.getModificationTime()
                                && earlierRecords.stream()
                                        .noneMatch(other -> CommitterFolder.isFileOf(
                                                CommitterFolder.jobOf(other.getPath()),
                                                file.getPath().getName())));
    }

    private static IOException replaced() {
        return new IOException("another write is replacing its files");
    }

    private void deleteReplacedFiles() throws IOException {
        for (Map.Entry<Path, List<String>> run : fenced.entrySet()) {
            folder.delete(folder.arrived(CommitterFolder.jobOf(run.getKey()), run.getValue()));
        }
    }

    private boolean isNamedByARerun() throws IOException {
        for (FileStatus other : folder.records(RECORD)) {
            if (folder.read(other.getPath()).orElse(List.of()).contains(record.getName())) {
                return true;
            }
        }
        return false;
    }
}
