package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * An overwrite of a folder on an object store, or of some of its partitions. There are no leases, so nothing tells a slow
 * job from a dead one, and a lock could never be taken back. Instead the later job fences the earlier one. Their
 * ranks, and then their ids, say which is the later, so two never fence each other.
 *
 * <pre>
 *   write the record --> fence the jobs whose records overlap --> list the old files --> the new files arrive
 *     --> list again --> check that it is not fenced --> delete the old files, and those of the fenced jobs --> _SUCCESS
 * </pre>
 *
 * <p>Each job writes its record before it looks for others, and fencing a job deletes its work folder. So of two that
 * commit at once, at most one gets as far as deleting the other's files. A job that finds itself fenced, or finds new files
 * of an unknown writer, deletes its own instead. A rerun takes all that it finds for old files. A record stays for as long
 * as its folders may hold a mix, and no other job sets {@code _SUCCESS} on that.
 */
final class CommitterOverwrite implements CommitterWrite {
    /** Starts the name of an {@link OverwriteRecord}. */
    static final String RECORD = ".evenjoin-overwrite-";

    private final CommitterFolder folder;
    private final String jobId;
    private final List<DataFile> written;
    private final List<String> replaced;
    private final Optional<Statement.Digest> digest;
    private final Path record;
    private final Set<String> fenced = new HashSet<>();
    /** The records of the fenced overwrites whose folders this one replaces, all of them. */
    private final List<Path> superseded = new ArrayList<>();

    private long rank = 1;
    private Set<Path> old = Set.of();
    private Progress progress = Progress.BEGUN;

    private enum Progress {
        BEGUN,
        ADDING,
        DELETING,
        WHOLE
    }

    CommitterOverwrite(
            CommitterFolder folder,
            String jobId,
            List<DataFile> written,
            List<String> replaced,
            Optional<Statement.Digest> digest) {
        this.digest = digest;
        this.folder = folder;
        this.jobId = jobId;
        this.written = written;
        this.replaced = replaced;
        this.record = folder.pathOf(RECORD + jobId);
    }

    @Override
    public void begin(Runnable check) throws IOException {
        for (Path other : folder.recordsOfOthers(jobId, RECORD)) {
            rank = Math.max(rank, read(other).rank() + 1);
        }
        List<String> paths =
                Stream.concat(prefixes().stream(), names().stream()).toList();
        folder.write(record, OverwriteRecord.of(paths, rank, digest).lines());
        fenceOthers();
        old = listFiles();
        // An append that has begun during the listing must not succeed with the files that the listing has missed.
        fenceOthers();
        check.run();
        requireNotFenced();
    }

    @Override
    public boolean hasFencedOthers() {
        return !fenced.isEmpty();
    }

    /** Deletes only a marker that it has seen. One that has come since is that of a job that has overtaken this one. */
    @Override
    public void beforeFilesArrive() throws IOException {
        progress = Progress.ADDING;
        folder.delete(old.stream().filter(this::isSuccessMarker).toList());
    }

    @Override
    public void afterFilesHaveArrived() throws IOException {
        List<Path> files = new ArrayList<>();
        List<Path> folders = new ArrayList<>();
        for (FileStatus entry : listReplaced()) {
            Path path = entry.getPath();
            if (entry.isDirectory()) {
                folders.add(path);
            } else if ((old.contains(path) && !isSuccessMarker(path)) || isOfAFencedJob(path)) {
                files.add(path);
            } else if (!CommitterFolder.isFileOf(jobId, path.getName()) && isVisible(path)) {
                throw new IOException("another write has added " + path + " meanwhile");
            }
        }
        requireNotFenced();
        progress = Progress.DELETING;
        folder.delete(files);
        deleteEmptied(folders);
        folder.delete(superseded);
        progress = Progress.WHOLE;
    }

    @Override
    public void mark() throws IOException {
        requireNotFenced();
        if ((replaced.contains("") || !folder.isBeingReplaced()) && !folder.mark(jobId)) {
            throw overtaken();
        }
    }

    @Override
    public void end() throws IOException {
        folder.files().delete(record, false);
    }

    @Override
    public void abandon() throws IOException {
        if (progress == Progress.ADDING) {
            folder.delete(folder.arrived(jobId, names()));
        }
        // Once old files are gone, the record must stay for a rerun that reads the folder.
        if (progress == Progress.BEGUN || progress == Progress.ADDING) {
            end();
        }
        if (progress == Progress.ADDING && old.stream().anyMatch(this::isSuccessMarker)) {
            markAgain();
        }
    }

    /**
     * Takes back the deletion of {@code _SUCCESS}, which may even have arrived after a later job had set its own. It writes
     * its record again, so that an overwrite which begins now fences it.
     */
    private void markAgain() throws IOException {
        for (FileStatus other : folder.records(RECORD)) {
            if (!folder.awaitEnd(other)) {
                return;
            }
        }
        folder.stage(jobId, StagedResult.SUCCESS_MARKER, new byte[0]);
        folder.write(record, prefixes());
        if (folder.records(RECORD).stream().map(FileStatus::getPath).toList().equals(List.of(record)) && isWhole()) {
            folder.mark(jobId);
        }
        folder.deleteWorkFolder(jobId);
        end();
    }

    /** Whether it finds the old files, or those of later jobs of ours. Spark's own overwrite has no record that would tell. */
    private boolean isWhole() throws IOException {
        Set<Path> now =
                listFiles().stream().filter(CommitterOverwrite::isVisible).collect(toSet());
        List<Path> added = now.stream().filter(file -> !old.contains(file)).toList();
        return added.isEmpty()
                ? old.stream().filter(CommitterOverwrite::isVisible).allMatch(now::contains)
                : added.stream().allMatch(file -> CommitterFolder.writerOf(file).isPresent());
    }

    /** An append's record has only the names of its files. A job that is fenced itself spares the winner. */
    private void fenceOthers() throws IOException {
        List<String> own = prefixes();
        for (Path other : folder.recordsOfOthers(jobId, RECORD, CommitterAppend.RECORD)) {
            String job = CommitterFolder.jobOf(other);
            OverwriteRecord theirs = read(other);
            List<String> lines = theirs.paths();
            boolean overlaps = replaced.contains("")
                    || lines.stream()
                            .anyMatch(line ->
                                    own.stream().anyMatch(path -> line.startsWith(path) || path.startsWith(line)));
            if (overlaps && !fenced.contains(job)) {
                if (theirs.rank() > rank || (theirs.rank() == rank && job.compareTo(jobId) > 0)) {
                    throw overtaken();
                }
                requireNotFenced();
                folder.fence(job);
                fenced.add(job);
                if (other.getName().startsWith(RECORD)
                        && lines.stream().allMatch(line -> own.stream().anyMatch(line::startsWith))) {
                    superseded.add(other);
                }
            }
        }
    }

    private OverwriteRecord read(Path other) throws IOException {
        return new OverwriteRecord(folder.read(other).orElse(List.of()));
    }

    private void requireNotFenced() throws IOException {
        if (folder.isFenced(jobId)) {
            throw overtaken();
        }
    }

    private static IOException overtaken() {
        return new IOException("another overwrite has overtaken it");
    }

    private List<String> names() {
        return written.stream().map(DataFile::name).toList();
    }

    private boolean isOfAFencedJob(Path file) {
        return fenced.stream().anyMatch(job -> CommitterFolder.isFileOf(job, file.getName()));
    }

    private static boolean isVisible(Path file) {
        return !file.getName().matches("(?s)[._].*");
    }

    private boolean isSuccessMarker(Path file) {
        return file.getName().equals(StagedResult.SUCCESS_MARKER)
                && file.depth() == folder.root().depth() + 1;
    }

    private List<String> prefixes() {
        return replaced.stream()
                .map(name -> name.isEmpty() ? "/" : "/" + name + "/")
                .toList();
    }

    private Set<Path> listFiles() throws IOException {
        return listReplaced().stream()
                .filter(FileStatus::isFile)
                .map(FileStatus::getPath)
                .collect(toSet());
    }

    /** All the files and folders that are replaced, apart from the work folders and the records of overwrites. */
    private List<FileStatus> listReplaced() throws IOException {
        return Concurrently.map(replaced, name -> listBelow(folder.pathOf(name))).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<FileStatus> listBelow(Path parent) throws IOException {
        List<FileStatus> found = new ArrayList<>();
        for (FileStatus entry : folder.list(parent)) {
            String name = entry.getPath().getName();
            if (entry.isFile() && !name.startsWith(RECORD)) {
                found.add(entry);
            } else if (entry.isDirectory() && (name.contains("=") || !CommitterFolder.isWorkFolder(name))) {
                found.add(entry);
                found.addAll(listBelow(entry.getPath()));
            }
        }
        return found;
    }

    /** An empty folder would still be a partition to some readers, and a stream's log to Spark. */
    private void deleteEmptied(List<Path> folders) throws IOException {
        Set<Path> filled =
                PartitionFolders.of(written).stream().map(folder::pathOf).collect(toSet());
        TreeMap<Integer, List<Path>> deepestFirst = folders.stream()
                .filter(path -> !filled.contains(path))
                .collect(groupingBy(Path::depth, () -> new TreeMap<>(Comparator.reverseOrder()), toList()));
        for (List<Path> level : deepestFirst.values()) {
            Concurrently.change(
                    level, path -> folder.list(path).isEmpty() && folder.files().delete(path, false));
        }
    }
}
