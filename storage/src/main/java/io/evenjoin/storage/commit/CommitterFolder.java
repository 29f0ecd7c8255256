package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.StagedResult.SUCCESS_MARKER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * The folder of a {@link CommitterCommit}, and the records that jobs keep at its top while they commit. A record is a list
 * of lines, and its name ends in its job's id.
 */
record CommitterFolder(FileSystem files, Path root) {
    private static final Pattern WORK_FOLDER =
            Pattern.compile("_temporary(-[0-9a-f]{16})?|__magic.*|\\.(spark|hive)-staging.*");
    private static final String MAGIC_FOLDER = "__magic_job-";
    private static final Pattern OUR_FILE = Pattern.compile("part-.*-\\d+-([0-9a-f]{16})([-_.].*)?");

    /** A Hadoop setting that shortens the wait for another job's commit, for tests. */
    static final String PATIENCE = "evenjoin.commit.patience";

    static Duration patience(Configuration hadoop) {
        return Duration.ofMillis(hadoop.getTimeDuration(PATIENCE, Store.LEASE_TIMEOUT.toMillis(), MILLISECONDS));
    }

    /** The id of the job that wrote a data file, if that was one of ours. */
    static Optional<String> writerOf(Path file) {
        Matcher name = OUR_FILE.matcher(file.getName());
        return name.matches() ? Optional.of(name.group(1)) : Optional.empty();
    }

    /** Whether a committer keeps unfinished files in a folder of this name. */
    static boolean isWorkFolder(String name) {
        return WORK_FOLDER.matcher(name).matches();
    }

    static String jobOf(Path record) {
        return record.getName().substring(record.getName().lastIndexOf('-') + 1);
    }

    static boolean isFileOf(String jobId, String name) {
        return name.endsWith("-" + jobId + ".parquet");
    }

    Path pathOf(String name) {
        return Location.child(root, name);
    }

    List<FileStatus> list(Path folder) throws IOException {
        try {
            return List.of(files.listStatus(folder));
        } catch (FileNotFoundException absent) {
            return List.of();
        }
    }

    /** Searches the files that readers see in a partition folder, or in the whole folder for "". */
    Optional<String> firstFile(String within, Predicate<String> test) throws IOException {
        for (FileStatus entry : visibleIn(within)) {
            String name =
                    (within.isEmpty() ? "" : within + "/") + entry.getPath().getName();
            Optional<String> found = entry.isDirectory()
                    ? firstFile(name, test)
                    : Optional.of(name).filter(test);
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** A partition that the user may not list is none that the user writes. */
    List<FileStatus> visibleIn(String within) throws IOException {
        try {
            return list(pathOf(within)).stream()
                    .filter(entry -> MissingFileSearch.isVisible(entry.getPath()))
                    .toList();
        } catch (AccessDeniedException | AccessControlException denied) {
            return List.of();
        }
    }

    /** A file that readers see, and that is of none of the jobs with these records. */
    Optional<String> fileOfAnotherJobThan(Collection<Path> records) throws IOException {
        return firstFile("", file -> records.stream().noneMatch(record -> isFileOf(jobOf(record), file)));
    }

    /** Whether it exists only through jobs of ours that have not finished, and that replace nothing. */
    boolean isUnfinished() throws IOException {
        List<Path> appends = recordsOfOthers("", CommitterAppend.RECORD);
        boolean hasJobs = !appends.isEmpty()
                || list(root).stream()
                        .anyMatch(entry -> entry.getPath()
                                .getName()
                                .matches("_temporary-[0-9a-f]{16}|" + MAGIC_FOLDER + "[0-9a-f]{16}"));
        return hasJobs
                && records(SUCCESS_MARKER, CommitterOverwrite.RECORD).isEmpty()
                && fileOfAnotherJobThan(appends).isEmpty();
    }

    List<FileStatus> records(String... prefixes) throws IOException {
        return list(root).stream()
                .filter(file ->
                        List.of(prefixes).stream().anyMatch(file.getPath().getName()::startsWith))
                .toList();
    }

    /**
     * Waits for the record to go, and returns whether it has. A store has no leases, so a job counts as dead once its record
     * is old. That decides how long others wait, and nothing else.
     */
    boolean awaitEnd(FileStatus record) throws IOException {
        long ageMillis = Math.max(0, System.currentTimeMillis() - record.getModificationTime());
        Polling polling = new Polling(patience(files.getConf()).minusMillis(ageMillis));
        while (files.exists(record.getPath())) {
            if (!polling.pause()) {
                return false;
            }
        }
        return true;
    }

    /** Empty if the record has gone. */
    Optional<List<String>> read(Path record) throws IOException {
        try (InputStream lines = files.open(record)) {
            return Optional.of(new String(lines.readAllBytes(), UTF_8).lines().toList());
        } catch (FileNotFoundException gone) {
            return Optional.empty();
        }
    }

    void write(Path record, List<String> lines) throws IOException {
        try (OutputStream file = files.create(record)) {
            file.write(String.join("\n", lines).getBytes(UTF_8));
        }
    }

    /** Those of these files that exist. For safety it ignores any whose name lacks the job's id. */
    List<Path> arrived(String jobId, List<String> names) throws IOException {
        List<Path> own = names.stream()
                .filter(name -> isFileOf(jobId, name))
                .map(this::pathOf)
                .toList();
        return Concurrently.map(own, file -> files.exists(file) ? List.of(file) : List.<Path>of()).stream()
                .flatMap(List::stream)
                .toList();
    }

    void delete(List<Path> paths) throws IOException {
        Concurrently.change(paths, path -> files.delete(path, false));
    }

    /**
     * Writes a file of a fixed name, such as {@code _SUCCESS}, to the job's work folder. Call it before the job writes its
     * record, so that any {@link #fence} deletes the file.
     */
    void stage(String jobId, String name, byte[] content) throws IOException {
        try (OutputStream file = files.create(staged(jobId, name))) {
            file.write(content);
        }
    }

    /**
     * Moves a staged file into the folder. A store copies it from its source, so however late the request arrives, it fails
     * once the job is fenced. A plain write would not.
     */
    boolean moveIn(String jobId, String name) throws IOException {
        try {
            return files.rename(staged(jobId, name), pathOf(name));
        } catch (FileNotFoundException | FileAlreadyExistsException fencedOrTaken) {
            return false;
        }
    }

    /** Sets {@code _SUCCESS} unless the job is fenced. Returns whether the folder has it. */
    boolean mark(String jobId) throws IOException {
        Path marker = pathOf(SUCCESS_MARKER);
        return files.exists(marker) || moveIn(jobId, SUCCESS_MARKER) || files.exists(marker);
    }

    /** Whether an overwrite of the whole folder is under way, or was interrupted. */
    boolean isBeingReplaced() throws IOException {
        for (FileStatus record : records(CommitterOverwrite.RECORD)) {
            if (read(record.getPath()).orElse(List.of()).contains("/")) {
                return true;
            }
        }
        return false;
    }

    /** Valid from when the job has staged its marker until it moves that in. */
    boolean isFenced(String jobId) throws IOException {
        return !files.exists(staged(jobId, SUCCESS_MARKER));
    }

    /**
     * Deletes the files that a job has not moved in yet, so that it never will. S3's magic committer has uploads instead.
     * This deletes their lists, but the job may have read those. So a job lists the other's files again after its own
     * commit, once it has aborted all uploads.
     */
    void fence(String jobId) throws IOException {
        deleteWorkFolder(jobId);
        files.delete(pathOf(MAGIC_FOLDER + jobId), true);
    }

    void deleteWorkFolder(String jobId) throws IOException {
        files.delete(PrivateFolderCommitter.jobFolder(root, jobId), true);
    }

    /** The records of the other jobs that are committing, or were interrupted. */
    List<Path> recordsOfOthers(String jobId, String... prefixes) throws IOException {
        return records(prefixes).stream()
                .map(FileStatus::getPath)
                .filter(record -> !jobOf(record).equals(jobId))
                .toList();
    }

    /** Whether another job may have uploads here. A dead one looks the same. */
    boolean hasJobsBeside(String jobId) throws IOException {
        return !recordsOfOthers(jobId, CommitterAppend.RECORD, CommitterOverwrite.RECORD, MAGIC_FOLDER)
                .isEmpty();
    }

    private Path staged(String jobId, String name) {
        return new Path(PrivateFolderCommitter.jobFolder(root, jobId), name);
    }
}
