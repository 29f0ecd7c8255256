package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.check.CheckReport;
import io.evenjoin.harness.faults.client.EventLog;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.LoggedLoads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The fault harness. It knows the product by its docs and its command line alone; harness/README.md describes it. */
@Command(
        name = "faults",
        description = "Records clients and readers while machines fail, and checks the record against each promise.",
        subcommands = {RunCommand.class, SqlCommand.class, WatchCommand.class})
public final class FaultsCommand {
    @Command(description = "Merges histories and lists of faults, and holds them against each promise.")
    static int check(@Parameters(arity = "1..*", paramLabel = "FILE") List<Path> files) throws IOException {
        CheckReport report = new CheckReport(History.read(files));
        report.print(System.out);
        return report.broken().isEmpty() ? 0 : 1;
    }

    @Command(description = "Counts a join's load ratio from Spark's event log, over the hosts that ran a task.")
    static void load(@Parameters(paramLabel = "EVENT_LOG") Path log) throws IOException {
        LoggedLoads loads = EventLog.loads(log);
        System.out.printf(
                "%d hosts: %.2f in rows, %.2f in bytes%n",
                loads.rows().size(), ratio(loads.rows()), ratio(loads.bytes()));
    }

    private static double ratio(Map<String, Long> loads) {
        LongSummaryStatistics all =
                loads.values().stream().mapToLong(Long::longValue).summaryStatistics();
        return (double) all.getMax() / all.getAverage();
    }
}
