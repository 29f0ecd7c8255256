package io.evenjoin.storage.tableformat;

import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;

/** One job's data folder in a table. Tasks write to it, and the snapshot lists the files of the winning attempts. */
public interface JobFiles {
    /** An empty file that exists while the job runs. */
    String MARKER = "running";

    StagingArea staging();

    /** Deletes the files of all other attempts, and makes sure that those which still run leave none. */
    void keepOnly(List<DataFile> winners) throws IOException;

    String folder();

    /**
     * Where a winner's file is after {@link #keepOnly}. The table lists its partition, so it needs no folder for that.
     */
    default String location(DataFile file) {
        return folder() + "/" + file.baseName();
    }

    /** Deletes all the job's files. Must not be called once the table's commit has been sent. */
    void delete() throws IOException;
}
