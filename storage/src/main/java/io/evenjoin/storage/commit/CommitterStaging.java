package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;

/**
 * The {@link StagingArea} of a {@link CommitterCommit}. To Hadoop's committer, each of our task attempts is a task of
 * its own, which writes its files under its work path and leaves them there.
 *
 * @param constantFolder the partition folder that holds all the files; empty if none
 */
record CommitterStaging(URI root, String constantFolder, String jobId, Map<String, String> hadoopSettings)
        implements StagingArea {
    private static final Pattern LAST_NUMBER = Pattern.compile("\\d+$");
    private static final Pattern FILE = Pattern.compile("part-(.*)-\\d+-\\w+\\.parquet");
    private static final Set<String> SHARE_A_WORK_FOLDER = Set.of("FileOutputCommitter", "ManifestCommitter");
    private static final String ABORTS_UPLOADS = "fs.s3a.committer.abort.pending.uploads";

    /** A committer, and the context that its methods take. */
    record Task(PathOutputCommitter committer, TaskAttemptContext context) {}

    @Override
    public FileSource filesOf(FileKind kind, String attemptName) {
        return new AttemptFiles(this, kind, attemptName, new AtomicInteger(), constantFolder);
    }

    /** Always zero. It is only needed to watch the free space, and an object store does not fill up. */
    @Override
    public long writtenBytes() {
        return 0;
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    static String attemptOf(DataFile file) {
        return FILE.matcher(file.baseName()).replaceFirst("$1");
    }

    /**
     * Returns the committer of an attempt. Task 0 is the driver's, which commits the job and writes the file of an
     * empty result.
     */
    Task task(String attemptName) throws IOException {
        Matcher number = LAST_NUMBER.matcher(attemptName);
        int task = number.find() ? Integer.parseInt(number.group()) + 1 : 0;
        TaskAttemptID id = new TaskAttemptID(new TaskID(new JobID(jobId, 0), TaskType.MAP, task), 0);
        Configuration hadoop = StagingFolder.hadoop(hadoopSettings);
        hadoop.set(MRJobConfig.TASK_ATTEMPT_ID, id.toString());
        TaskAttemptContext context = new TaskAttemptContextImpl(hadoop, id);
        PathOutputCommitter chosen = PathOutputCommitterFactory.createCommitter(new Path(root), context);
        return new Task(
                sharesItsWorkFolder(chosen) ? new PrivateFolderCommitter(new Path(root), jobId, context) : chosen,
                context);
    }

    /** The same staging area for a committer that leaves the uploads of other jobs alone, and so its own too. */
    CommitterStaging sparingUploads() {
        Map<String, String> settings = new HashMap<>(hadoopSettings);
        settings.put(ABORTS_UPLOADS, "false");
        return new CommitterStaging(root, constantFolder, jobId, settings);
    }

    /**
     * Whether the committer would delete other jobs' unfinished files with its own. Before Hadoop 3.4 the magic committer
     * does, since all its jobs lie in one {@code __magic}.
     */
    private static boolean sharesItsWorkFolder(PathOutputCommitter committer) throws IOException {
        return SHARE_A_WORK_FOLDER.contains(committer.getClass().getSimpleName())
                || String.valueOf(committer.getWorkPath()).contains("/__magic/");
    }

    private record AttemptFiles(
            CommitterStaging staging, FileKind kind, String attemptName, AtomicInteger count, String folder)
            implements FileSource {
        @Override
        public NewFile create() throws IOException {
            Task task = staging.task(attemptName);
            int number = count.getAndIncrement();
            if (number == 0) {
                task.committer().setupTask(task.context());
            }
            String name = kind.name(FileKind.numbered(attemptName, number) + "-" + staging.jobId());
            Path file = Location.child(Location.child(task.committer().getWorkPath(), folder), name);
            return new NewFile(
                    name, file.getFileSystem(task.context().getConfiguration()).create(file, false));
        }

        @Override
        public FileSource in(String partition) {
            return new AttemptFiles(
                    staging, kind, attemptName, count, folder.isEmpty() ? partition : folder + "/" + partition);
        }
    }
}
