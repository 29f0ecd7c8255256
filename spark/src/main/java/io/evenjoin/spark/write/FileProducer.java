package io.evenjoin.spark.write;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;

/** Makes the files of one attempt of a {@link CommittedWrite}. */
public interface FileProducer {
    /** @param files those of the task attempts that won, and no others */
    record Written(List<DataFile> files, JoinReport report) {}

    /**
     * Writes into the commit's staging area.
     *
     * @param awaitWorkers must be called before the first task
     */
    Written write(PendingCommit commit, Runnable awaitWorkers, JoinProgress progress);

    /** Called in place of {@link #write} if an earlier run's result is there. It throws if that may not stand for this run's. */
    default void checkBeforeReuse() {}
}
