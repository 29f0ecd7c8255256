package io.evenjoin.storage.tableformat;

import static java.util.stream.Collectors.toMap;

import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;

/**
 * A job's files on a local disk or HDFS. Tasks write to {@code JOB.attempts/}, which they cannot create. The winning
 * attempts' files move to {@code JOB/} and the rest is deleted, so a zombie task has nowhere to write.
 *
 * @param store rooted at the folder that holds both
 */
record FileSystemFiles(Store store, String folder, StagingFolder staging) implements JobFiles {
    static FileSystemFiles begin(Store store, String folder, String jobId, Configuration hadoop) throws IOException {
        StagingFolder staging = StagingFolder.of(store.root(), DataFile.baseName(folder) + ".attempts", jobId, hadoop);
        store.makeRoot();
        store.makeFolder(staging.folder());
        // Delta's VACUUM deletes an empty folder, however new.
        store.create(staging.folder() + "/" + MARKER).close();
        return new FileSystemFiles(store, folder, staging);
    }

    @Override
    public void keepOnly(List<DataFile> winners) throws IOException {
        Map<String, Long> expected = winners.stream().collect(toMap(DataFile::baseName, DataFile::bytes));
        store.gather(staging.folder(), expected.keySet(), result());
        deleteAttempts();
        if (!store.listDurable(result()).stream()
                .collect(toMap(Store.Entry::name, Store.Entry::bytes))
                .equals(expected)) {
            throw StorageFailure.countsDisagree("The files in " + folder + " are not those that the tasks reported");
        }
        store.deleteIfEmpty(result());
        store.force("");
    }

    @Override
    public void delete() throws IOException {
        deleteAttempts();
        store.delete(result());
    }

    private String result() {
        return DataFile.baseName(folder);
    }

    /** Renames the folder before deleting it, so that tasks cannot add files meanwhile. */
    private void deleteAttempts() throws IOException {
        String losers = result() + ".losers";
        store.rename(staging.folder(), losers);
        store.delete(losers);
    }
}
