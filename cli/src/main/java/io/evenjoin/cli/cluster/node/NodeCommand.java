package io.evenjoin.cli.cluster.node;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.evenjoin.cli.cluster.daemon.CoordinatorDaemons;
import io.evenjoin.cli.cluster.daemon.WorkerDaemons;
import io.evenjoin.cli.cluster.layout.ClassArchive;
import io.evenjoin.cli.cluster.layout.Installation;
import io.evenjoin.cli.cluster.layout.Node;
import io.evenjoin.cli.cluster.layout.NodeFolder;
import io.evenjoin.cli.cluster.layout.Role;
import io.evenjoin.cli.cluster.layout.SafeFiles;
import io.evenjoin.cli.cluster.layout.WorkerSize;
import io.evenjoin.cli.cluster.store.CatchUp;
import io.evenjoin.cli.cluster.store.Store;
import io.evenjoin.cli.cluster.store.StoreServer;
import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.Summary;
import io.evenjoin.core.error.EvenJoinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "node", description = "Runs one machine's share of a cluster. See docs/cluster.md.")
public final class NodeCommand {
    @Spec
    private CommandSpec command;

    @Command(description = "Creates a new cluster's store. Run it once, on one coordinator.")
    void init(
            @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The node's folder.") Path dir)
            throws IOException, InterruptedException {
        NodeFolder folder = new NodeFolder(dir);
        try (Closeable claim = folder.claim()) {
            new Store(folder).create();
        }
        Console.of(command).conclude(Summary.withStatus("created").with("dir", folder.root()));
    }

    @Command(description = "Runs a master and a name node until stopped, and restarts them if they die.")
    void coordinator(
            @Mixin NodeOptions options,
            @Option(
                            names = "--lost",
                            paramLabel = "HOST",
                            description = "A coordinator that is lost for good: catch up without it.")
                    String lost)
            throws IOException, InterruptedException {
        Node node = options.node(Role.COORDINATOR);
        NodeFolder folder = options.folder();
        List<String> peers = peers(node, lost);
        try (Closeable claim = folder.claim()) {
            Store store = new Store(folder);
            store.checkUsableBy(node.cluster());
            Consumer<String> log = moveIn(node, folder);
            store.setAsideTornCheckpoints(log);
            if (node.cluster().hasStandbys()) {
                StoreServer.start(node, folder);
                new CatchUp(node, folder, peers).await(log);
            }
            new Keeper(log).run(new CoordinatorDaemons(node, folder).configure());
        }
    }

    @Command(description = "Runs a Spark worker and a data node until stopped, and restarts them if they die.")
    void worker(
            @Mixin NodeOptions options,
            @Option(names = "--cores", paramLabel = "N", description = "Tasks at once. By default, one for each core.")
                    Integer cores,
            @Option(
                            names = "--memory",
                            paramLabel = "SIZE",
                            description = "The executor's heap. By default, 70%% of the memory above 1 GiB.")
                    String memory)
            throws IOException, InterruptedException {
        Node node = options.node(Role.WORKER);
        NodeFolder folder = options.folder();
        WorkerSize size = WorkerSize.ofThisMachine().overriddenBy(cores, memory);
        try (Closeable claim = folder.claim()) {
            Consumer<String> log = moveIn(node, folder);
            HungDisk.watchFor(folder, log);
            new Keeper(log).run(new WorkerDaemons(node, folder, size).configure());
        }
    }

    @Command(description = "Writes a folder that serves as --cluster on a machine that only submits jobs.")
    void client(@Mixin NodeOptions options) throws IOException, InterruptedException {
        NodeFolder folder = options.folder();
        try (Closeable claim = folder.claim()) {
            SafeFiles.writeJson(folder.description(), options.node(Role.CLIENT));
        }
        new ClassArchive(Installation.current()).ensure(Console.of(command)::tell);
        Console.of(command).conclude(Summary.withStatus("created").with("dir", folder.root()));
    }

    private static List<String> peers(Node node, String lost) {
        List<String> peers = new ArrayList<>(node.cluster().coordinators());
        peers.remove(node.host());
        if (lost != null && !peers.remove(lost)) {
            throw new EvenJoinException(
                    BAD_OPTION, "--lost " + lost + " is not another coordinator.", "Name one of " + peers + ".");
        }
        return peers;
    }

    /** Describes the node in its folder, and returns its log. */
    private Consumer<String> moveIn(Node node, NodeFolder folder) throws IOException, InterruptedException {
        OwnPorts.awaitFree(node);
        SafeFiles.writeJson(folder.description(), node);
        Path file = Files.createDirectories(folder.logs()).resolve("node.log");
        Console console = Console.of(command);
        Consumer<String> log = message -> {
            String line = Instant.now() + " " + message;
            console.tell(line);
            try {
                Files.writeString(file, line + "\n", CREATE, APPEND);
            } catch (IOException failure) {
                console.tell("The log cannot be written: " + failure);
            }
        };
        new ClassArchive(Installation.current()).ensure(log);
        return log;
    }
}
