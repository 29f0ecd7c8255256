package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Client;
import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.Inspection;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.schedule.Scenario;
import io.evenjoin.harness.faults.testbed.Testbed;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description =
                "Builds a cluster in network namespaces, runs jobs under faults, and checks the history. Needs root, nftables and xfsprogs.")
final class RunCommand implements Callable<Integer> {
    @Mixin
    private Campaign campaign;

    @Option(names = "--workers")
    private int workers = 5;

    @Option(names = "--coordinators", description = "1 or 3.")
    private int coordinators = 1;

    @Option(
            names = "--scenarios",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}.",
            showDefaultValue = Visibility.NEVER)
    private List<Scenario> deck = Scenario.deck();

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        Setup setup =
                campaign.begin(Campaign.numbered("coordinator", coordinators), Campaign.numbered("worker", workers));
        try (Testbed testbed = new Testbed(setup, campaign.clientNames(), campaign.launcher(), campaign.folder());
                Store store = new Store(setup.coordinators(), campaign.catalogFile())) {
            List<String> nameNodes = testbed.relayedNameNodes();
            List<Client> clients = campaign.clientNames().stream()
                    .map(name -> campaign.client(testbed, name, nameNodes))
                    .toList();
            campaign.play(new Cluster(setup, testbed, clients, store, testbed.secret()), deck);
            long startMillis = System.currentTimeMillis();
            List<String> exposed = testbed.filesWithSecret();
            campaign.recorder()
                    .record(new Inspection(Inspection.Subject.EXPOSED_SECRETS, Span.since(startMillis), exposed));
        }
        return FaultsCommand.check(List.of(campaign.recorder().file()));
    }
}
