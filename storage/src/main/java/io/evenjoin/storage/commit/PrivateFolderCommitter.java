package io.evenjoin.storage.commit;

import java.io.IOException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;

/**
 * Hadoop's own committer, with a work folder for each job. By itself it has all jobs share {@code _temporary}, and the
 * first to end deletes the files of the others. It needs the second algorithm, in which committing a task moves its files
 * into the output. The folder outlasts the job's commit, since {@link CommitterCommit} keeps the markers there too.
 */
final class PrivateFolderCommitter extends FileOutputCommitter {
    private final Path jobFolder;
    private final Path workPath;

    PrivateFolderCommitter(Path root, String jobId, TaskAttemptContext context) throws IOException {
        super(root, context);
        jobFolder = jobFolder(root, jobId);
        // As deep as Hadoop's own, because readers skip a hidden folder only if no glob has matched it.
        workPath = new Path(
                jobFolder, "_tasks/_" + context.getTaskAttemptID().getTaskID().getId() + "/_files");
    }

    static Path jobFolder(Path root, String jobId) {
        return new Path(root, PENDING_DIR_NAME + "-" + jobId);
    }

    @Override
    public Path getWorkPath() {
        return workPath;
    }

    @Override
    public void setupJob(JobContext context) throws IOException {
        files(context).mkdirs(jobFolder);
    }

    @Override
    public void commitTask(TaskAttemptContext context) throws IOException {
        commitTask(context, workPath);
    }

    @Override
    public void commitJob(JobContext context) {}

    @Override
    public void abortJob(JobContext context, JobStatus.State state) {}

    private FileSystem files(JobContext context) throws IOException {
        return jobFolder.getFileSystem(context.getConfiguration());
    }
}
