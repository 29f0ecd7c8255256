package io.evenjoin.cli.cluster;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.client.ClusterFolder;
import io.evenjoin.cluster.client.ClusterStatus;
import io.evenjoin.cluster.client.LocalNodes;
import io.evenjoin.cluster.client.Replication;
import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.PrivateFiles;
import io.evenjoin.cluster.layout.WorkerSize;
import io.evenjoin.cluster.store.MetadataStore;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Starts a cluster on this machine, or those of its nodes that are down.")
final class UpCommand implements Callable<Integer> {
    private static final int DEFAULT_WORKERS = 4;
    private static final WorkerSize DEFAULT_SIZE = new WorkerSize(1, 2048);

    // Files that mark a step as begun, so that the next `up` finishes it if this one is killed.
    private static final String CREATING = "creating";
    private static final String RAISING_COPIES = "raising-copies";

    @Spec
    private CommandSpec command;

    @Mixin
    private FolderOption folder;

    @Option(names = "--workers", paramLabel = "N", description = "By default, 4.")
    private Integer workers;

    @Option(names = "--coordinators", paramLabel = "1|3", description = "With 3, any one may be lost. By default, 1.")
    private Integer coordinators;

    @Option(names = "--cores", paramLabel = "N", description = "Each worker's tasks at once. By default, 1.")
    private Integer cores;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Each executor's heap. By default, 2g.")
    private String memory;

    @Option(names = "--port", paramLabel = "N", description = "The first of the cluster's 200 ports. By default, 7000.")
    private Integer firstPort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path path = folder.path().toAbsolutePath();
        Optional<LocalCluster> existing = LocalCluster.in(path);
        if (existing.isPresent()) {
            PrivateFiles.ownFolder(path);
        }
        LocalCluster cluster = existing.isPresent() ? grown(existing.get()) : created(path);
        if (existing.filter(smaller -> smaller.copies() < cluster.copies()).isPresent()) {
            AtomicFiles.write(path.resolve(RAISING_COPIES), "");
            // Every node has the number in its settings.
            new LocalNodes(ClusterFolder.of(existing.get(), path)).stop();
        }
        cluster.saveIn(path);
        Files.deleteIfExists(path.resolve(CREATING));
        Console console = Console.of(command);
        ClusterStatus status =
                new LocalNodes(ClusterFolder.of(cluster, path)).start(cluster.workerSize(), console::tell);
        if (Files.exists(path.resolve(RAISING_COPIES))) {
            console.tell("Making " + cluster.copies() + " copies of each block.");
            Replication.raise(SparkSettings.defaultsFor(new ClusterClient(path)).hadoop(), cluster.copies());
            Files.delete(path.resolve(RAISING_COPIES));
        }
        console.tell(status.toText());
        console.printSummary(StatusSummary.addTo(JsonSummary.withStatus("up"), status));
        return 0;
    }

    private LocalCluster created(Path path) throws IOException, InterruptedException {
        if (Files.exists(path)
                && !Files.exists(path.resolve(CREATING))
                && !(Files.isDirectory(path) && PathUtils.isEmptyDirectory(path))) {
            throw new EvenJoinException(
                    BAD_OPTION, path + " holds something other than a local cluster.", "Choose a new or empty --dir.");
        }
        int workerCount = Objects.requireNonNullElse(workers, DEFAULT_WORKERS);
        LocalCluster cluster = new LocalCluster(
                LocalCluster.subnetFor(path),
                Objects.requireNonNullElse(coordinators, 1),
                workerCount,
                DEFAULT_SIZE.overriddenBy(cores, memory),
                Objects.requireNonNullElse(firstPort, Cluster.DEFAULT_FIRST_PORT),
                LocalCluster.copiesFor(workerCount));
        MetadataStore store = new MetadataStore(
                ClusterFolder.of(cluster, path).localNodes().get(0).folder());
        Files.write(PrivateFiles.ownFolder(path).resolve(CREATING), new byte[0]);
        if (!store.exists()) {
            store.create();
        }
        return cluster;
    }

    private LocalCluster grown(LocalCluster cluster) {
        int workerCount = Objects.requireNonNullElse(workers, cluster.workers());
        if (workerCount < cluster.workers()) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    "--workers is " + workers + ", but " + cluster.workers() + " hold this cluster's blocks.",
                    "Leave the option out, or start another cluster.");
        }
        return new LocalCluster(
                cluster.subnet(),
                unchanged("--coordinators", coordinators, cluster.coordinators()),
                workerCount,
                cluster.workerSize().overriddenBy(cores, memory),
                unchanged("--port", firstPort, cluster.firstPort()),
                Math.max(cluster.copies(), LocalCluster.copiesFor(workerCount)));
    }

    private static int unchanged(String option, Integer given, int existing) {
        if (given != null && given != existing) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    option + " is " + given + ", but this cluster was created with " + existing + ".",
                    "Leave the option out, or start another cluster.");
        }
        return existing;
    }
}
