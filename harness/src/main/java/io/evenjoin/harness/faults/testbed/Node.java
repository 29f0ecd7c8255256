package io.evenjoin.harness.faults.testbed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One machine of the cluster: its {@code evenjoin node} command and its disk. */
record Node(String name, List<String> command, Disk disk, Path savedLogs) {
    void start() {
        try {
            Files.createDirectories(savedLogs);
            new ProcessBuilder(Stream.concat(Network.enter(name).stream(), command.stream())
                            .toList())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            savedLogs.resolve("console.log").toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Copies the daemons' and executors' logs off the disk, which is about to be wiped or to vanish. */
    void saveLogs() {
        Shell.run(
                "cd %s; find . -path '*/logs/*' -type f -o -name stderr | xargs -r cp --parents --backup=numbered -t %s"
                        .formatted(disk.mountPoint(), savedLogs));
    }
}
