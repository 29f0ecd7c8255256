package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.CommitterStaging.Task;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.mapreduce.JobStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a job's files to an object store, through one of Hadoop's committers. Files appear one by one, so this is not
 * atomic; but only the winning attempts' files ever appear, and the old files go only once all the new are there.
 *
 * <pre>
 *   tasks    write to their work paths, which no reader lists
 *   driver   write a record --> commit each winner, then the job --> check the new files --> delete the old --> _SUCCESS
 *                               `---------------------------- interrupted ----------------------------'
 * </pre>
 *
 * <p>In Spark each task commits itself, and a rerun takes the place of the same task's lost attempt. Our reruns are new
 * tasks, so an attempt that had committed itself and was then lost would add its rows twice. That is why the driver
 * commits them.
 *
 * <p>{@link CommitterAppend} and {@link CommitterOverwrite} say what a job does about interrupted and concurrent ones.
 */
final class CommitterCommit implements PendingCommit {
    private static final Logger LOG = LoggerFactory.getLogger(CommitterCommit.class);

    private final CommitterOutput output;
    private final JobDescription job;
    private final CommitterStaging staging;
    private final CommitterFolder folder;
    private final Task driver;
    private final List<FileStatus> earlierAppends;

    private boolean committed;
    private Optional<CommitterWrite> unfinished = Optional.empty();

    CommitterCommit(CommitterOutput output, JobDescription job, CommitterStaging staging) throws IOException {
        this.output = output;
        this.job = job;
        this.staging = staging;
        this.folder = output.folder();
        this.earlierAppends = folder.records(CommitterAppend.RECORD);
        this.driver = staging.task("");
        driver.committer().setupJob(driver.context());
    }

    @Override
    public StagingArea staging() {
        return staging;
    }

    @Override
    public Committed publish(List<DataFile> written, JoinReport report, Consumer<CommitStep> steps) {
        Manifest manifest = Manifest.of(staging.jobId(), job, written, report);
        CommitterWrite write = begin(written, steps);
        try {
            write.beforeFilesArrive();
            commitWinners(written);
            requireExactly(written);
            abortUnfinished(write.hasFencedOthers());
            committed = true;
            write.afterFilesHaveArrived();
            output.statement().catalog().ifPresent(catalog -> catalog.accept(written));
            write.mark();
            folder.deleteWorkFolder(staging.jobId());
            write.end();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            throw InPlaceOutput.unknown(output, failure);
        }
        unfinished = Optional.empty();
        steps.accept(CommitStep.PUBLISHED);
        return new Committed(manifest, false);
    }

    /** Aborts a job that has not committed. That removes none of the old files, so it is safe whatever the outcome. */
    @Override
    public void close() {
        Uninterrupted.run(() -> {
            try {
                if (!committed) {
                    abortUnfinished(false);
                }
                if (!committed || unfinished.isPresent()) {
                    folder.deleteWorkFolder(staging.jobId());
                }
                if (unfinished.isPresent()) {
                    unfinished.get().abandon();
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Unfinished files remain under {}", output, e);
            }
        });
    }

    /**
     * Aborts the files that have not arrived. The magic committer can only abort every upload to the folder. That would fail
     * another job, so this one's uploads are then left to that job.
     */
    private void abortUnfinished(boolean evenBesideOthers) throws IOException {
        boolean all = evenBesideOthers || !folder.hasJobsBeside(staging.jobId());
        Task task = all ? driver : staging.sparingUploads().task("");
        task.committer().abortJob(task.context(), JobStatus.State.FAILED);
    }

    private CommitterWrite begin(List<DataFile> written, Consumer<CommitStep> steps) {
        List<String> replaced = output.statement().replaced().apply(written);
        try {
            // A job that the caller refuses here has fenced no other.
            steps.accept(CommitStep.STAGED);
            CommitterWrite write = replaced.isEmpty()
                    ? new CommitterAppend(output, staging.jobId(), written, earlierAppends)
                    : new CommitterOverwrite(
                            folder,
                            staging.jobId(),
                            written,
                            replaced,
                            output.statement().digest().apply(replaced));
            folder.stage(staging.jobId(), StagedResult.SUCCESS_MARKER, new byte[0]);
            unfinished = Optional.of(write);
            write.begin(() -> steps.accept(CommitStep.CHECKED));
            return write;
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        } catch (UncheckedIOException e) {
            throw StorageFailure.committing(output, e.getCause());
        }
    }

    /** Commits the winning attempts, and then the job. */
    private void commitWinners(List<DataFile> written) throws IOException {
        Concurrently.change(
                written.stream().map(CommitterStaging::attemptOf).distinct().toList(), attempt -> {
                    Task task = staging.task(attempt);
                    task.committer().commitTask(task.context());
                    return attempt;
                });
        if (written.isEmpty()) {
            // The magic committer cannot commit a job without tasks.
            driver.committer().setupTask(driver.context());
            driver.committer().commitTask(driver.context());
        }
        Task job = staging.sparingUploads().task("");
        job.committer().commitJob(job.context());
    }

    /**
     * Checks that exactly the written files have arrived. A committer reports no error if another job's clean-up has
     * removed its files.
     */
    private void requireExactly(List<DataFile> written) throws IOException {
        Set<DataFile> found = Concurrently.map(
                        foldersOf(written),
                        name -> folder.list(folder.pathOf(name)).stream()
                                .filter(file -> file.getPath().getName().endsWith(staging.jobId() + ".parquet"))
                                .map(file -> new DataFile(
                                        (name.isEmpty() ? "" : name + "/")
                                                + file.getPath().getName(),
                                        0,
                                        file.getLen())))
                .stream()
                .flatMap(inFolder -> inFolder)
                .collect(toSet());
        if (!found.equals(written.stream()
                .map(file -> new DataFile(file.name(), 0, file.bytes()))
                .collect(toSet()))) {
            throw new IOException("the committed files are not those that the tasks reported");
        }
    }

    private static List<String> foldersOf(List<DataFile> written) {
        return written.stream().map(DataFile::folder).distinct().toList();
    }
}
