package io.evenjoin.spark.write;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.spark.failure.CommitLatch;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.metrics.ApplicationMetrics;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.rerun.RddLeaves;
import io.evenjoin.spark.scan.ScannedFiles;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.SessionScope;
import io.evenjoin.spark.size.BoundedJoin;
import io.evenjoin.spark.size.FreeSpaceCheck;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a join, writes its result and commits it. It ends with a durable result, or with an error
 * and no result.
 */
public final class CommittedJoin {
    private static final double DONE_BEFORE_COMMIT = 0.97;
    private static final Logger LOG = LoggerFactory.getLogger(CommittedJoin.class);

    private final SparkSession spark;
    private final InputFiles inputs;
    private final Output output;
    private final WriteRequest request;
    private final JobDescription job;
    private final Runnable precondition;

    /** Null until it is given, or until the first attempt notes it. */
    private volatile Baseline baseline;

    private volatile boolean countsBadValues = true;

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
        this.precondition = precondition;
        this.spark = spark;
        this.inputs = inputs;
        this.output = output;
        this.request = request;
        output.requireNoOverlap(inputs.roots());
        if (request.overwrite()) {
            // An input's folder may hold links to the files that are about to be replaced.
            output.requireNoOverlap(inputs.files());
        }
        this.job = inputs.describe(request);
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
        return Output.folder(spark.sessionState().newHadoopConf(), request.out());
    }

    /** Lets an overwrite replace only this, which the command noted when it was submitted. */
    public CommittedJoin replacing(Baseline submitted) {
        baseline = submitted;
        return this;
    }

    /** For a caller that may write again after an expression has failed, and counts only the last outcome in the metrics. */
    public CommittedJoin notCountingBadValues() {
        countsBadValues = false;
        return this;
    }

    public Output output() {
        return output;
    }

    public JobDescription description() {
        return job;
    }

    public WriteRequest request() {
        return request;
    }

    /** Throws what {@link #run} would throw for an output that it may not write. */
    public void checkOutput() {
        output.preview(job, ifExists());
    }

    /**
     * Whether the output already holds this join's result, even if the request would overwrite it.
     */
    public boolean isCommitted() {
        return sameResult()
                .filter(found -> !job.conditionDiffersFrom(found.manifest().job()))
                .isPresent();
    }

    private Optional<Committed> sameResult() {
        try {
            return output.preview(job, IfExists.KEEP);
        } catch (EvenJoinException refusal) {
            if (refusal.code() != ErrorCode.OUTPUT_EXISTS) {
                throw refusal;
            }
            return Optional.empty();
        }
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
        List<ScannedFiles> scans = inputs.scans(spark);
        ApplicationMetrics metrics = ApplicationMetrics.of(spark.sparkContext());
        Committed committed;
        try {
            committed = monitor.runWriting(output, progress, latch -> {
                try (StagedJoin written = staged.getAndSet(null)) {
                    return written == null
                            ? SessionScope.run(spark, () -> attempt(planner, scans, monitor, latch, progress))
                            : publish(withUnchangedInputs(scans, () -> written), latch, progress);
                }
            });
        } catch (EvenJoinException failure) {
            LOG.info("The write to {} ended with {}", output, failure.code());
            if (countsBadValues || failure.code() != ErrorCode.BAD_CONDITION) {
                metrics.writeFailed(failure.code().kind());
            }
            throw failure;
        }
        metrics.committed(committed.alreadyThere());
        LOG.info(
                "{} {} rows to {}",
                committed.alreadyThere() ? "An earlier run committed" : "Committed",
                committed.manifest().rows(),
                output);
        return requireCurrent(committed);
    }

    /**
     * Fails if an earlier run's condition had other constants. The error also tells the user that
     * the earlier run did commit.
     */
    private Committed requireCurrent(Committed found) {
        Manifest result = found.manifest();
        if (job.conditionDiffersFrom(result.job())) {
            throw new EvenJoinException(
                    ErrorCode.STALE_RESULT,
                    "This command committed %s rows to %s at %s, when it meant %s. Now it means %s."
                            .formatted(
                                    result.rows(),
                                    output,
                                    result.committedAt(),
                                    String.join(" and ", result.job().asRun()),
                                    String.join(" and ", job.asRun())),
                    "Keep that result, which is whole, or pass --overwrite for a new one.");
        }
        return found;
    }

    private IfExists ifExists() {
        return request.overwrite() ? IfExists.OVERWRITE : IfExists.KEEP;
    }

    private Committed attempt(
            Supplier<PlannedJoin> planner,
            List<ScannedFiles> scans,
            JobMonitor monitor,
            CommitLatch<Committed> latch,
            JoinProgress progress) {

        BeginResult begun = begin();
        if (begun instanceof Committed earlier) {
            scans.forEach(ScannedFiles::requireUnchanged);
            return earlier;
        }
        try (PendingCommit commit = (PendingCommit) begun) {
            PlannedJoin join = asRequested(planner.get());
            StagedJoin.Begun writing = withSinks(commit, join);
            monitor.awaitWorkers();
            // As if all rows went into one folder. Several make the files larger, by an unknown factor.
            BoundedJoin bounded = bounded(
                    join,
                    commit,
                    join.sizeEstimator(field -> !request.partitioning().takes(field)));
            StagedJoin staged =
                    new StagedJoin(writing, withUnchangedInputs(scans, () -> bounded.run(writing.sinks(), progress)));
            // The commit may replace the files that they are computed from.
            RddLeaves.completeCheckpoints(inputs.query());
            return publish(staged, latch, progress);
        }
    }

    /** Begins the commit for a join that the caller runs. Empty if the result is already committed. */
    public Optional<StagedJoin.Begun> begin(PlannedJoin asRequested) {
        return begin() instanceof PendingCommit commit ? Optional.of(withSinks(commit, asRequested)) : Optional.empty();
    }

    /**
     * A commit guards what it found when it began. So it is enough to compare the output with the baseline once, after
     * that moment. One of many steps guards nothing so early, and is compared when it is about to change the output.
     */
    private BeginResult begin() {
        if (!request.overwrite()) {
            return output.begin(job, IfExists.KEEP);
        }
        if (baseline == null) {
            baseline = output.baseline();
        }
        BeginResult begun = output.begin(job, IfExists.OVERWRITE);
        boolean unchanged = false;
        try {
            unchanged = output.mayReplace(baseline);
        } finally {
            if (!unchanged && begun instanceof PendingCommit commit) {
                commit.close();
            }
        }
        return unchanged ? begun : winner();
    }

    /** Returns the result that was committed since the baseline if it is that of the same job, and otherwise throws. */
    private Committed winner() {
        return sameResult()
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.OUTPUT_EXISTS,
                        "Another writer has changed " + output + " since this job was submitted.",
                        "Run this job again if it should replace what is there now."));
    }

    /** Puts a join under this write's limit. */
    public BoundedJoin bounded(PlannedJoin join, PendingCommit commit, TileSizeEstimator sizes) {
        SizeLimit limit = request.limit();
        FreeSpaceCheck freeSpace = new FreeSpaceCheck(output::freeBytes, commit.staging()::writtenBytes);
        return new BoundedJoin(spark.sparkContext(), join, sizes, limit.at(output), freeSpace, limit.refusal());
    }

    private StagedJoin.Begun withSinks(PendingCommit commit, PlannedJoin join) {
        return new StagedJoin.Begun(
                commit,
                new StagingSinks(
                        commit.staging(),
                        ResultFormat.of(join, request, layout -> commit.adaptLayout(layout.with(request.files())))));
    }

    private Committed publish(StagedJoin staged, CommitLatch<Committed> latch, JoinProgress progress) {
        progress.update("commit", DONE_BEFORE_COMMIT);
        List<DataFile> written =
                staged.outcome().taskResults().stream().flatMap(List::stream).toList();
        List<DataFile> files =
                request.partitioning().place(staged.begun().sinks().complete(written));
        JoinReport report = staged.outcome().report();
        return latch.guard(() -> staged.begun()
                .commit()
                .publish(files, asStored(report), step -> reportStep(step, files, latch, progress))
                .reporting(report));
    }

    /** Under a redaction pattern no key is stored, because a long one is shortened, and might then no longer match. */
    private JoinReport asStored(JoinReport report) {
        SQLConf conf = spark.sessionState().conf();
        return Setting.SHOWN_KEYS.number(conf) == 0
                        || conf.stringRedactionPattern().isDefined()
                ? report.redacted()
                : report;
    }

    /** The join with what the request's options add to it. */
    public PlannedJoin asRequested(PlannedJoin join) {
        String indicator = request.options().get(JoinDefinition.INDICATOR);
        if (indicator != null) {
            return join.withIndicator(indicator);
        }
        return request.options().containsKey(WriteRequest.PACKED) ? join.packed() : join;
    }

    /**
     * Runs the join and checks that no input has changed. A change can cause any failure, so
     * failures are checked too.
     */
    private static <T> T withUnchangedInputs(List<ScannedFiles> scans, Supplier<T> join) {
        T outcome;
        try {
            outcome = join.get();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (JobFailures.mayComeOfChangedInput(failure)) {
                scans.forEach(ScannedFiles::requireUnchanged);
            }
            throw failure;
        }
        scans.forEach(ScannedFiles::requireUnchanged);
        return outcome;
    }

    private void reportStep(CommitStep step, List<DataFile> files, CommitLatch<?> latch, JoinProgress progress) {
        progress.update("commit: " + step.label(), step == CommitStep.PUBLISHED ? 1 : DONE_BEFORE_COMMIT);
        if (step == CommitStep.CHECKED) {
            precondition.run();
        }
        if (request.overwrite() && output.isComparedAt(step)) {
            output.requireReplaceable(baseline, files);
        }
        if (step == CommitStep.CHECKED) {
            latch.pass();
        }
    }
}
