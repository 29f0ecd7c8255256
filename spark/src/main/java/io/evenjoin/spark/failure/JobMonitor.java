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
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/**
 * Makes sure that a job ends, where Spark would wait for workers for ever and HDFS for many minutes.
 *
 * <pre>
 *   JobThread   attempt --X  wait for workers  attempt ------------ CommitLatch -- commit      as often as Retries allows
 *                                                                    ^
 *   Watchdog    QuorumCheck? MissingInput? SilentStore? ... then shut it, and fail
 * </pre>
 */
public final class JobMonitor implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);

    private final SparkContext spark;
    private final Duration patience;
    private final Duration patienceWithData;
    private final QuorumCheck workers;
    private final List<HealthCheck> alarms = new ArrayList<>();

    private JobMonitor(SparkSession session) {
        spark = session.sparkContext();
        patience = Duration.ofSeconds(
                Setting.PATIENCE_SECONDS.number(session.sessionState().conf()));
        patienceWithData =
                MissingInputCheck.patience(spark, session.sessionState().conf());
        workers = new QuorumCheck(spark, Quorum.of(spark, session.sessionState().conf()));
        // Without a quorum a job waits for missing machines for as long as Spark and Hadoop are set to.
        workers.quorum()
                .ifPresent(any -> alarms.addAll(List.of(workers, new MissingInputCheck(spark, patienceWithData))));
    }

    public static JobMonitor forWriting(SparkSession session, Output output) {
        JobMonitor watchdog = new JobMonitor(session);
        watchdog.workers.quorum().ifPresent(any -> watchdog.alarms.add(new FileSystemCheck(output, watchdog.patience)));
        return watchdog;
    }

    /** Watches work that commits nothing. */
    public static <T> T watchReading(SparkSession session, Supplier<T> work) {
        try (JobMonitor watchdog = new JobMonitor(session)) {
            return watchdog.watch(JoinProgress.NONE, gate -> {
                watchdog.awaitWorkers();
                return work.get();
            });
        }
    }

    /** On the job's thread, before its first task. */
    public void awaitWorkers() {
        workers.awaitEnough();
    }

    /** Runs the work, again if that may help, and returns its result, which must not be null. */
    public <T> T watch(JoinProgress progress, Function<CommitLatch<T>, T> work) {
        Retries retries = new Retries(spark, patienceWithData, workers, progress);
        JobThread<T> job = new JobThread<>(gate -> retries.run(gate, () -> work.apply(gate)));
        try {
            while (true) {
                Optional<T> result = job.await(POLL);
                if (result.isPresent()) {
                    return result.get();
                }
                Optional<EvenJoinException> alarm = alarm();
                if (alarm.isPresent()) {
                    return job.stop(alarm.get());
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

    @Override
    public void close() {
        alarms.forEach(HealthCheck::close);
    }

    private Optional<EvenJoinException> alarm() {
        if (spark.isStopped()) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.JOB_FAILED, "Spark was stopped during the job.", "Run the same command again."));
        }
        return alarms.stream().flatMap(alarm -> alarm.check().stream()).findFirst();
    }
}
