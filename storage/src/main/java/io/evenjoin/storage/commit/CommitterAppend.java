package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RerunPolicy.Action;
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
 * stayed are deleted only by a run of the same statement whose plan shows that it gives the same rows, or if the user says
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
        String hashes = digest.map(own -> own.form() + "-" + own.shape() + "-" + own.text())
                .orElse("-");
        this.record = folder.pathOf(RECORD + hashes + "-" + jobId);
    }

    /** Whether the record may be that of a run of the statement. */
    static boolean isOf(Digest statement, FileStatus record) {
        String hashes = record.getPath().getName().substring(RECORD.length());
        return hashes.startsWith(statement.form() + "-") || hashes.contains("-" + statement.shape() + "-");
    }

    @Override
    public void begin(Runnable check) throws IOException {
        check.run();
        Map<Path, Action> actions = new LinkedHashMap<>();
        for (FileStatus earlier : earlierRecords) {
            if (digest.isPresent()
                    && (isOf(digest.get(), earlier) || cannotTellFrom(output.statement(), digest.get(), earlier))) {
                if (!endsByItself(earlier, digest.get())) {
                    actions.put(earlier.getPath(), judge(earlier, digest.get()));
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
        for (Map.Entry<Path, Action> run : actions.entrySet()) {
            Optional<List<String>> files = folder.read(run.getKey());
            if (files.isPresent()) {
                folder.fence(CommitterFolder.jobOf(run.getKey()));
                fenced.put(run.getKey(), run.getValue() == Action.REPLACE ? files.get() : List.of());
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

    /** A record's name has the form, the shape unless version 0.2 wrote it, the text and the job. */
    static boolean cannotTellFrom(Statement statement, Digest own, FileStatus earlier) {
        String[] parts = earlier.getPath().getName().substring(RECORD.length()).split("-", -1);
        String text = parts.length < 2 ? "" : parts[parts.length - 2];
        return statement.reruns().cannotTellFrom(own, parts.length == 4 ? parts[1] : null, text, List.of());
    }

    /**
     * Waits for a run with other constants. That is most often another load, such as another day's, which must neither be
     * fenced nor be taken for interrupted. On HDFS an append waits for it too.
     */
    private boolean endsByItself(FileStatus earlier, Digest own) throws IOException {
        return !earlier.getPath().getName().startsWith(RECORD + own.form() + "-") && folder.awaitEnd(earlier);
    }

    /**
     * Decides about an interrupted run, and throws if the user must choose. Its files that have not arrived are still with
     * the committer, so the run can be neither completed nor compared: its rows are either deleted or kept.
     */
    private Action judge(FileStatus earlier, Digest own) throws IOException {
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
        for (Path partition : incomplete) {
            if (mayBeRewritten(partition, earlier)) {
                return overRewrite(partition, path);
            }
        }
        if (arrived.isEmpty()) {
            return Action.REPLACE;
        }
        String[] parts = path.getName().split("-", -1);
        Instant at = Instant.ofEpochMilli(earlier.getModificationTime());
        Interrupted run = new Interrupted(parts[parts.length - 2], "", "", at, path.getName(), false, true);
        RerunPolicy policy = output.statement().reruns();
        return policy.settle(policy.byPlan(own, run), run, output);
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

    /** A missing file may never have arrived, or a compaction may have kept its rows, which no rerun could then delete. */
    private Action overRewrite(Path partition, Path list) {
        return switch (output.statement().reruns().choice()) {
            case REPLACE -> Action.REPLACE;
            case KEEP -> Action.KEEP;
            case FAIL, COMPLETE ->
                throw new EvenJoinException(
                        ErrorCode.AMBIGUOUS_RERUN,
                        "An append like this one was interrupted, and all files in " + partition
                                + " were written since, so they " + "may hold its rows. " + list
                                + " lists its files. This run has written nothing.",
                        "If this is its rerun and nothing has compacted that folder, run it once with "
                                + RerunPolicy.SETTING
                                + " set to replace. After a compaction, append only the missing rows. For those, or a new load, set that to keep.");
        };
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
