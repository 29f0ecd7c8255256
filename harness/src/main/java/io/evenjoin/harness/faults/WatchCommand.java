package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Client;
import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.schedule.Scenario;
import io.evenjoin.harness.faults.testbed.Machines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watch",
        description = {
            "Runs the same clients and readers against a cluster of separate machines, and records the history.",
            "Inject faults by any means once the first episode, which sets the calm time, is over. Then give `check` the history and a file with a line for each fault, from when it struck until its machines served again:",
            "{\"event\": \"fault\", \"kind\": \"POWER_LOSS\", \"machines\": [\"w1\"], \"span\": {\"startMillis\": 1799057000000, \"endMillis\": 1799057030000}}"
        })
final class WatchCommand implements Callable<Void> {
    @Mixin
    private ScheduleRunner runner;

    @Option(names = "--cluster", required = true, description = "The folder that `evenjoin node client` wrote.")
    private Path clusterFolder;

    @Option(names = "--secret-file", required = true)
    private Path secretFile;

    @Option(names = "--coordinators", required = true, split = ",", paramLabel = "HOST")
    private List<String> coordinators;

    @Option(names = "--workers", required = true, split = ",", paramLabel = "HOST")
    private List<String> workers;

    @Override
    public Void call() throws IOException, InterruptedException, SQLException {
        Setup setup = runner.begin(coordinators, workers);
        List<Client> clients = runner.clientNames().stream()
                .map(name -> new Client(
                        name,
                        List.of(),
                        runner.launcher(),
                        clusterFolder.toAbsolutePath(),
                        secretFile.toAbsolutePath(),
                        runner.catalogFile(),
                        List.of(),
                        runner.login(),
                        runner.settings()))
                .toList();
        try (Store store = new Store(coordinators, clusterFolder, runner.catalogFile())) {
            Cluster cluster = new Cluster(
                    setup,
                    Machines.OUT_OF_REACH,
                    clients,
                    store,
                    Files.readString(secretFile).strip());
            runner.run(cluster, List.of(Scenario.OUTSIDE));
        }
        return null;
    }
}
