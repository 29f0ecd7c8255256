package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.storage.commit.StorageFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkException;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that evenjoin tries again, on top of Spark's own retries of tasks and lost map output. A failure that one level
 * gives up on goes to the next. "Timeout" is {@link Setting#TIMEOUT_SECONDS}; "input timeout" is {@link #inputTimeout}.
 * "Input with no copy in reach" is an HDFS block of which no replica can be read. A monitored job is one that runs
 * under a {@link JobMonitor}, as our write does.
 *
 * <pre>
 *   what is tried again      after                          how often, or for how long
 *   ----------------------   ----------------------------   ---------------------------------------------------
 *   a task, by Spark         input with no copy in reach    spark.task.maxFailures times; each fails 5 s late
 *
 *   a stage's unfinished     input with no copy in reach    until no task has finished for the input timeout; see afterWorking
 *   tasks                    HDFS refusing their files      likewise; the job then starts over only if it has lost workers
 *                            another failure of a machine   for as long as each submission finishes some task
 *                            all of them being declined     until no task has finished for too long; see JoinPlacement
 *
 *   the first routing        a mapper's rerun differed      3 attempts
 *
 *   a join that has given    NOT_REPEATABLE                 10 attempts
 *   Spark no row yet
 *
 *   a monitored job, from    NOT_REPEATABLE                 10 attempts
 *   its start (an            TOO_FEW_MACHINES               3 attempts, or more within the input timeout
 *   auxiliary job keeps      JOB_FAILED, COUNTS_DISAGREE    3 attempts on a cluster; more within the input
 *   its finished tasks)                                     timeout, if the error came from the network or HDFS
 *                            DISK_FULL                      on a cluster 2 attempts, and one for each lost worker
 *                            a quota of HDFS                once more, with the smallest blocks; see needsSmallBlocks
 *
 *   a command's start, and   a call to the driver itself    10 attempts
 *   its planning             timed out, as without memory
 *
 *   listing the inputs on    TOO_FEW_MACHINES               for the timeout
 *   our own cluster
 *
 *   a command's whole        the master has dropped it      3 attempts
 *   Spark application
 * </pre>
 *
 * The {@link JobMonitor} ends any of a job's retries once a {@link HealthCheck} fails.
 */
public final class RetryPolicy {
    /** How many Spark applications a command may start. Each command knows what is left for the next one to do. */
    public static final int APPLICATION_ATTEMPTS = 3;

    public static final int ROUTING_ATTEMPTS = 3;

    private static final int JOB_ATTEMPTS = 3;
    private static final int START_ATTEMPTS = 10;

    /**
     * Generous, because each attempt follows a loss of map output, and Spark itself survives four of those in a row.
     */
    private static final int NOT_REPEATABLE_ATTEMPTS = 10;

    private static final Duration JOB_DELAY = Duration.ofSeconds(3);
    private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);
    private static final Duration LISTING_DELAY = Duration.ofMillis(200);

    /** Spark gives a stage up after four failures of one task. This delay lets the stage's other tasks finish first. */
    private static final Duration MISSING_INPUT_DELAY = Duration.ofSeconds(5);

    private static final int WORKERS_PER_EXTRA_TIMEOUT = 100;
    private static final int MAX_EXTRA_TIMEOUTS = 10;

    /** Set on a job's own thread, and so it ends with the job. */
    private static final ThreadLocal<Boolean> HAS_MET_A_QUOTA = ThreadLocal.withInitial(() -> false);

    private static final Logger LOG = LoggerFactory.getLogger(RetryPolicy.class);

    private RetryPolicy() {}

    /**
     * How long a job waits for input that has no copy in reach: the timeout, and as long again for every 100 workers.
     * When a tenth of hundreds of workers are away, some HDFS block is sure to have all its copies on them, so a large
     * cluster must wait for machines to restart.
     */
    public static Duration inputTimeout(SparkContext spark, SQLConf conf) {
        int workers = spark.isLocal() ? 1 : ExecutorState.registered(spark);
        return Setting.TIMEOUT_SECONDS.seconds(conf).multipliedBy(1L + workers / WORKERS_PER_EXTRA_TIMEOUT);
    }

    /**
     * The input timeout plus the time that the job has worked so far, which counts for at most ten timeouts. The more
     * work giving up would discard, the longer a job waits.
     */
    static Duration afterWorking(Duration inputTimeout, Duration worked) {
        return inputTimeout.plus(Collections.min(List.of(worked, inputTimeout.multipliedBy(MAX_EXTRA_TIMEOUTS))));
    }

    /**
     * Whether an earlier attempt of this thread's job has exceeded a quota. HDFS charges each open file whole blocks, and
     * our tasks have more files open than Spark's. No job asks for quotas beforehand, since for a folder without one the
     * name node then walks its whole tree.
     */
    public static boolean needsSmallBlocks() {
        return HAS_MET_A_QUOTA.get();
    }

    public static void delayFailureOnMissingInput(TaskContext task) {
        task.addTaskFailureListener((failed, failure) -> {
            if (JobFailures.unreachableInput(failure).isPresent()) {
                LockSupport.parkNanos(MISSING_INPUT_DELAY.toNanos());
            }
        });
    }

    /**
     * Runs a step of a command's start, and retries after a timeout. On an overloaded machine, Spark's calls to its own
     * threads can time out.
     */
    public static <T> T runStarting(Callable<T> step) throws Exception {
        for (int attempt = 1; ; attempt++) {
            try {
                return step.call();
            } catch (Exception failure) {
                if (attempt == START_ATTEMPTS
                        || Thread.currentThread().isInterrupted()
                        || StorageFailure.chain(failure).noneMatch(TimeoutException.class::isInstance)
                        || JobFailures.of(failure).code() != ErrorCode.JOB_FAILED) {
                    throw failure;
                }
                LOG.warn("Attempt {} to start has timed out", attempt, failure);
            }
        }
    }

    /** Runs the stages of a join that come before Spark reads any of its rows, and starts over if a side may differ. */
    public static <T> T runUnread(Supplier<T> stages) {
        for (int attempt = 1; ; attempt++) {
            try {
                return stages.get();
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                if (attempt == NOT_REPEATABLE_ATTEMPTS || !JobFailures.isNotRepeatable(failure)) {
                    throw failure;
                }
                LOG.warn(
                        "Starting the join over: attempt {} failed with {}",
                        attempt,
                        ErrorCode.NOT_REPEATABLE,
                        failure);
            }
        }
    }

    /** Runs work that lists the inputs or reads their footers. */
    public static <T> T runListing(Duration timeout, Callable<T> work) throws Exception {
        for (long startNanos = System.nanoTime(); ; JobThread.pause(LISTING_DELAY)) {
            try {
                return work.call();
            } catch (Exception failure) {
                if (JobFailures.of(failure).code() != ErrorCode.TOO_FEW_MACHINES || !isWithin(timeout, startNanos)) {
                    throw failure;
                }
            }
        }
    }

    private static boolean isWithin(Duration timeout, long sinceNanos) {
        return System.nanoTime() - sinceNanos < timeout.toNanos();
    }

    /**
     * The retries of one stage that Spark has given up. Starting the job over would discard the stage's finished tasks.
     */
    public static final class ForStage {
        private final String stage;
        private final Duration inputTimeout;
        private final long joinStartNanos;
        private int mostFinished;
        private boolean wasRefused;
        private long lastProgressNanos = System.nanoTime();

        public ForStage(String stage, Duration inputTimeout, long joinStartNanos) {
            this.joinStartNanos = joinStartNanos;
            this.stage = stage;
            this.inputTimeout = inputTimeout;
        }

        public boolean shouldResubmit(Exception failure, int finishedTasks) {
            boolean advanced = finishedTasks > mostFinished;
            boolean refused = StorageFailure.writesRefused(failure).isPresent();
            if (advanced || (refused && !wasRefused)) {
                mostFinished = finishedTasks;
                lastProgressNanos = System.nanoTime();
            }
            if (refused) {
                wasRefused = true;
                JobThread.pause(REFUSAL_DELAY);
            }
            Duration worked = Duration.ofNanos(refused ? 0 : lastProgressNanos - joinStartNanos);
            boolean resubmit = (refused || JobFailures.unreachableInput(failure).isPresent())
                    ? isWithin(afterWorking(inputTimeout, worked), lastProgressNanos)
                    : advanced && JobFailures.leavesStageSound(failure);
            if (resubmit) {
                LOG.info(
                        "Resubmitting stage '{}' after {}; {} of its tasks have finished",
                        stage,
                        JobFailures.of(failure).code(),
                        finishedTasks);
            }
            return resubmit;
        }
    }

    /** The retries of a whole job. They run on the job's thread. */
    record ForJob(SparkContext spark, Duration inputTimeout, QuorumCheck workers, JoinProgress progress) {
        <T> T run(CommitLatch<T> latch, Supplier<T> job) {
            long firstFailureNanos = 0;
            for (int attempt = 1; ; attempt++) {
                try {
                    return job.get();
                } catch (Exception thrown) { // Scala throws checked exceptions without declaring them.
                    firstFailureNanos = attempt == 1 ? System.nanoTime() : firstFailureNanos;
                    EvenJoinException failure = errorOf(thrown);
                    // A library may leave the interrupt flag set after a timeout. A real stop aborts the latch first.
                    Thread.interrupted();
                    if (spark.isStopped()
                            || latch.isAborted()
                            || !shouldRetry(failure, attempt, isWithin(inputTimeout, firstFailureNanos))) {
                        throw failure;
                    }
                    HAS_MET_A_QUOTA.set(needsSmallBlocks() || StorageFailure.isOverQuota(failure));
                    LOG.warn("Starting the job over: attempt {} failed with {}", attempt, failure.code(), failure);
                    JobThread.pause(failure.code() == ErrorCode.NOT_REPEATABLE ? Duration.ZERO : JOB_DELAY);
                    // With too few workers, an attempt would only fail in a way that hides the cause.
                    workers.awaitEnough();
                    progress.update("start over after " + failure.code(), 0);
                }
            }
        }

        /**
         * The error for a failed attempt. If HDFS refused a stage's files while all workers were up, the error is
         * final: the stage has already waited for HDFS, and a new shuffle cannot help.
         */
        private EvenJoinException errorOf(Exception thrown) {
            EvenJoinException failure = JobFailures.of(thrown);
            return thrown instanceof SparkException && workers.missing() == 0
                    ? StorageFailure.writesRefused(thrown).orElse(failure)
                    : failure;
        }

        /** Applies the table above. A local master gets fewer retries, since it has no other machine to try. */
        private boolean shouldRetry(EvenJoinException failure, int attempt, boolean withinTimeout) {
            return switch (failure.code()) {
                case NOT_REPEATABLE -> attempt < NOT_REPEATABLE_ATTEMPTS;
                // A plugin may exclude the few workers whose disks are full, but each may take an attempt to show.
                case DISK_FULL ->
                    StorageFailure.isOverQuota(failure)
                            ? !needsSmallBlocks()
                            : attempt <= 1 + workers.missing() && !spark.isLocal();
                case TOO_FEW_MACHINES -> attempt < JOB_ATTEMPTS || withinTimeout;
                case JOB_FAILED, COUNTS_DISAGREE ->
                    (attempt < JOB_ATTEMPTS && !spark.isLocal())
                            || (withinTimeout && JobFailures.pointsAtMachines(failure));
                default -> false;
            };
        }
    }
}
