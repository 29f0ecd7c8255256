package io.evenjoin.spark.watch;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Daemons;
import io.evenjoin.storage.commit.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/**
 * Makes sure that a job ends. Spark waits for workers for ever and HDFS for many minutes, and neither can always be
 * interrupted; so the job runs on a thread of its own, which is left behind if it has to be.
 */
public final class Watchdog implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration STARTING_POLL = Duration.ofMillis(20);
    /** For a stopped job to clean up, or to finish a commit that is under way. */
    private static final Duration GRACE = Duration.ofSeconds(15);

    private final SparkSession session;
    private final SparkContext spark;

    private final Quorum quorum;
    private final List<Alarm> alarms;

    private Watchdog(SparkSession session) {
        Duration patience = patience(session);
        this.spark = session.sparkContext();
        this.session = session;
        this.quorum = Quorum.governing(session);
        this.alarms = new ArrayList<>(List.<Alarm>of(this::checkQuorum, new MissingInput(spark, patience)));
    }

    public static Watchdog forWriting(SparkSession session, Output output) {
        Watchdog watchdog = new Watchdog(session);
        watchdog.alarms.add(new SilentStore(output, patience(session)));
        return watchdog;
    }

    /** Watches work that commits nothing. */
    public static <T> T watchReading(SparkSession session, Supplier<T> work) {
        try (Watchdog watchdog = new Watchdog(session)) {
            return watchdog.watch(JoinProgress.NONE, gate -> {
                watchdog.awaitWorkers();
                return work.get();
            });
        }
    }

    static Duration patience(SparkSession session) {
        return Duration.ofSeconds(
                Setting.PATIENCE_SECONDS.number(session.sessionState().conf()));
    }

    /** On the job's thread: waits until there are enough workers, and those that have registered can take tasks. */
    public void awaitWorkers() {
        while (!Quorum.isElastic(spark) && !quorum.isMetBy(workers())) {
            Retries.pause(POLL);
        }
        Outage starting = new Outage(GRACE);
        while (someAreStarting() && !starting.hasOutlastedPatience()) {
            Retries.pause(STARTING_POLL);
        }
    }

    /** Runs the work, again if that may help, and returns its result, which must not be null. */
    public <T> T watch(JoinProgress progress, Function<Gate<T>, T> work) {
        Retries retries = new Retries(session, progress);
        Gate<T> gate = new Gate<>();
        FutureTask<T> job = new FutureTask<>(() -> retries.run(gate, () -> work.apply(gate)));
        Thread thread = Daemons.named("evenjoin-job").newThread(job);
        thread.start();
        try {
            while (true) {
                Optional<T> result = await(job, POLL);
                if (result.isPresent()) {
                    return result.get();
                }
                Optional<EvenJoinException> alarm = alarm();
                if (alarm.isPresent()) {
                    return stop(job, thread, gate, alarm.get());
                }
            }
        } catch (InterruptedException e) {
            try {
                return stop(job, thread, gate, Retries.interrupted(e));
            } finally {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    public void close() {
        alarms.forEach(Alarm::close);
    }

    private Optional<EvenJoinException> checkQuorum() {
        return Quorum.isElastic(spark) ? Optional.empty() : quorum.check(workers());
    }

    private int workers() {
        return spark.isLocal() ? 1 : Reachability.usable(spark).size();
    }

    /** Every started executor has a block manager, and so has the driver. */
    private boolean someAreStarting() {
        return !spark.isLocal() && spark.getExecutorMemoryStatus().size() <= workers();
    }

    private Optional<EvenJoinException> alarm() {
        if (spark.isStopped()) {
            return Optional.of(new EvenJoinException(
                    ErrorCode.JOB_FAILED, "Spark was stopped during the job.", "Run the same command again."));
        }
        return alarms.stream().flatMap(alarm -> alarm.check().stream()).findFirst();
    }

    private <T> T stop(FutureTask<T> job, Thread thread, Gate<T> gate, EvenJoinException reason) {
        if (gate.shut()) {
            thread.interrupt();
        }
        try {
            Optional<T> result = await(job, GRACE);
            if (result.isPresent()) {
                return result.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (EvenJoinException failure) {
            reason.addSuppressed(failure);
        }
        return gate.committed().orElseThrow(() -> gate.shut() ? reason : unknown(reason));
    }

    private static EvenJoinException unknown(EvenJoinException reason) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The result may or may not be committed. " + reason.problem(),
                "Run the same command again, which settles it.",
                reason);
    }

    private static <T> Optional<T> await(FutureTask<T> job, Duration limit) throws InterruptedException {
        try {
            return Optional.of(job.get(limit.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException stillRunning) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw JobFailures.of(e.getCause());
        }
    }
}
