package io.evenjoin.cli.cluster;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.client.ClusterFolder;
import io.evenjoin.cluster.client.ClusterStatus;
import io.evenjoin.cluster.client.LocalNodes;
import io.evenjoin.storage.table.AtomicCopy;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "cluster",
        description = "Runs Spark and HDFS on this machine, and manages a cluster. See docs/cluster.md.",
        footer = "%nExample:%n  evenjoin cluster up --workers 4 --dir /tmp/c",
        subcommands = UpCommand.class)
public final class ClusterCommand {
    @Spec
    private CommandSpec command;

    @Command(description = "Shows which nodes are up.")
    void status(
            @Mixin FolderOption folder,
            @Option(names = "--json", description = "Prints only the JSON line.") boolean json)
            throws IOException {
        ClusterStatus status =
                ClusterStatus.of(ClusterFolder.open(folder.path())).withCopiesCounted();
        Console console = Console.of(command);
        if (!json) {
            console.tell(status.toText());
        }
        console.printSummary(StatusSummary.addTo(new JsonSummary(), status));
    }

    @Command(description = "Stops the folder's nodes, and keeps their data.")
    void down(@Mixin FolderOption folder) throws IOException {
        new LocalNodes(ClusterFolder.open(folder.path())).stop();
        Console.of(command).printSummary(JsonSummary.withStatus("down"));
    }

    @Command(description = "Copies a local file or folder into the cluster's HDFS.")
    void put(
            @Parameters(paramLabel = "LOCAL") Path local,
            @Parameters(paramLabel = "PATH") String path,
            @Mixin FolderOption folder)
            throws IOException {
        copy(SparkSettings.defaultsFor(new ClusterClient(folder.path())), "file:" + local.toAbsolutePath(), path);
    }

    @Command(description = "Copies a file or folder out of the cluster's HDFS.")
    void get(
            @Parameters(paramLabel = "PATH") String path,
            @Parameters(paramLabel = "LOCAL") Path local,
            @Mixin FolderOption folder)
            throws IOException {
        copy(SparkSettings.forReading(new ClusterClient(folder.path())), path, "file:" + local.toAbsolutePath());
    }

    private void copy(SparkSettings settings, String source, String target) throws IOException {
        long bytes = new AtomicCopy(settings.hadoop(), source, target).run();
        Console.of(command).printSummary(JsonSummary.withStatus("copied").with("bytes", bytes));
    }
}
