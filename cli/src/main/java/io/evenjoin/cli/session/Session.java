package io.evenjoin.cli.session;

import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/** A Spark application that starts in the background, while its command looks at the inputs. */
public final class Session implements AutoCloseable {
    private final CompletableFuture<SparkSession> spark;
    private final Configuration hadoop;

    public Session(SparkSettings settings) {
        spark = CompletableFuture.supplyAsync(settings::start, task -> new Thread(task, "start-spark").start());
        hadoop = settings.hadoop();
    }

    public Configuration hadoop() {
        return hadoop;
    }

    /** Waits for the start. */
    public SparkSession spark() {
        return spark.join();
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
