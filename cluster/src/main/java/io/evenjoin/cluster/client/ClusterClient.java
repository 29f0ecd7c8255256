package io.evenjoin.cluster.client;

import io.evenjoin.cluster.daemon.WorkerDaemons;
import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.Worker;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.cluster.layout.Settings;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;

/** What a command needs to use the cluster that {@code --cluster} names. No wait here outlasts its {@link Vigil}. */
public final class ClusterClient {
    /** Longer than Spark takes to start, if the master accepts it. */
    private static final int SUSPICIOUS_SECONDS = 8;

    private final ClusterFolder folder;
    private final Vigil vigil;

    public ClusterClient(Path folder) throws IOException {
        this(folder, Map.of());
    }

    public ClusterClient(Path folder, Map<String, String> usersSettings) throws IOException {
        this.folder = ClusterFolder.open(folder);
        this.vigil = Vigil.over(this.folder, usersSettings);
    }

    /** Waits for an active name node. Bare paths are in the cluster's HDFS. The workers have our jars already. */
    public Map<String, String> settings() {
        vigil.awaitNameNode();
        Map<String, String> settings = Settings.ofSparkClient(folder.client());
        settings.put("spark.executor.defaultJavaOptions", WorkerDaemons.EXECUTOR_OPTIONS);
        return settings;
    }

    /** Waits for enough workers, and returns the largest heap that all of them can give an executor. */
    public int awaitExecutorHeapMebibytes() {
        for (Patience pace = Patience.endless(); ; pace.pause()) {
            Optional<Master> master = vigil.master();
            if (master.isPresent()) {
                return master.get().workers().stream()
                        .mapToInt(Worker::memoryMebibytes)
                        .min()
                        .orElseThrow();
            }
        }
    }

    /** Runs work that reads from the cluster on a thread of its own, and leaves it behind if too few machines are left. */
    public <T> T read(Callable<T> work) throws InterruptedException {
        FutureTask<T> task = new FutureTask<>(() -> RetryPolicy.runListing(vigil.patience(), work));
        DaemonThreads.named("read-cluster").newThread(task).start();
        try {
            for (int seconds = 1; ; seconds++) {
                try {
                    return task.get(1, TimeUnit.SECONDS);
                } catch (TimeoutException stillWorking) {
                    Optional<Master> master = vigil.master();
                    if (master.isPresent() && seconds % SUSPICIOUS_SECONDS == 0) {
                        new Handshake(folder.client().cluster())
                                .requireAcceptedBy(master.get().host());
                    }
                }
            }
        } catch (ExecutionException failure) {
            throw JobFailures.of(failure.getCause());
        } finally {
            task.cancel(true);
        }
    }

    /** The command's one quorum. The waits here count the master's workers on it, and the jobs' monitors go on from there. */
    public Quorum quorum() {
        return vigil.quorum();
    }

    /** Waits for the application's {@link Turn}. */
    public void awaitTurn(SparkContext spark, Consumer<String> tell) {

        Turn turn = new Turn(folder.client().cluster(), tell);
        for (Patience pace = Patience.endless(); !spark.isStopped(); pace.pause()) {
            if (vigil.master().filter(master -> turn.hasCome(master, spark)).isPresent()) {
                return;
            }
        }
    }

    /** Whether the active master knows nothing of this application, as after a power loss. It gets no workers again. */
    public boolean hasForgotten(SparkContext spark) {
        return folder.leaders()
                .master()
                .filter(master ->
                        master.jobs().stream().noneMatch(job -> job.id().equals(spark.applicationId())))
                .isPresent();
    }
}
