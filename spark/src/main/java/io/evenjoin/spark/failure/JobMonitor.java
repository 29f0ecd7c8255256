package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Makes sure that a job ends, where Spark would wait for workers for ever, and HDFS for many minutes. The job runs on a
 * thread of its own, and the caller's thread polls the health checks.
 *
 * <pre>
 *   job's thread      attempt --X  wait for workers  attempt ----- commit latch -- commit      as often as RetryPolicy allows
 *                                                                       ^
 *   caller's thread   quorum? input? file system? ... a check fails: abort, and throw its error
 * </pre>
 *
 * Several jobs may share a monitor, and then share its quorum.
 */
public final class JobMonitor {
    /** The local property that has the same value in all Spark jobs of one monitored job. */
    public static final String JOB_PROPERTY = "evenjoin.monitored";

    /** The local property that marks the Spark jobs of which nothing is visible before evenjoin's commit. */
    public static final String STAGED_PROPERTY = "evenjoin.staged";

    private static final Duration POLL = Duration.ofMillis(200);

    private final SparkContext spark;
    private final SQLConf conf;
    private final QuorumCheck workers;
    private final BiConsumer<Output, EvenJoinException> onLostFileSystem;

    /** With the quorum that the session's settings ask for, if any. */
    public JobMonitor(SparkSession session) {
        this(session, (output, error) -> {});
    }

    /** @param onLostFileSystem gets an output that has not answered for the timeout, and its job's error */
    public JobMonitor(SparkSession session, BiConsumer<Output, EvenJoinException> onLostFileSystem) {
        this(session, Quorum.of(session.sparkContext(), session.sessionState().conf()), onLostFileSystem);
    }

    /** With a quorum that was counting workers before the session started. */
    public JobMonitor(SparkSession session, Quorum quorum) {
        this(session, quorum, error -> {});
    }

    /** @param onLostFileSystem gets the error of a job whose output has not answered for the timeout */
    public JobMonitor(SparkSession session, Quorum quorum, Consumer<EvenJoinException> onLostFileSystem) {
        this(session, Optional.of(quorum), (output, error) -> onLostFileSystem.accept(error));
    }

    private JobMonitor(
            SparkSession session, Optional<Quorum> quorum, BiConsumer<Output, EvenJoinException> onLostFileSystem) {
        this.onLostFileSystem = onLostFileSystem;
        spark = session.sparkContext();
        conf = session.sessionState().conf();
        workers = new QuorumCheck(spark, quorum);
    }

    /** Runs work that commits nothing, and returns its result, which must not be null. */
    public <T> T runReading(Supplier<T> work) {
        return run(Optional.empty(), JoinProgress.NONE, latch -> {
            awaitWorkers();
            return work.get();
        });
    }

    /** Runs work that commits to the output. The work must call {@link #awaitWorkers} before its first task. */
    public <T> T runWriting(Output output, JoinProgress progress, Function<CommitLatch<T>, T> work) {
        return run(Optional.of(output), progress, work);
    }

    /** To be called on the job's thread. */
    public void awaitWorkers() {
        workers.awaitEnough();
    }

    private <T> T run(Optional<Output> output, JoinProgress progress, Function<CommitLatch<T>, T> work) {
        workers.quorum().flatMap(Quorum::finalError).ifPresent(error -> {
            throw error;
        });
        Duration inputTimeout = RetryPolicy.inputTimeout(spark, conf);
        RetryPolicy.ForJob retries = new RetryPolicy.ForJob(spark, inputTimeout, workers, progress);
        List<HealthCheck> checks = new ArrayList<>();
        // Without a quorum, a job waits for missing machines for as long as Spark and Hadoop are set to.
        if (workers.quorum().isPresent()) {
            checks.addAll(List.of(workers, new MissingInputCheck(spark, inputTimeout)));
            output.ifPresent(target -> checks.add(new FileSystemCheck(
                    target, Setting.TIMEOUT_SECONDS.seconds(conf), error -> onLostFileSystem.accept(target, error))));
        }
        try {
            return await(
                    new JobThread<>(latch -> {
                        // The properties end with the job's thread.
                        spark.setLocalProperty(JOB_PROPERTY, UUID.randomUUID().toString());
                        output.ifPresent(any -> spark.setLocalProperty(STAGED_PROPERTY, "true"));
                        return retries.run(latch, () -> work.apply(latch));
                    }),
                    checks);
        } finally {
            checks.forEach(HealthCheck::close);
        }
    }

    private <T> T await(JobThread<T> job, List<HealthCheck> checks) {
        try {
            while (true) {
                Optional<T> result = job.await(POLL).or(() -> firstError(checks).map(job::stop));
                if (result.isPresent()) {
                    return result.get();
                }
            }
        } catch (InterruptedException e) {
            try {
                return job.stop(JobThread.interrupted(e));
            } finally {
                Thread.currentThread().interrupt();
            }
        }
    }

    private Optional<EvenJoinException> firstError(List<HealthCheck> checks) {
        if (spark.isStopped()) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.JOB_FAILED, "Spark was stopped during the job.", "Run the same command again."));
        }
        return checks.stream().flatMap(check -> check.check().stream()).findFirst();
    }
}
