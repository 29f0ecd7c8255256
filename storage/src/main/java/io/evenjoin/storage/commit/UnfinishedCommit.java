package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** A commit of many steps whose record is still there, as a reader sees it. Its job may be alive or dead. */
sealed interface UnfinishedCommit {
    /**
     * The commits that have their records in the folder, and are of these jobs or may have deleted files in these places.
     * For most folders it costs one listing.
     */
    static List<UnfinishedCommit> in(Configuration hadoop, Path root, Set<String> jobIds, Set<Path> places)
            throws IOException {
        CommitterFolder folder = new CommitterFolder(root.getFileSystem(hadoop), root);
        List<UnfinishedCommit> found = new ArrayList<>();
        boolean hasJobFolders = false;
        for (FileStatus entry : folder.list(root)) {
            String name = entry.getPath().getName();
            hasJobFolders |= JobFolder.belongsToAnInPlaceCommit(name);
            boolean isListed = jobIds.contains(CommitterFolder.jobOf(entry.getPath()));
            if ((name.startsWith(CommitterAppend.RECORD) && isListed) || name.startsWith(CommitterOverwrite.RECORD)) {
                Optional<OnStore> commit = folder.read(entry.getPath()).map(lines -> new OnStore(folder, entry, lines));
                if (commit.isPresent() && (isListed || commit.get().mayHaveDeletedIn(places))) {
                    found.add(commit.get());
                }
            }
        }
        if (hasJobFolders && FolderOutput.supports(hadoop, root)) {
            found.addAll(InPlace.in(hadoop, root, jobIds));
        }
        return found;
    }

    /** The file that lists the commit's files. Once the user deletes it, the commit no longer counts. */
    Path list();

    /** The folder that its statement writes. */
    Path root();

    List<Path> files();

    /** Whether some of its files have yet to arrive, or the listing has files that it replaces. */
    boolean isHalfDone(Set<Path> listed) throws IOException;

    /** Waits until the commit has ended, or its job counts as dead. Returns whether it has ended. */
    boolean awaitEnd() throws IOException;

    /** An {@link InPlaceCommit}. It swaps whole partitions, so it has no old files beside its new ones. */
    record InPlace(Path root, JobFolder job, Manifest manifest, boolean hasStagedFiles, Duration patience)
            implements UnfinishedCommit {
        /** A rerun renames the folder that it takes over, so the folders are listed until none has come. */
        static List<InPlace> in(Configuration hadoop, Path root, Set<String> jobIds) throws IOException {
            DeadJobCleaner jobs = new DeadJobCleaner(InPlaceOutput.withoutStatement(hadoop, root.toString())
                    .stagingOutput()
                    .store());
            List<JobFolder> seen = new ArrayList<>();
            List<InPlace> found = new ArrayList<>();
            for (List<JobFolder> now = jobs.folders(); !seen.containsAll(now); now = jobs.folders()) {
                seen.addAll(now);
                found.clear();
                for (JobFolder job : now) {
                    Optional<Manifest> manifest = job.moves().isPresent() ? job.manifest() : Optional.empty();
                    if (manifest.isPresent() && jobIds.contains(manifest.get().jobId())) {
                        found.add(new InPlace(
                                root, job, manifest.get(), hasStagedFiles(job), CommitterFolder.patience(hadoop)));
                    }
                }
            }
            return found;
        }

        private static boolean hasStagedFiles(JobFolder job) throws IOException {
            for (String result : List.of(job.result(), job.fenced() + JobFolder.RESULT)) {
                if (PartitionFolders.list(job.store(), result).orElse(List.of()).stream()
                        .anyMatch(file -> FileKind.ANY_FORMAT.matches(DataFile.baseName(file.name())))) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public Path list() {
            return Location.child(root, job.manifestFile());
        }

        @Override
        public List<Path> files() {
            return manifest.files().stream()
                    .map(file -> Location.child(root, file.name()))
                    .toList();
        }

        @Override
        public boolean isHalfDone(Set<Path> listed) {
            return hasStagedFiles;
        }

        @Override
        public boolean awaitEnd() throws IOException {
            Polling polling = new Polling(patience);
            while (job.runningMoves().isPresent() && polling.pause()) {
                new DeadJobCleaner(job.store()).cleanUp();
            }
            return job.moves().isEmpty();
        }
    }

    /** A {@link CommitterCommit}. Its record names its files, and the folders that it replaces. */
    record OnStore(CommitterFolder folder, FileStatus record, List<String> lines) implements UnfinishedCommit {
        @Override
        public Path root() {
            return folder.root();
        }

        @Override
        public Path list() {
            return record.getPath();
        }

        @Override
        public List<Path> files() {
            String jobId = CommitterFolder.jobOf(list());
            return lines.stream()
                    .filter(line -> CommitterFolder.isFileOf(jobId, line))
                    .map(folder::pathOf)
                    .toList();
        }

        @Override
        public boolean isHalfDone(Set<Path> listed) throws IOException {
            Set<Path> own = Set.copyOf(files());
            Set<Path> replaced = replaced();
            for (Path file : listed) {
                for (Path parent = file; parent != null && !own.contains(file); parent = parent.getParent()) {
                    if (replaced.contains(parent)) {
                        return true;
                    }
                }
            }
            for (Path file : own) {
                if (!listed.contains(file) && !folder.files().exists(file)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public boolean awaitEnd() throws IOException {
            return folder.awaitEnd(record);
        }

        /** An overwrite deletes nothing before all its files have arrived. */
        boolean mayHaveDeletedIn(Set<Path> places) throws IOException {
            Set<Path> replaced = replaced();
            if (Collections.disjoint(replaced, places)
                    && Collections.disjoint(replaced, WholeListing.foldersAbove(places))
                    && Collections.disjoint(places, WholeListing.foldersAbove(replaced))) {
                return false;
            }
            return folder.arrived(CommitterFolder.jobOf(list()), lines).size() == files().size();
        }

        private Set<Path> replaced() {
            return lines.stream()
                    .filter(line -> line.startsWith("/"))
                    .map(line -> folder.pathOf(line.substring(1)))
                    .collect(toSet());
        }
    }
}
