package io.evenjoin.spark.write;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.size.BoundedJoin;
import io.evenjoin.spark.size.BoundedRows;
import io.evenjoin.spark.size.FreeSpaceCheck;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.CommandRun;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.RerunPolicy;
import io.evenjoin.storage.definition.JoinDefinition;
import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * The {@link CommittedWrite} of a join. It adds what only a join has: two inputs in the manifest, a limit on the
 * result's size, and files that a shared join has written in advance.
 */
public final class CommittedJoin {
    private final SparkSession spark;
    private final InputFiles inputs;
    private final Output output;
    private final WriteRequest request;
    private final CommittedWrite write;
    private volatile FileLayout layout = FileLayout.AS_WRITTEN;

    public CommittedJoin(SparkSession spark, InputFiles inputs, Output output, WriteRequest request) {
        this(spark, inputs, output, request, () -> {});
    }

    /**
     * Refuses an output that overlaps an input.
     *
     * @param output the folder or table that the request names
     * @param precondition may throw, just before the commit changes what a reader sees
     */
    public CommittedJoin(
            SparkSession spark, InputFiles inputs, Output output, WriteRequest request, Runnable precondition) {
        this.spark = spark;
        this.inputs = inputs;
        this.output = output;
        this.request = request;
        output.requireNoOverlap(inputs.roots());
        if (request.overwrite()) {
            // An input's folder may hold links to the files that are about to be replaced.
            output.requireNoOverlap(inputs.files());
        }
        write = new CommittedWrite(
                spark,
                output,
                inputs.describe(request),
                request.overwrite() ? IfExists.OVERWRITE : IfExists.KEEP,
                precondition);
    }

    /** Prepares the write of a join that {@link PlannedJoin#of} accepts. */
    public static CommittedJoin of(Dataset<Row> joined, Output output, WriteRequest request) {
        return new CommittedJoin(joined.sparkSession(), InputFiles.of(joined), output, request);
    }

    /** Commits a DataFrame's join to the folder that the request names. */
    public static Committed run(Dataset<Row> joined, WriteRequest request, JoinProgress progress) {
        return of(joined, folder(joined.sparkSession(), request), request).run(() -> PlannedJoin.of(joined), progress);
    }

    /** The Parquet folder that the request names. */
    public static Output folder(SparkSession spark, WriteRequest request) {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        if (!request.options().containsKey(JobDescription.RUN_ID)) {
            return Output.folder(hadoop, request.out());
        }
        String choice =
                Setting.AMBIGUOUS_RERUN.choice(spark.sessionState().conf(), "fail", "complete", "replace", "keep");
        return new CommandRun(hadoop, request.out(), RerunPolicy.Choice.valueOf(choice.toUpperCase(Locale.ROOT)))
                .output();
    }

    /** Lets an overwrite replace only this, which the command noted when it was submitted. */
    public CommittedJoin replacing(Baseline submitted) {
        write.replacing(submitted);
        return this;
    }

    /** For a caller that may write again after an expression has failed, and counts only the last outcome in the metrics. */
    public CommittedJoin notCountingBadValues() {
        write.notCountingBadValues();
        return this;
    }

    /** The output must be a folder on a local disk or HDFS. */
    public CommittedJoin withLayout(FileLayout wanted) {
        layout = wanted;
        return this;
    }

    public Output output() {
        return output;
    }

    public JobDescription description() {
        return write.description();
    }

    public WriteRequest request() {
        return request;
    }

    /** Throws what {@link #run} would throw for an output that it may not write. */
    public void checkOutput() {
        write.checkOutput();
    }

    /**
     * Whether the output already holds this join's result, even if the request would overwrite it.
     */
    public boolean isCommitted() {
        return write.isCommitted();
    }

    /**
     * Runs the job. It stops early if the thread is interrupted or Spark is stopped, unless the
     * commit is under way.
     *
     * @param planner is called only if there is work to do
     * @throws io.evenjoin.core.error.EvenJoinException for every failure; only COMMIT_UNKNOWN may
     *     leave a result
     */
    public Committed run(Supplier<PlannedJoin> planner, JoinProgress progress) {
        return run(planner, new JobMonitor(spark), progress);
    }

    /** Likewise, under a monitor that the caller shares between jobs. */
    public Committed run(Supplier<PlannedJoin> planner, JobMonitor monitor, JoinProgress progress) {
        return run(planner, monitor, progress, new AtomicReference<>());
    }

    /**
     * Likewise, but first tries to publish files that are already written.
     *
     * @param staged is emptied when its files are taken; if they never are, the caller must close them
     */
    public Committed run(
            Supplier<PlannedJoin> planner,
            JobMonitor monitor,
            JoinProgress progress,
            AtomicReference<StagedJoin> staged) {
        BatchFiles files = new BatchFiles(
                spark,
                inputs.query(),
                request,
                commit -> new Limited(asRequested(planner.get()).inLeaves(), commit));
        return write.runAttempts(monitor, progress, latch -> {
            try (StagedJoin written = staged.getAndSet(null)) {
                return written == null
                        ? write.attempt(laidOut(files), monitor, latch, progress)
                        : write.publish(written.begun().commit(), files.adopt(written), latch, progress);
            }
        });
    }

    /** Writes the same rows from another producer, such as Spark's own join. */
    public Committed runFrom(BatchProducer rows, JoinProgress progress) {
        BatchFiles files = new BatchFiles(
                spark,
                inputs.query(),
                request,
                commit -> new BoundedRows(
                        spark.sparkContext(), rows, request.limit().at(output), freeSpace(commit, 0)));
        return write.run(laidOut(files), new JobMonitor(spark), progress);
    }

    /** Begins the commit for a join that the caller runs. Empty if the result is already committed. */
    public Optional<StagedJoin.Begun> begin(PlannedJoin asRequested) {
        return write.begin() instanceof PendingCommit commit
                ? Optional.of(new StagedJoin.Begun(commit, StagingSinks.of(commit, asRequested.shape(), request)))
                : Optional.empty();
    }

    /** Puts a join under this write's limit. */
    public BoundedJoin bounded(PlannedJoin join, PendingCommit commit, TileSizeEstimator sizes) {
        return bounded(join, commit, sizes, 0);
    }

    /** The limit is on the whole result, so the space that an earlier run's files take counts as free. */
    private BoundedJoin bounded(PlannedJoin join, PendingCommit commit, TileSizeEstimator sizes, long earlierBytes) {
        SizeLimit limit = request.limit();
        return new BoundedJoin(
                spark.sparkContext(), join, sizes, limit.at(output), freeSpace(commit, earlierBytes), limit.refusal());
    }

    private FileProducer laidOut(BatchFiles files) {
        if (layout.equals(FileLayout.AS_WRITTEN)) {
            return files;
        }
        return (commit, awaitWorkers, progress) -> {
            FileProducer.Written written = files.write(commit, awaitWorkers, progress);
            return new FileProducer.Written(
                    layout.arrange(spark.sparkContext(), commit.staging(), written.files()), written.report());
        };
    }

    private FreeSpaceCheck freeSpace(PendingCommit commit, long earlierBytes) {
        return new FreeSpaceCheck(
                wanted -> output.freeBytes(Math.max(0, wanted - earlierBytes)) + earlierBytes,
                commit.staging()::writtenBytes);
    }

    /** The join with what the request's options add to it. */
    public PlannedJoin asRequested(PlannedJoin join) {
        String indicator = request.options().get(JoinDefinition.INDICATOR);
        if (indicator != null) {
            return join.withIndicator(indicator);
        }
        return request.options().containsKey(WriteRequest.PACKED) ? join.packed() : join;
    }

    /** A join under this write's limit. The free space is measured when it runs, since the workers may bring the disks. */
    private final class Limited implements BatchProducer {
        private final PlannedJoin join;
        private final PendingCommit commit;

        Limited(PlannedJoin join, PendingCommit commit) {
            this.join = join;
            this.commit = commit;
        }

        @Override
        public boolean mayBeRegrouped() {
            return true;
        }

        @Override
        public ResultShape shape() {
            return join.shape();
        }

        @Override
        public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
            return bounded(0).run(sinks, progress);
        }

        @Override
        public Optional<List<Object>> resumableParts() {
            return join.resumableParts();
        }

        @Override
        public <R extends Serializable> JoinOutcome<R> resume(
                SinkFactory<R> sinks, WorkRecord<R> record, long earlierBytes, JoinProgress progress) {
            return bounded(earlierBytes).run(sinks, Optional.of(record), progress);
        }

        private BoundedJoin bounded(long earlierBytes) {
            // As if all rows went into one folder. Several make the files larger, by an unknown factor.
            TileSizeEstimator sizes =
                    join.sizeEstimator(field -> !request.partitioning().takes(field));
            return CommittedJoin.this.bounded(join, commit, sizes, earlierBytes);
        }
    }
}
