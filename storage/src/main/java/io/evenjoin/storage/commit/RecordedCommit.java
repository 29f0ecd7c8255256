package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A commit to a folder on a local disk or HDFS, with the steps that a {@link RunWrite} adds to it.
 *
 * @param winner gives the result of another driver of the same run, to which this commit has lost
 */
record RecordedCommit(PendingCommit commit, RunWrite run, Supplier<Optional<Committed>> winner)
        implements PendingCommit {

    @Override
    public StagingArea staging() {
        return commit.staging();
    }

    @Override
    public Optional<ProgressLog> resume(WorkId work) {
        return commit.resume(work);
    }

    @Override
    public void discardProgress() {
        commit.discardProgress();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        Committed result;
        try {
            result = commit.publish(files, report, step -> {
                if (step == CommitStep.CHECKED) {
                    begin(files);
                }
                if (step != CommitStep.PUBLISHED) {
                    steps.accept(step);
                }
            });
        } catch (EvenJoinException failure) {
            if (failure.code() != ErrorCode.COMMIT_UNKNOWN) {
                run.failed();
            }
            if (failure.code() != ErrorCode.OUTPUT_EXISTS) {
                throw failure;
            }
            return winner.get().orElseThrow(() -> failure);
        }
        run.committed(result);
        steps.accept(CommitStep.PUBLISHED);
        return result;
    }

    @Override
    public void close() {
        commit.close();
        Uninterrupted.run(run::close);
    }

    private void begin(List<DataFile> files) {
        try {
            run.begin(((StagingFolder) staging()).jobId(), files);
        } catch (IOException e) {
            throw StorageFailure.committing(run, e);
        }
    }
}
