package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A commit that has begun: tasks write to its staging area, and {@link #publish} commits the winning attempts' files.
 */
public non-sealed interface PendingCommit extends BeginResult, AutoCloseable {
    StagingArea staging();

    /**
     * Takes over the staged files of a dead run of the same work, if there is one, and returns the record that this run
     * adds to. Call it before anything is staged. It is empty if this output keeps no such record.
     */
    default Optional<ProgressLog> resume(WorkId work) {
        return Optional.empty();
    }

    /** Deletes that record, so that {@link #close} deletes the staged files too. */
    default void discardProgress() {}

    /** Adds to the layout what this output needs in its files, such as Iceberg's field ids. */
    default ResultLayout adaptLayout(ResultLayout layout) {
        return layout;
    }

    /**
     * Commits exactly these files. Any error but COMMIT_UNKNOWN means that they will never be committed. If a
     * concurrent run of the same job has won, returns its result.
     */
    Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps);

    /** Cleans up, even in an interrupted thread, unless the outcome is unknown. */
    @Override
    void close();
}
