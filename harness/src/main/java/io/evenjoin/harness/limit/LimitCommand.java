package io.evenjoin.harness.limit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "limit",
        description =
                "Moves a join's bytes over a trial cluster by bare TCP and files, and prints its phases beside that limit.",
        mixinStandardHelpOptions = true)
public final class LimitCommand implements Callable<Integer> {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Parameters(
            paramLabel = "LOG",
            description = "What some runs of one join have printed. The last with phases gives the bytes.")
    private Path log;

    @Option(
            names = "--node",
            required = true,
            description = "The folder of one of the cluster's nodes, on this machine.")
    private Path node;

    @Option(names = "--least-core-seconds", description = "The least computing of the whole job.")
    private double leastCoreSeconds;

    @Option(
            names = "--shuffle-bytes",
            description = "Of the whole job, in place of its own, to compare it with another.")
    private Long shuffleBytes;

    @Option(names = "--result-bytes", description = "Likewise.")
    private Long resultBytes;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LimitCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<PhaseTable> jobs = new ArrayList<>();
        for (String line : Files.readAllLines(log)) {
            if (line.startsWith("{\"status\": \"committed\"")) {
                jobs.add(new PhaseTable(JSON.readTree(line)));
            }
        }
        PhaseTable last = jobs.stream()
                .filter(job -> job.summary().has("phases"))
                .reduce((earlier, later) -> later)
                .orElseThrow(() -> new IOException(log + " has no summary of a committed join with its phases."));
        JsonNode description = JSON.readTree(node.resolve("node.json").toFile());
        int workers = last.summary().get("workers").size();
        Work work = new Work(
                (shuffleBytes == null ? last.bytes("shuffled") : shuffleBytes) / workers,
                (resultBytes == null ? last.bytes("written") : resultBytes) / workers,
                description.at("/cluster/copies").asInt());
        Limit limit = new Limit(work, Launcher.run(description, workers, work), leastCoreSeconds);
        System.out.print(limit.text());
        jobs.forEach(job -> System.out.print("\n" + job.text(limit.seconds())));
        return 0;
    }
}
