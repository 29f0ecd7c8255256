package io.evenjoin.iceberg.write;

import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.Set;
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
        return new FileSystemFiles(store, folder, staging);
    }

    @Override
    public void keepOnly(Set<String> winners) throws IOException {
        store.gather(staging.folder(), winners, result());
        deleteAttempts();
        store.listDurable(result());
        store.force("");
    }

    @Override
    public String location(String name) {
        return folder + "/" + name;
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
