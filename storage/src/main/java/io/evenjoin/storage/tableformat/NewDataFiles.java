package io.evenjoin.storage.tableformat;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * An output that ends with durable files in a table's data folder, which no reader sees yet. The statement then hands
 * them to the table format's own commit, as it would hand over the files of Spark's writer.
 *
 * <pre>
 *   job's thread         join --> keep the winners' files --> force them
 *   statement's thread                                                   --> the format's conflict checks, retries and commit
 * </pre>
 *
 * <p>The commit stays on the statement's thread, because the formats keep transactions and snapshot properties in
 * thread-local variables. It is also outside the job's retries, which could otherwise commit twice.
 */
public final class NewDataFiles implements Output {
    private final String table;
    private final DataFolder data;
    private final UnaryOperator<ResultLayout> layouts;
    private volatile String latestJobId = "any";
    private volatile Optional<Kept> kept = Optional.empty();

    private record Kept(JobFiles folder, List<DataFile> files) {}

    /** @param layouts adds to a layout what the format wants besides statistics */
    public NewDataFiles(String table, DataFolder data, UnaryOperator<ResultLayout> layouts) {
        this.table = table;
        this.data = data;
        this.layouts = layouts;
    }

    /** Once the job has ended: describes each file that has rows, given its location. */
    public <T> List<T> describe(BiFunction<String, DataFile, T> entry) {
        Kept result = kept.orElseThrow();
        return result.files().stream()
                .map(file -> entry.apply(result.folder().location(file), file))
                .toList();
    }

    /** Accepts any inputs: a table's commit deletes no file, so a job may even replace the table that it reads. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {}

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return Optional.empty();
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        return new Attempt(job);
    }

    @Override
    public boolean isReachable() {
        return data.isReachable(latestJobId);
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return data.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return "new data files of " + table;
    }

    private final class Attempt implements PendingCommit {
        private final JobDescription job;
        private final String jobId = UUID.randomUUID().toString();
        private final JobFiles folder = data.begin(jobId);
        private boolean handedOver;

        Attempt(JobDescription job) {
            this.job = job;
            latestJobId = jobId;
        }

        @Override
        public StagingArea staging() {
            return folder.staging();
        }

        @Override
        public ResultLayout adaptLayout(ResultLayout layout) {
            return layouts.apply(layout.withStatistics());
        }

        @Override
        public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
            List<DataFile> winners =
                    files.stream().filter(file -> file.rows() > 0).toList();
            Manifest manifest = Manifest.of(jobId, job, winners, report);
            try {
                folder.keepOnly(winners);
            } catch (IOException e) {
                throw StorageFailure.committing(table, e);
            }
            kept = Optional.of(new Kept(folder, winners));
            handedOver = true;
            return new Committed(manifest, false);
        }

        @Override
        public void close() {
            if (!handedOver) {
                Uninterrupted.run(this::deleteFiles);
            }
        }

        private void deleteFiles() {
            try {
                folder.delete();
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(NewDataFiles.class)
                        .warn("Files that no snapshot names remain in " + folder.folder(), e);
            }
        }
    }
}
