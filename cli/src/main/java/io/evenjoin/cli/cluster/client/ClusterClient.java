package io.evenjoin.cli.cluster.client;

import io.evenjoin.cli.cluster.client.Leaders.Master;
import io.evenjoin.cli.cluster.client.Leaders.NameNode;
import io.evenjoin.cli.cluster.client.Leaders.Worker;
import io.evenjoin.cli.cluster.daemon.WorkerDaemons;
import io.evenjoin.cli.cluster.layout.Patience;
import io.evenjoin.cli.cluster.layout.Settings;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.watch.Quorum;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/** What a command needs to use the cluster that {@code --cluster} names. */
public final class ClusterClient {
    private static final Duration PATIENCE_WITH_COORDINATORS = Duration.ofSeconds(60);
    /** Longer than the master takes to give up a silent worker. */
    private static final Duration PATIENCE_WITH_EXECUTORS = Duration.ofSeconds(30);

    private final ClusterFolder folder;

    public ClusterClient(Path folder) throws IOException {
        this.folder = ClusterFolder.open(folder);
    }

    /** Waits for an active name node. Bare paths are in the cluster's HDFS. The workers have our jars already. */
    public Map<String, String> settings() {
        awaitNameNode();
        Map<String, String> settings = Settings.ofSparkClient(folder.client());
        settings.put("spark.executor.defaultJavaOptions", WorkerDaemons.EXECUTOR_OPTIONS);
        return settings;
    }

    /** Waits for an active master, and returns the largest heap that all its workers can give an executor. */
    public int awaitExecutorHeapMebibytes() {
        Patience patience = new Patience(PATIENCE_WITH_COORDINATORS);
        while (true) {
            Optional<Master> master = folder.leaders().master();
            OptionalInt smallest = master.stream()
                    .flatMap(active -> active.workers().stream())
                    .mapToInt(Worker::memoryMebibytes)
                    .min();
            if (smallest.isPresent()) {
                return smallest.getAsInt();
            }
            if (!patience.waitsLonger()) {
                throw unavailable(master.isPresent() ? "no worker" : "no active master");
            }
        }
    }

    /**
     * Waits, for as long as it takes, while other jobs hold the workers, and then for a short while until every worker
     * has started an executor: a job spreads its load over those that it starts with.
     */
    public void awaitTurn(SparkSession session, Consumer<String> tell) {
        SparkContext spark = session.sparkContext();
        Quorum quorum = Quorum.of(session);
        Patience patience = new Patience(PATIENCE_WITH_EXECUTORS);
        long toldAhead = 0;
        while (patience.waitsLonger() && !spark.isStopped()) {
            Optional<Master> master = folder.leaders().master();
            if (master.isPresent()
                    && spark.getExecutorIds().size() >= master.get().workers().size()) {
                return;
            }
            // Or else each job in the queue would find out in turn, and take a whole patience to do so.
            master.flatMap(active -> quorum.check(active.workers().size())).ifPresent(tooFew -> {
                throw tooFew;
            });
            long ahead = master.map(active -> jobsAhead(active, spark.applicationId()))
                    .orElse(0L);
            if (ahead > 0) {
                patience.renew();
            }
            if (ahead > 0 && ahead != toldAhead) {
                tell.accept("Waiting for the workers: " + ahead + (ahead == 1 ? " job is" : " jobs are") + " ahead.");
            }
            toldAhead = ahead;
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

    /** A job's id starts with the time at which it came. Of two that both hold workers, the later one waits. */
    private static long jobsAhead(Master master, String ownId) {
        boolean holdsWorkers = master.jobs().stream().anyMatch(job -> job.id().equals(ownId) && job.cores() > 0);
        return master.jobs().stream()
                .filter(job -> job.id().compareTo(ownId) < 0 || (job.cores() > 0 && !holdsWorkers))
                .count();
    }

    private void awaitNameNode() {
        Patience patience = new Patience(PATIENCE_WITH_COORDINATORS);
        while (folder.leaders().nameNode().filter(NameNode::takesWrites).isEmpty()) {
            if (!patience.waitsLonger()) {
                throw unavailable("no active name node with enough data nodes");
            }
        }
    }

    private EvenJoinException unavailable(String lack) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "The cluster of " + folder.path() + " has had " + lack + " for "
                        + PATIENCE_WITH_COORDINATORS.toSeconds() + " s.",
                "See `evenjoin cluster status --cluster " + folder.path() + "`, and start the nodes that are down.");
    }
}
