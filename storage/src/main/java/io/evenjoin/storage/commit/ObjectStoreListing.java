package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * What the folder of an {@link ObjectStoreOutput} holds at one moment.
 *
 * @param committed the manifest or a marker's copy of it, if the folder has {@code _SUCCESS} and exactly its files
 * @param pending the jobs that have begun to commit here, and have not finished, or have kept their markers
 */
record ObjectStoreListing(
        Path root, ExistingOutput content, Optional<Manifest> committed, List<PendingMarker> pending) {
    static ObjectStoreListing of(FileSystem store, Path root) throws IOException {
        List<Store.Entry> entries = new ArrayList<>();
        List<PendingMarker> pending = new ArrayList<>();
        for (FileStatus entry : list(store, root)) {
            String name = entry.getPath().getName();
            if (entry.isFile() && name.startsWith(PendingMarker.PREFIX)) {
                PendingMarker.ifValid(read(store, entry.getPath())).ifPresent(pending::add);
            } else if (entry.isFile()
                    ? !name.startsWith(CommitterOverwrite.RECORD)
                    : !CommitterFolder.isWorkFolder(name)) {
                entries.add(new Store.Entry(name, entry.isDirectory(), entry.getLen()));
            }
        }
        ExistingOutput content = ExistingOutput.of(entries);
        Optional<Manifest> committed = entries.contains(new Store.Entry(StagedResult.SUCCESS_MARKER, false, 0))
                ? Stream.concat(
                                Manifest.ifValid(read(store, new Path(root, Manifest.FILE_NAME))).stream(),
                                pending.stream().map(PendingMarker::manifest))
                        .filter(found -> content.isExactly(found.files()))
                        .findFirst()
                : Optional.empty();
        return new ObjectStoreListing(root, content, committed, pending);
    }

    /** Returns the job's existing result, or empty if the job may replace all that is here. Throws if it may not. */
    Optional<Committed> check(JobDescription job, IfExists ifExists) {
        if (ifExists == IfExists.KEEP && committed.isPresent()) {
            job.differenceFromResult(committed.get())
                    .ifPresent(other -> refuse("already holds the result of " + other));
            return Optional.of(new Committed(committed.get(), true));
        }
        Set<String> leftByTheSameJob = pending.stream()
                .filter(earlier -> job.differenceFrom(earlier.manifest().job()).isEmpty())
                .flatMap(PendingMarker::files)
                .collect(toSet());
        if (ifExists == IfExists.KEEP && !leftByTheSameJob.containsAll(names())) {
            refuse("exists and is not a join's whole result");
        }
        content.foreignFile().ifPresent(name -> refuse("holds " + name + ", which is no Parquet file"));
        return Optional.empty();
    }

    List<String> names() {
        return content.entries().stream().map(Store.Entry::name).sorted().toList();
    }

    private void refuse(String problem) {
        throw new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                root + " " + problem + ".",
                "Choose another --out, or pass --overwrite, which replaces a folder of Parquet files.");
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

    /** No bytes if the file has gone. */
    private static byte[] read(FileSystem store, Path file) throws IOException {
        try (InputStream json = store.open(file)) {
            return json.readAllBytes();
        } catch (FileNotFoundException absent) {
            return new byte[0];
        }
    }
}
