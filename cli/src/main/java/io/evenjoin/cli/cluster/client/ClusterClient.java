package io.evenjoin.cli.cluster.client;

import io.evenjoin.cli.cluster.client.Leaders.Master;
import io.evenjoin.cli.cluster.client.Leaders.NameNode;
import io.evenjoin.cli.cluster.client.Leaders.Worker;
import io.evenjoin.cli.cluster.daemon.WorkerDaemons;
import io.evenjoin.cli.cluster.layout.Patience;
import io.evenjoin.cli.cluster.layout.Settings;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.watch.JobFailures;
import io.evenjoin.spark.watch.Quorum;
import io.evenjoin.storage.commit.Daemons;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;

/**
 * What a command needs to use the cluster that {@code --cluster} names. Whatever it waits for, it waits on the clock of
 * its one {@link Quorum}: while a coordinator is missing, no worker is of any use.
 */
public final class ClusterClient {
    /** A command that comes this soon after a loss is owed the same answer as one that came just before. */
    private static final Duration JUST_LOST = Duration.ofMinutes(1);

    /** Longer than Spark takes to start, if the master accepts it. */
    private static final int SUSPICIOUS_SECONDS = 8;

    private final ClusterFolder folder;
    private final Duration patience;
    private final Quorum quorum;

    public ClusterClient(Path folder) throws IOException {
        this(folder, Map.of());
    }

    public ClusterClient(Path folder, Map<String, String> usersSettings) throws IOException {
        this.folder = ClusterFolder.open(folder);
        this.patience = Duration.ofSeconds(Setting.PATIENCE_SECONDS.number(usersSettings));
        // A job that asks for only part of the cluster has no use for a majority of it.
        long fewest = usersSettings.containsKey("spark.cores.max") ? 1 : 0;
        this.quorum = new Quorum(Math.max(fewest, Setting.MIN_WORKERS.number(usersSettings)), patience);
        quorum.expect(this.folder.client().cluster().minCopies());
    }

    /** Waits for an active name node. Bare paths are in the cluster's HDFS. The workers have our jars already. */
    public Map<String, String> settings() {
        for (Patience pace = Patience.endless(); !takesWrites(); pace.pause()) {
            if (quorum.check(0).isPresent()) {
                throw unavailable("no active name node with enough data nodes");
            }
        }
        Map<String, String> settings = Settings.ofSparkClient(folder.client());
        settings.put("spark.executor.defaultJavaOptions", WorkerDaemons.EXECUTOR_OPTIONS);
        return settings;
    }

    /** Waits for enough workers, and returns the largest heap that all of them can give an executor. */
    public int awaitExecutorHeapMebibytes() {
        for (Patience pace = Patience.endless(); ; pace.pause()) {
            Optional<Master> master = masterWithQuorum();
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
        FutureTask<T> task = new FutureTask<>(() -> patiently(work));
        Daemons.named("read-cluster").newThread(task).start();
        try {
            for (int seconds = 1; ; seconds++) {
                try {
                    return task.get(1, TimeUnit.SECONDS);
                } catch (TimeoutException stillWorking) {
                    Optional<Master> master = masterWithQuorum();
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

    /** Waits for the application's {@link Turn}. From then on its jobs' watchdogs keep the clock. */
    public void awaitTurn(SparkContext spark, Consumer<String> tell) {
        quorum.govern(spark);
        Turn turn = new Turn(folder.client().cluster(), tell);
        for (Patience pace = Patience.endless(); !spark.isStopped(); pace.pause()) {
            if (masterWithQuorum().filter(master -> turn.hasCome(master, spark)).isPresent()) {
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

    private <T> T patiently(Callable<T> work) throws Exception {
        for (Patience withInput = new Patience(patience); ; withInput.pause()) {
            try {
                return work.call();
            } catch (Exception failure) {
                if (JobFailures.of(failure).code() != ErrorCode.TOO_FEW_MACHINES || withInput.isOut()) {
                    throw failure;
                }
            }
        }
    }

    /** The active master, if it has enough workers. Throws once it has not had them for a patience. */
    private Optional<Master> masterWithQuorum() {
        Optional<Master> master = folder.leaders().master();
        master.ifPresent(active -> quorum.expect(active.workersOfLate(JUST_LOST)));
        int workers = master.map(active -> active.workers().size()).orElse(0);
        quorum.check(workers).ifPresent(tooFew -> {
            throw master.isPresent() ? tooFew : unavailable("no active master");
        });
        return master.filter(active -> quorum.isMetBy(workers));
    }

    private boolean takesWrites() {
        return folder.leaders().nameNode().filter(NameNode::takesWrites).isPresent();
    }

    private EvenJoinException unavailable(String lack) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The cluster of " + folder.path() + " has had " + lack + " for " + patience.toSeconds() + " s.",
                "See `evenjoin cluster status --cluster " + folder.path() + "`, and start the nodes that are down.");
    }
}
