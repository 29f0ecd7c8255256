package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * What the folder of an {@link ObjectStoreOutput} holds at one moment.
 *
 * @param committed the manifest, if the folder has {@code _SUCCESS} and exactly the manifest's files
 * @param pending the jobs that have begun to commit here, and have not finished
 */
record ObjectStoreListing(
        Path root, ExistingOutput content, Optional<Manifest> committed, List<JobDescription> pending) {
    /** The prefix of a file that exists while a job commits. The file is a copy of the job's manifest. */
    static final String PENDING = "_pending-";

    static ObjectStoreListing of(FileSystem store, Path root) throws IOException {
        List<Store.Entry> entries = new ArrayList<>();
        List<JobDescription> pending = new ArrayList<>();
        for (FileStatus entry : list(store, root)) {
            String name = entry.getPath().getName();
            if (entry.isFile() && name.startsWith(PENDING)) {
                read(store, entry.getPath()).map(Manifest::job).ifPresent(pending::add);
            } else if (entry.isFile() || !isCommitters(name)) {
                entries.add(new Store.Entry(name, entry.isDirectory(), entry.getLen()));
            }
        }
        ExistingOutput content = ExistingOutput.of(entries);
        Optional<Manifest> committed = entries.contains(new Store.Entry(StagedResult.SUCCESS_MARKER, false, 0))
                ? read(store, new Path(root, Manifest.FILE_NAME)).filter(found -> content.isExactly(found.files()))
                : Optional.empty();
        return new ObjectStoreListing(root, content, committed, pending);
    }

    /** Returns the job's existing result, or empty if the job may replace all that is here. Throws if it may not. */
    Optional<Committed> check(JobDescription job, IfExists ifExists) {
        if (ifExists == IfExists.KEEP && committed.isPresent()) {
            job.differenceFrom(committed.get().job())
                    .ifPresent(other -> refuse("already holds the result of " + other));
            return Optional.of(new Committed(committed.get(), true));
        }
        boolean wasInterrupted =
                pending.stream().anyMatch(earlier -> job.differenceFrom(earlier).isEmpty());
        if (ifExists == IfExists.KEEP && !content.entries().isEmpty() && !wasInterrupted) {
            refuse("exists and is not a join's whole result");
        }
        content.foreignFile().ifPresent(name -> refuse("holds " + name + ", which is no Parquet file"));
        return Optional.empty();
    }

    private void refuse(String problem) {
        throw new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                root + " " + problem + ".",
                "Choose another --out, or pass --overwrite, which replaces a folder of Parquet files.");
    }

    /** Whether Hadoop's committers keep unfinished files in a folder of this name. */
    private static boolean isCommitters(String name) {
        return name.equals("_temporary") || name.startsWith("__magic");
    }

    private static List<FileStatus> list(FileSystem store, Path folder) throws IOException {
        try {
            List<FileStatus> entries = List.of(store.listStatus(folder));
            if (entries.size() == 1 && entries.get(0).getPath().depth() == folder.depth()) {
                throw new EvenJoinException(
                        ErrorCode.OUTPUT_EXISTS, folder + " is not a folder.", "Choose another --out.");
            }
            return entries;
        } catch (FileNotFoundException absent) {
            return List.of();
        }
    }

    private static Optional<Manifest> read(FileSystem store, Path file) throws IOException {
        try (InputStream json = store.open(file)) {
            return Manifest.ifValid(json.readAllBytes());
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }
}
