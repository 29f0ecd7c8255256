package io.evenjoin.cli.session;

import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.storage.store.DaemonThreads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/** A command's Spark application. It starts in the background, while the command lists and checks its inputs. */
public final class Session implements AutoCloseable {

    private static final Duration EXECUTOR_START_TIMEOUT = Duration.ofSeconds(30);
    /** Spark's stop waits 30 s or more for dead machines. The master cleans up after an application anyway. */
    private static final long STOP_TIMEOUT_SECONDS = 5;

    private static final long MASTER_POLL_SECONDS = 3;
    private static final Duration QUIET_PERIOD = Duration.ofMillis(1500);

    private final CompletableFuture<SparkSession> spark = new CompletableFuture<>();
    private final Thread starter;
    private final Optional<YarnQueue> queue;
    private final Configuration hadoop;
    private final Optional<ClusterClient> cluster;
    private volatile Optional<EvenJoinException> lossOfHdfs = Optional.empty();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-master"));

    public Session(SparkSettings settings) {
        queue = settings.waitsInYarnQueue() ? Optional.of(new YarnQueue()) : Optional.empty();
        SparkSettings tagged = queue.map(yarn -> yarn.tagged(settings)).orElse(settings);
        starter = new Thread(
                () -> spark.completeAsync(
                        () -> Failable.call(() -> RetryPolicy.runStarting(tagged::start)), Runnable::run),
                "start-spark");
        starter.start();
        hadoop = settings.hadoop();
        cluster = settings.cluster();
        cluster.ifPresent(this::stopIfMasterLosesIt);
    }

    /**
     * Runs a command's work in a session, and again in a new one if the cluster drops the application or never accepts
     * it. So the work must do no harm if it is begun again.
     */
    public static <T> T run(
            Callable<SparkSettings> settings, Consumer<String> tell, FailableFunction<Session, T, Exception> work)
            throws Exception {
        for (int attempt = 1; ; attempt++) {
            try (Session session = new Session(settings.call())) {
                try {
                    return work.apply(session);
                } catch (Exception failure) {
                    if (attempt == RetryPolicy.APPLICATION_ATTEMPTS || !session.isLostBy(failure)) {
                        throw failure;
                    }
                    tell.accept("The cluster has dropped the job. Submitting it again.");
                }
            }
        }
    }

    public Configuration hadoop() {
        return hadoop;
    }

    /** Waits for Spark to start, and makes the session the calling thread's active one. */
    public SparkSession spark() {
        SparkSession.setActiveSession(spark.join());
        return spark.join();
    }

    /**
     * A monitor for the command's jobs. On our cluster all of them share one quorum, so its timeout does not start
     * again for each job.
     */
    public JobMonitor monitor() {
        return cluster.map(client -> new JobMonitor(spark(), client.quorum(), client::giveUpWithoutNameNode))
                .orElseGet(() -> new JobMonitor(spark(), (output, error) -> {
                    if (output.toString().startsWith("hdfs:")) {
                        lossOfHdfs = Optional.of(error);
                    }
                }));
    }

    /** The error of a job that has waited for a name node for the whole timeout. On our cluster, the quorum has it. */
    public Optional<EvenJoinException> lossOfHdfs() {
        return lossOfHdfs;
    }

    /**
     * Runs work on the driver, such as reading footers. With {@code --cluster}, it fails instead of hanging if too few
     * machines are up.
     */
    public <T> T prepare(Callable<T> preparation) throws Exception {
        return RetryPolicy.runStarting(cluster.isPresent() ? () -> cluster.get().read(preparation) : preparation);
    }

    /**
     * Waits until the executors have started. Call it as late as possible, so that their start overlaps the driver's
     * work.
     */
    public void awaitWorkers(Consumer<String> tell) throws Exception {
        prepare(spark::join);
        SparkContext context = spark().sparkContext();
        cluster.ifPresentOrElse(client -> client.awaitExecutors(context, tell), () -> awaitSteadyExecutors(context));
    }

    /**
     * Waits until no new executor has registered for a while. Other cluster managers do not say how many are coming,
     * but start them together.
     */
    private static void awaitSteadyExecutors(SparkContext context) {
        if (context.isLocal() || ExecutorState.isDynamic(context)) {
            return;
        }
        PollTimer overall = new PollTimer(EXECUTOR_START_TIMEOUT);
        PollTimer quiet = new PollTimer(QUIET_PERIOD);
        for (int seen = 0; overall.pauseUnlessExpired() && !context.isStopped(); ) {
            int executors = ExecutorState.registered(context);
            if (executors == 0 || executors > seen) {
                quiet.restart();
            } else if (!quiet.pauseUnlessExpired()) {
                return;
            }
            seen = executors;
        }
    }

    /**
     * Whether the cluster has ended the application, forgotten it, or was away when it started. Only a new session gets
     * workers again.
     */
    public boolean isLost() {
        return !timer.isShutdown()
                && spark.isDone()
                && (spark.isCompletedExceptionally()
                        ? cluster.isPresent()
                        : spark.join().sparkContext().isStopped());
    }

    /** Whether the application is lost, and the failure has no cause that a new one would meet too. */
    public boolean isLostBy(Exception failure) {
        return isLost() && JobFailures.of(failure).code() == ErrorCode.JOB_FAILED;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If Spark never starts, there is nothing to watch.
    private void stopIfMasterLosesIt(ClusterClient client) {
        Runnable check = () -> {
            SparkContext context = spark.join().sparkContext();
            if (ExecutorState.registered(context) == 0 && client.hasForgotten(context)) {
                context.stop();
            }
        };
        timer.scheduleWithFixedDelay(check, MASTER_POLL_SECONDS, MASTER_POLL_SECONDS, TimeUnit.SECONDS);
    }

    /** Stops the application, which fails its running jobs and all later ones. Any thread may call it. */
    public synchronized void stop() {
        timer.shutdown();
        boolean leavesQueue = queue.isPresent() && !spark.isDone();
        if (leavesQueue) {
            starter.interrupt();
        }
        CompletableFuture<Void> stopped = spark.thenAcceptAsync(
                        SparkSession::stop,
                        task -> DaemonThreads.named("stop-spark")
                                .newThread(task)
                                .start())
                .exceptionally(neverStarted -> null);
        if (cluster.isPresent()) {
            stopped.completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        stopped.join();
        if (leavesQueue) {
            queue.get().withdraw(hadoop);
        }
    }

    @Override
    public void close() {
        stop();
    }
}
