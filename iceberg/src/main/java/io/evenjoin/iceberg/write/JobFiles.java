package io.evenjoin.iceberg.write;

import io.evenjoin.storage.commit.StagingArea;
import java.io.IOException;
import java.util.Set;

/** One job's data folder in a table. Tasks write to it, and the snapshot lists the files of the winning attempts. */
interface JobFiles {
    StagingArea staging();

    /** Deletes the files of all other attempts, and makes sure that those which still run leave none. */
    void keepOnly(Set<String> winners) throws IOException;

    /** Where a winner's file is after {@link #keepOnly}. */
    String location(String name);

    /** Deletes all the job's files. Must not be called once the swap has been sent. */
    void delete() throws IOException;
}
