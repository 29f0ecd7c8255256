package io.evenjoin.cli.session;

import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.storage.store.DaemonThreads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/** A Spark application that starts in the background, while its command looks at the inputs. */
public final class Session implements AutoCloseable {
    /** How many a command starts, if the cluster keeps dropping them. */
    public static final int ATTEMPTS = 3;

    private static final Duration LONGEST_START = Duration.ofSeconds(30);
    /** Spark would wait half a minute and more for machines that are gone. The master tidies up after us anyway. */
    private static final long LONGEST_WAIT_TO_STOP_SECONDS = 5;

    private static final long ASK_MASTER_SECONDS = 3;
    private static final Duration LULL = Duration.ofMillis(1500);

    private final CompletableFuture<SparkSession> spark;
    private final Configuration hadoop;
    private final Optional<ClusterClient> cluster;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-master"));

    public Session(SparkSettings settings) {
        spark = CompletableFuture.supplyAsync(settings::start, task -> new Thread(task, "start-spark").start());
        hadoop = settings.hadoop();
        cluster = settings.cluster();
        cluster.ifPresent(this::stopOnceForgotten);
    }

    public Configuration hadoop() {
        return hadoop;
    }

    /** Waits for the start. Spark keeps its current session for each thread, so this makes it the caller's. */
    public SparkSession spark() {
        SparkSession.setActiveSession(spark.join());
        return spark.join();
    }

    /** Runs what comes before the workers' part, such as reading footers. On our cluster it cannot hang for lack of them. */
    public <T> T prepare(Callable<T> preparation) throws Exception {
        return cluster.isPresent() ? cluster.get().read(preparation) : preparation.call();
    }

    /** Call it as late as possible: the executors start meanwhile. */
    public void awaitWorkers(Consumer<String> tell) throws Exception {
        prepare(spark::join);
        SparkContext context = spark().sparkContext();
        cluster.ifPresentOrElse(client -> client.awaitTurn(context, tell), () -> awaitSteadyExecutors(context));
    }

    /** Another cluster does not say how many executors are coming. They start together, so a lull means that all have. */
    private static void awaitSteadyExecutors(SparkContext context) {
        if (context.isLocal() || context.executorAllocationManager().isDefined()) {
            return;
        }
        Patience overall = new Patience(LONGEST_START);
        Patience lull = new Patience(LULL);
        for (int seen = 0; overall.waitsLonger() && !context.isStopped(); ) {
            int executors = context.getExecutorIds().size();
            if (executors == 0 || executors > seen) {
                lull.renew();
            } else if (!lull.waitsLonger()) {
                return;
            }
            seen = executors;
        }
    }

    /** Whether the cluster has ended the application, or forgotten it. Only a new session gets workers again. */
    public boolean isLost() {
        return !timer.isShutdown()
                && spark.isDone()
                && !spark.isCompletedExceptionally()
                && spark.join().sparkContext().isStopped();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If Spark never starts, there is nothing to watch.
    private void stopOnceForgotten(ClusterClient client) {
        Runnable check = () -> {
            SparkContext context = spark.join().sparkContext();
            if (context.getExecutorIds().isEmpty() && client.hasForgotten(context)) {
                context.stop();
            }
        };
        timer.scheduleWithFixedDelay(check, ASK_MASTER_SECONDS, ASK_MASTER_SECONDS, TimeUnit.SECONDS);
    }

    /** From any thread: fails the jobs that are running, and all later ones. */
    public void stop() {
        timer.shutdown();
        CompletableFuture<Void> stopped = spark.thenAcceptAsync(
                        SparkSession::stop,
                        task -> DaemonThreads.named("stop-spark")
                                .newThread(task)
                                .start())
                .exceptionally(neverStarted -> null);
        if (cluster.isPresent()) {
            stopped.completeOnTimeout(null, LONGEST_WAIT_TO_STOP_SECONDS, TimeUnit.SECONDS);
        }
        stopped.join();
    }

    @Override
    public void close() {
        stop();
    }
}
