package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import java.util.List;
import java.util.function.Consumer;

/** One job's way from staged files to a result. */
public non-sealed interface PendingCommit extends BeginResult, AutoCloseable {
    StagingArea staging();

    /** The layout, with whatever more this output needs its files to say. */
    default ResultLayout adaptLayout(ResultLayout layout) {
        return layout;
    }

    /**
     * Commits exactly these files. Any error but COMMIT_UNKNOWN means that they never will be. Returns a rival's result
     * if that won the race with the same job.
     */
    Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps);

    /** Cleans up, even in an interrupted thread, unless the outcome is unknown. */
    @Override
    void close();
}
