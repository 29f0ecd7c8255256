package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/** Starts a whole job over where Spark gives up: a few times in any case, and for a patience if machines are missing. */
final class Retries {
    private static final int ATTEMPTS = 3;

    /** Each of these follows the loss of some map output, of which Spark by default outlives four in a row. */
    private static final int ATTEMPTS_AFTER_RERUNS = 10;

    private static final Duration PAUSE = Duration.ofSeconds(3);

    private final SparkContext spark;
    private final Duration patience;
    private final QuorumCheck workers;
    private final JoinProgress progress;

    Retries(SparkContext spark, Duration patience, QuorumCheck workers, JoinProgress progress) {
        this.spark = spark;
        this.patience = patience;
        this.workers = workers;
        this.progress = progress;
    }

    <T> T run(CommitLatch<T> gate, Supplier<T> job) {
        long firstFailureNanos = 0;
        for (int attempt = 1; ; attempt++) {
            try {
                return job.get();
            } catch (Exception thrown) { // Scala throws checked exceptions without declaring them.
                firstFailureNanos = attempt == 1 ? System.nanoTime() : firstFailureNanos;
                EvenJoinException failure = JobFailures.of(thrown);
                boolean patient = System.nanoTime() - firstFailureNanos < patience.toNanos();
                // A library may leave the flag set after a time-out. A job that is really stopped has its gate shut
                // first.
                Thread.interrupted();
                if (spark.isStopped() || gate.isShut() || !isWorthRetrying(failure, attempt, patient)) {
                    throw failure;
                }
                LoggerFactory.getLogger(Retries.class).warn("Starting the job over", failure);
                JobThread.pause(failure.code() == ErrorCode.NOT_REPEATABLE ? Duration.ZERO : PAUSE);
                // Without them, attempts would only fail in ways that hide the cause.
                workers.awaitEnough();
                progress.update("start over after " + failure.code(), 0);
            }
        }
    }

    /** One process has no other machine to try. */
    private boolean isWorthRetrying(EvenJoinException failure, int attempt, boolean patient) {
        return switch (failure.code()) {
            case NOT_REPEATABLE -> attempt < ATTEMPTS_AFTER_RERUNS;
            // If it is a few workers' disks, a plugin may exclude them; but each may show in an attempt of its own.
            case DISK_FULL -> attempt <= 1 + workers.missing() && !spark.isLocal();
            case TOO_FEW_MACHINES -> attempt < ATTEMPTS || patient;
            case JOB_FAILED, COUNTS_DISAGREE ->
                (attempt < ATTEMPTS && !spark.isLocal()) || (patient && JobFailures.pointsAtMachines(failure));
            default -> false;
        };
    }
}
