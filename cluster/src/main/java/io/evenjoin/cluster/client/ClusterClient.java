package io.evenjoin.cluster.client;

import io.evenjoin.cluster.blocks.LocalBlocks;
import io.evenjoin.cluster.daemon.SparkPageFilter;
import io.evenjoin.cluster.daemon.WorkerDaemons;
import io.evenjoin.cluster.kerberos.ClientLogin;
import io.evenjoin.cluster.kerberos.ClusterFileSystem;
import io.evenjoin.cluster.layout.ClusterSettings;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.Leaders.Worker;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.cluster.layout.WorkerVersion;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.ReplicaCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;

/**
 * What a command needs to use the cluster that {@code --cluster} names. Every wait here fails once
 * the cluster has had too few machines for the timeout; see {@link QuorumWait}.
 */
public final class ClusterClient {
    private final ClusterFolder folder;
    private final QuorumWait quorumWait;
    private final OptionalLong minWorkers;

    public ClusterClient(Path folder) throws IOException {
        this(folder, Map.of());
    }

    public ClusterClient(Path folder, Map<String, String> userSettings) throws IOException {
        this.folder = ClusterFolder.open(folder);
        this.folder.requireThisVersion();
        this.quorumWait = QuorumWait.of(this.folder, userSettings);
        this.minWorkers = QuorumWait.minWorkers(userSettings);
    }

    /**
     * Returns the Spark settings of a driver, after waiting for an active name node and logging this process in. Paths without
     * a scheme are in the cluster's HDFS. The workers have our jars already.
     */
    public Map<String, String> settings() {
        NameNode nameNode = quorumWait.awaitNameNode();
        int copies = Failable.call(() -> folder.copiesAtCommit(nameNode));
        Map<String, String> settings = clientSettings();
        settings.put(
                "spark.hadoop." + ReplicaCheck.SPREAD_SETTING,
                Long.toString(Math.min(copies, minWorkers.orElse(copies))));
        return settings;
    }

    /** Like {@link #settings}, for a command that only reads files. HDFS allows that in safe mode too. */
    public Map<String, String> settingsForReading() {
        quorumWait.awaitSettledNameNode();
        return clientSettings();
    }

    private Map<String, String> clientSettings() {
        ClientLogin.to(folder.client().cluster());
        Map<String, String> settings = ClusterSettings.ofSparkClient(folder.client());
        settings.putAll(ClusterFileSystem.settings(folder.client().cluster()));
        LocalBlocks.SETTINGS.forEach((key, value) -> settings.put("spark.hadoop." + key, value));
        // The driver has no page unless the user turns it on.
        settings.put("spark.ui.filters", SparkPageFilter.class.getName());
        settings.put("spark.executor.defaultJavaOptions", WorkerDaemons.EXECUTOR_OPTIONS);
        return settings;
    }

    /** Waits for enough workers, and returns the largest heap that all of them can give an executor. Fails if one runs another version. */
    public int awaitExecutorHeapMebibytes() {
        for (PollTimer timer = PollTimer.endless(); ; timer.pause()) {
            Optional<Master> master = quorumWait.master();
            if (master.isPresent()) {
                WorkerVersion.require(
                        Failable.call(Installation.current()::version),
                        master.get().workers());
                return master.get().workers().stream()
                        .mapToInt(Worker::memoryMebibytes)
                        .min()
                        .orElseThrow();
            }
        }
    }

    /**
     * Runs work that reads from the cluster on a thread of its own, and abandons it if too few
     * machines are left.
     */
    public <T> T read(Callable<T> work) throws InterruptedException {
        FutureTask<T> task = new FutureTask<>(() -> RetryPolicy.runListing(quorumWait.timeout(), work));
        DaemonThreads.named("read-cluster").newThread(task).start();
        try {
            while (true) {
                try {
                    return task.get(1, TimeUnit.SECONDS);
                } catch (TimeoutException stillWorking) {
                    var unused = quorumWait.master();
                }
            }
        } catch (ExecutionException failure) {
            throw JobFailures.of(failure.getCause());
        } finally {
            task.cancel(true);
        }
    }

    /** The quorum that this client's waits share with the command's job monitors, so that one timeout covers both. */
    public Quorum quorum() {
        return quorumWait.quorum();
    }

    /** Fails the command's other jobs with this one's error too, if the file system that it has lost is the cluster's. */
    public void giveUpWithoutNameNode(EvenJoinException error) {
        if (folder.leaders().nameNode().isEmpty()) {
            quorum().giveUp(error);
        }
    }

    /** Waits until the application has its executors; see {@link ResourceWait}. */
    public void awaitExecutors(SparkContext spark, Consumer<String> tell) {

        ResourceWait resources = new ResourceWait(folder.client().cluster(), tell);
        for (PollTimer timer = PollTimer.endless(); !spark.isStopped(); timer.pause()) {
            if (quorumWait
                    .master()
                    .filter(master -> resources.isOver(master, spark))
                    .isPresent()) {
                return;
            }
        }
    }

    /**
     * Whether the active master no longer knows this application, as after a power loss. It will
     * get no more executors.
     */
    public boolean hasForgotten(SparkContext spark) {
        return folder.leaders()
                .master()
                .filter(master ->
                        master.jobs().stream().noneMatch(job -> job.id().equals(spark.applicationId())))
                .isPresent();
    }
}
