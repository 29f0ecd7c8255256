package io.evenjoin.cli.session;

import io.evenjoin.cli.cluster.client.ClusterClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/** A Spark application that starts in the background, while its command looks at the inputs. */
public final class Session implements AutoCloseable {
    private final CompletableFuture<SparkSession> spark;
    private final Configuration hadoop;
    private final Optional<ClusterClient> cluster;

    public Session(SparkSettings settings) {
        spark = CompletableFuture.supplyAsync(settings::start, task -> new Thread(task, "start-spark").start());
        hadoop = settings.hadoop();
        cluster = settings.cluster();
    }

    public Configuration hadoop() {
        return hadoop;
    }

    /** Waits for the start. Spark keeps its current session for each thread, so this makes it the caller's. */
    public SparkSession spark() {
        SparkSession.setActiveSession(spark.join());
        return spark.join();
    }

    /** Call it as late as possible: the executors start meanwhile. */
    public void awaitWorkers(Consumer<String> tell) {
        cluster.ifPresent(client -> client.awaitTurn(spark().sparkContext(), tell));
    }

    /** From any thread: fails the jobs that are running, and all later ones. */
    public void stop() {
        spark.thenAccept(SparkSession::stop).exceptionally(neverStarted -> null).join();
    }

    @Override
    public void close() {
        stop();
    }
}
