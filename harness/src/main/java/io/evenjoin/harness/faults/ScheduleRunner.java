package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Client;
import io.evenjoin.harness.faults.client.HdfsLogin;
import io.evenjoin.harness.faults.client.Reference;
import io.evenjoin.harness.faults.client.ResultReader;
import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.schedule.Episode;
import io.evenjoin.harness.faults.schedule.Scenario;
import io.evenjoin.harness.faults.schedule.Schedule;
import io.evenjoin.harness.faults.schedule.Tables;
import io.evenjoin.harness.faults.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Runs a schedule's episodes until the time or the episodes run out. */
final class ScheduleRunner {
    /** What a dead job left is removed by the next one, once HDFS has not heard from it for a minute. */
    private static final Duration DEAD_JOBS_LEASE = Duration.ofSeconds(65);

    @Option(names = "--out", required = true, description = "A new folder for the history and the logs.")
    private Path folder;

    @Option(names = "--seed", description = "Replays a schedule and its tables. Default: a new one.")
    private long seed = new Random().nextInt(1_000_000);

    @Option(names = "--episodes", description = "Stop after this many episodes.")
    private int episodes = 27;

    @Option(names = "--minutes", description = "Begin no episode after this long.")
    private double minutes = 600;

    @Option(names = "--clients", description = "How many clients submit a job in each episode.")
    private int clients = 2;

    @Option(names = "--scale", description = "1 is 400,000 clicks and 150,000 impressions.")
    private int scale = 1;

    @Option(
            names = "--tables",
            description =
                    "PLAIN; TEXT, which gets dictionaries; SMALL, which gets broadcast joins too; or HEX, with hexadecimal ids.")
    private Tables tables = Tables.PLAIN;

    @Option(names = "--conf", paramLabel = "KEY=VALUE", description = "A Spark setting for every job.")
    private Map<String, String> givenSettings = new TreeMap<>();

    @Option(names = "--launcher", description = "The evenjoin to test.")
    private Path launcher = Path.of(System.getProperty("evenjoin.home", "."), "cli/target/evenjoin/bin/evenjoin");

    @Option(names = "--commit", description = "The commit that it was built from, for the record.")
    private String commit = "unrecorded";

    private List<String> earlierOuts = List.of();

    Setup begin(List<String> coordinators, List<String> workers) throws IOException {
        Files.createDirectories(folder().resolve("jobs"));
        Files.createFile(recorder().file());
        System.err.println("seed " + seed);
        return recorder().record(new Setup(commit, seed, coordinators, workers));
    }

    void run(Cluster cluster, List<Scenario> scenarios) throws IOException, InterruptedException, SQLException {
        long startMillis = System.currentTimeMillis();
        Reference reference = new Reference(folder().resolve("tables"), seed, scale, tables);
        cluster.load(folder().resolve("tables"));
        Schedule schedule = new Schedule(cluster.setup(), clientNames(), scenarios);

        boolean healthy = recorder().record(cluster.awaitHealthy()).found().isEmpty();
        cluster.machines().backUp();
        for (int i = 0; healthy && mayBegin(i, startMillis); i++) {
            healthy = run(cluster, reference, schedule.next());
        }
        if (healthy && !cluster.inspectStaging().found().isEmpty()) {
            Thread.sleep(DEAD_JOBS_LEASE.toMillis());
            healthy = run(cluster, reference, schedule.next(Scenario.CALM));
        }
        if (healthy) {
            recorder().record(cluster.awaitHealthy());
            recorder().record(cluster.inspectStaging());
        }
    }

    boolean mayBegin(int episode, long startMillis) {
        return episode < episodes && Span.since(startMillis).seconds() < 60 * minutes;
    }

    int scale() {
        return scale;
    }

    Tables tables() {
        return tables;
    }

    Map<String, String> settings() {
        Map<String, String> settings = new TreeMap<>(tables.settings());
        settings.putAll(givenSettings);
        return settings;
    }

    List<String> clientNames() {
        return numbered("client", clients);
    }

    Client client(Testbed testbed, String name, List<String> nameNodes) {
        return new Client(
                name,
                Testbed.enter(name),
                launcher(),
                testbed.client(name),
                testbed.secretFile(),
                catalogFile(),
                nameNodes,
                login(),
                settings());
    }

    HdfsLogin login() {
        return new HdfsLogin(folder().resolve("login"));
    }

    Path folder() {
        return folder.toAbsolutePath();
    }

    Path launcher() {
        return launcher.toAbsolutePath();
    }

    Path catalogFile() {
        return folder().resolve("catalog.properties");
    }

    Recorder recorder() {
        return new Recorder(folder().resolve("history.jsonl"));
    }

    static List<String> numbered(String role, int count) {
        return IntStream.range(0, count).mapToObj(number -> role + "-" + number).toList();
    }

    private boolean run(Cluster cluster, Reference reference, Episode episode)
            throws IOException, InterruptedException {
        System.err.println(episode);
        boolean healthy = new EpisodeRunner(cluster, reference, recorder(), folder().resolve("jobs"), episode).run();
        audit(cluster.store(), episode.outs());
        earlierOuts = episode.outs();
        return healthy;
    }

    /** Reads this episode's results and the previous one's, which have now met two episodes' faults and are deleted. */
    private void audit(Store store, List<String> outs) throws InterruptedException {
        for (String out :
                Stream.concat(earlierOuts.stream(), outs.stream()).distinct().toList()) {
            new ResultReader(store, out, recorder()).audit();
            if (!outs.contains(out)) {
                store.discard(out);
            }
        }
    }
}
