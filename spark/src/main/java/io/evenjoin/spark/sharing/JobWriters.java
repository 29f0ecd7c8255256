package io.evenjoin.spark.sharing;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.spark.execution.task.ProjectedOutput;
import io.evenjoin.spark.projection.ProjectionPlan.Projected;
import io.evenjoin.spark.write.StagingSinks;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.SharedWriter;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Writes the rows of the widest join, or of one narrower join, for all the jobs that have them. Those that only choose
 * columns share one {@link SharedWriter}. A job that computes columns, or writes partitions, has its own projection and
 * writer. For use in one task.
 */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
final class JobWriters implements AutoCloseable {
    /** Larger row groups take fewer bytes, so a writer whose bytes are copied into several results gets more memory. */
    private static final int MAX_SHARES = 3;

    private final List<Writer> jobs = new ArrayList<>();
    private final List<SharedWriter.Target> targets = new ArrayList<>();

    /** Null if no job is copied. */
    private final SharedWriter shared;

    /** One job's part. {@code sink} is null if its columns are copied. */
    private static final class Writer {
        final Isolation isolation = new Isolation();
        JobOutput job;
        int target;
        OutputSink<Projected<ArrayList<DataFile>>> sink;
        UnaryOperator<OutputBatch> asOwn;
        long givenRows;
    }

    /** How many shares of the task's memory these jobs need. */
    static int memoryShares(List<JobOutput> outputs) {
        int copied = (int) outputs.stream().filter(JobOutput::isCopied).count();
        return outputs.size() - copied + Math.min(MAX_SHARES, copied);
    }

    /** @param memoryBytes one share */
    JobWriters(List<JobOutput> outputs, String attemptName, long memoryBytes, int batchRows) {
        outputs.forEach(job -> jobs.add(open(job, attemptName, memoryBytes, batchRows)));
        shared = targets.isEmpty()
                ? null
                : new SharedWriter(
                        targets,
                        bytes -> StagingSinks.reserve(bytes, memoryBytes * Math.min(MAX_SHARES, targets.size())));
    }

    void accept(RowKind kind, OutputBatch rows) {
        if (shared != null) {
            shared.accept(kind, rows);
        }
        for (Writer writer : jobs) {
            if (writer.job.kinds().contains(kind) && rows.rows() > 0) {
                writer.givenRows += rows.rows();
                if (writer.sink != null) {
                    writer.isolation.execute(() -> writer.sink.accept(writer.asOwn.apply(rows)));
                }
            }
        }
    }

    void flush() {
        if (shared != null) {
            shared.flush();
        }
    }

    /** After {@link #flush}, gives each job that has not failed its files, and how many rows they should have. */
    void finish(BiConsumer<JobOutput, SharedSink.Written> results) {
        for (Writer writer : jobs) {
            writer.isolation.execute(() -> {
                Projected<ArrayList<DataFile>> files = writer.sink == null
                        ? new Projected<>(new ArrayList<>(shared.finish(writer.target)), 0, 0)
                        : writer.sink.finish();
                results.accept(
                        writer.job, new SharedSink.Written(files.result(), writer.givenRows + files.addedRows()));
            });
        }
    }

    @Override
    public void close() {
        jobs.stream()
                .filter(writer -> writer.sink != null)
                .forEach(writer -> new Isolation().execute(writer.sink::close));
        if (shared != null
                && jobs.stream().allMatch(writer -> writer.job.sinks().staging().isLocal())) {
            shared.close();
        } else if (shared != null) {
            // Close in the background, because a lost data node would block the task's core.
            DaemonThreads.closeInBackground(shared);
        }
    }

    private Writer open(JobOutput job, String attemptName, long memoryBytes, int batchRows) {
        Writer writer = new Writer();
        writer.job = job;
        if (job.isCopied()) {
            writer.target = targets.size();
            targets.add(new SharedWriter.Target(
                    job.copiedLayout(), job.kinds(), job.sinks().files(FileKind.PLAIN, attemptName), writer.isolation));
        } else {
            writer.asOwn = job.asOwn();
            writer.sink = ProjectedOutput.before(job.sinks(), job.projection(), 0, batchRows)
                    .open(attemptName, memoryBytes);
        }
        return writer;
    }
}
