package io.evenjoin.spark.write;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.failure.CommitLatch;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.metrics.ApplicationMetrics;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.SessionScope;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of every write, whatever makes its files. It ends with a durable result, or with an error and no result.
 *
 * <pre>
 *   begin --> compare with the baseline --> FileProducer --> precondition, compare again, latch --> publish
 *     ^  \                                      |
 *     |   `--> an earlier run's result          | a failure that RetryPolicy tries again
 *     `-----------------------------------------'
 * </pre>
 */
public final class CommittedWrite {
    private static final double DONE_BEFORE_COMMIT = 0.97;

    /** The failures that cast no doubt on the finished work, and that the same command may get past. */
    private static final Set<ErrorCode> RESUMED_AFTER = Set.of(
            ErrorCode.TOO_FEW_MACHINES,
            ErrorCode.WORKERS_BUSY,
            ErrorCode.TASKS_HUNG,
            ErrorCode.WRITES_REFUSED,
            ErrorCode.INTERRUPTED,
            ErrorCode.JOB_FAILED);

    private static final Logger LOG = LoggerFactory.getLogger(CommittedWrite.class);

    private final SparkSession spark;
    private final Output output;
    private final IfExists ifExists;
    private final JobDescription job;
    private final Runnable precondition;

    /** Null until it is given, or until the first attempt notes it. */
    private volatile Baseline baseline;

    private volatile boolean countsBadValues = true;

    /** @param precondition may throw, just before the commit changes what a reader sees */
    public CommittedWrite(
            SparkSession spark, Output output, JobDescription job, IfExists ifExists, Runnable precondition) {
        this.spark = spark;
        this.output = output;
        this.job = job;
        this.ifExists = ifExists;
        this.precondition = precondition;
    }

    /** Lets an overwrite replace only this, which the command noted when it was submitted. */
    public CommittedWrite replacing(Baseline submitted) {
        baseline = submitted;
        return this;
    }

    void notCountingBadValues() {
        countsBadValues = false;
    }

    JobDescription description() {
        return job;
    }

    void checkOutput() {
        output.preview(job, ifExists);
    }

    boolean isCommitted() {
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
     * Runs the write. It stops early if the thread is interrupted or Spark is stopped, unless the commit is under way.
     *
     * @throws EvenJoinException for every failure; only COMMIT_UNKNOWN may leave a result
     */
    public Committed run(FileProducer files, JobMonitor monitor, JoinProgress progress) {
        return runAttempts(monitor, progress, latch -> attempt(files, monitor, latch, progress));
    }

    /** Likewise, for a caller that chooses between {@link #attempt} and {@link #publish} each time. */
    Committed runAttempts(
            JobMonitor monitor, JoinProgress progress, Function<CommitLatch<Committed>, Committed> attempt) {
        ApplicationMetrics metrics = ApplicationMetrics.of(spark.sparkContext());
        Committed committed;
        try {
            committed = monitor.runWriting(output, progress, attempt);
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

    Committed attempt(FileProducer files, JobMonitor monitor, CommitLatch<Committed> latch, JoinProgress progress) {
        return SessionScope.run(spark, () -> {
            BeginResult begun = begin();
            if (begun instanceof Committed earlier) {
                files.checkBeforeReuse();
                return earlier;
            }
            try (PendingCommit commit = (PendingCommit) begun) {
                try {
                    return publish(commit, files.write(commit, monitor::awaitWorkers, progress), latch, progress);
                } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                    if (!RESUMED_AFTER.contains(JobFailures.of(failure).code())) {
                        commit.discardProgress();
                    }
                    throw failure;
                }
            }
        });
    }

    /**
     * A commit guards what it found when it began. So it is enough to compare the output with the baseline once, after
     * that moment. One of many steps guards nothing so early, and is compared when it is about to change the output.
     */
    BeginResult begin() {
        if (ifExists == IfExists.KEEP) {
            return output.begin(job, IfExists.KEEP);
        }
        if (baseline == null) {
            baseline = output.baseline();
        }
        if (job.hasRunId()) {
            // A later overwrite may have set this run's result aside, and died.
            output.recover();
            Optional<Committed> ofSameRun = sameResult();
            if (ofSameRun.isPresent()) {
                return ofSameRun.get();
            }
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

    Committed publish(
            PendingCommit commit, FileProducer.Written written, CommitLatch<Committed> latch, JoinProgress progress) {
        progress.update("commit", DONE_BEFORE_COMMIT);
        List<DataFile> files = written.files();
        JoinReport report = written.report();
        return latch.guard(
                () -> commit.publish(files, asStored(report), step -> reportStep(step, files, latch, progress))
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

    private void reportStep(CommitStep step, List<DataFile> files, CommitLatch<?> latch, JoinProgress progress) {
        progress.update("commit: " + step.label(), step == CommitStep.PUBLISHED ? 1 : DONE_BEFORE_COMMIT);
        if (step == CommitStep.CHECKED) {
            precondition.run();
        }
        if (ifExists == IfExists.OVERWRITE && output.isComparedAt(step)) {
            output.requireReplaceable(baseline, files);
        }
        if (step == CommitStep.CHECKED) {
            latch.pass();
        }
    }
}
