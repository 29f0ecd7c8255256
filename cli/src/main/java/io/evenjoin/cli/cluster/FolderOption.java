package io.evenjoin.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of every {@code cluster} subcommand that names the cluster. */
final class FolderOption {
    @Option(
            names = {"--dir", "--cluster"},
            paramLabel = "DIR",
            required = true,
            description = "The folder of a local cluster, or of one node of any cluster.")
    private Path path;

    Path path() {
        return path;
    }
}
