package io.evenjoin.spark.write;

import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.RegroupedFiles.OfTask;
import io.evenjoin.storage.commit.Progress;
import io.evenjoin.storage.commit.ProgressLog;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.commons.lang3.function.Failable;
import org.slf4j.LoggerFactory;

/** Keeps a join's {@link WorkRecord} in a {@link ProgressLog}. It writes in the background, so no task waits for a disk. */
final class RecordedFiles {
    private final ProgressLog log;
    private final String out;
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

    RecordedFiles(ProgressLog log, String out) {
        this.log = log;
        this.out = out;
        log.earlier()
                .ifPresent(earlier -> LoggerFactory.getLogger(RecordedFiles.class)
                        .warn(
                                "Resuming the write to {}, of which an earlier run has written {} rows",
                                out,
                                earlier.work()
                                        .splits()
                                        .rows()
                                        .plus(earlier.work().keys().rows())
                                        .stored()));
    }

    @SuppressWarnings("NonApiType") // A task result must be serialisable.
    JoinOutcome<ArrayList<DataFile>> run(BatchProducer producer, StagingSinks sinks, JoinProgress progress) {
        WorkRecord<ArrayList<DataFile>> record =
                record(files -> new OfTask(files, List.of()), task -> new ArrayList<>(task.files()));
        return producer.resume(sinks, record, earlierBytes(), progress);
    }

    JoinOutcome<OfTask> run(BatchProducer producer, RegroupedFiles sinks, JoinProgress progress) {
        return producer.resume(sinks, record(task -> task, task -> task), earlierBytes(), progress);
    }

    private long earlierBytes() {
        return log.earlier().stream()
                .flatMap(earlier -> earlier.files().stream())
                .mapToLong(DataFile::bytes)
                .sum();
    }

    /** The record for sinks whose results convert to and from {@link OfTask}. */
    private <R> WorkRecord<R> record(Function<R, OfTask> staged, Function<OfTask, R> result) {
        return new WorkRecord<>() {
            @Override
            public Optional<FinishedWork> earlier() {
                return log.earlier().map(Progress::work);
            }

            @Override
            public R earlierResult() {
                Progress earlier = log.earlier().orElseThrow();
                return result.apply(new OfTask(earlier.files(), earlier.parked()));
            }

            @Override
            public void add(FinishedWork all, List<R> results, boolean waits) {
                List<OfTask> tasks = results.stream().map(staged).toList();
                Progress entry = new Progress(
                        all,
                        tasks.stream().flatMap(task -> task.files().stream()).toList(),
                        tasks.stream().flatMap(task -> task.parked().stream()).toList());
                written = written.thenRunAsync(
                        () -> Failable.run(() -> log.add(entry)),
                        task -> DaemonThreads.named("evenjoin-progress")
                                .newThread(task)
                                .start());
                if (waits || written.isCompletedExceptionally()) {
                    await();
                }
            }
        };
    }

    /** Waits for the last entry, and returns the files under the names that they are to be committed with. */
    List<DataFile> complete(List<DataFile> files) {
        await();
        try {
            return log.adopt(files);
        } catch (IOException e) {
            throw StorageFailure.committing(out, e);
        }
    }

    private void await() {
        try {
            written.get();
        } catch (ExecutionException e) {
            throw StorageFailure.committing(out, e);
        } catch (InterruptedException e) {
            throw JobFailures.interrupted(e);
        }
    }
}
