package io.evenjoin.harness.faults;

import io.evenjoin.harness.faults.client.Client;
import io.evenjoin.harness.faults.client.SparkJars;
import io.evenjoin.harness.faults.client.SqlClient;
import io.evenjoin.harness.faults.client.SqlReference;
import io.evenjoin.harness.faults.client.StockSpark;
import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import io.evenjoin.harness.faults.schedule.Sides;
import io.evenjoin.harness.faults.schedule.SqlEpisode;
import io.evenjoin.harness.faults.schedule.SqlScenario;
import io.evenjoin.harness.faults.schedule.SqlSchedule;
import io.evenjoin.harness.faults.testbed.Testbed;
import io.evenjoin.harness.s3.S3Proxy;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sql",
        description =
                "Like run, for statements of `evenjoin sql` and of a stock Spark with the jar. Spark without the jar meets the same faults, as the control.")
final class SqlCommand implements Callable<Integer> {
    @Mixin
    private ScheduleRunner runner;

    @Option(names = "--workers", description = "Of evenjoin's cluster, and as many of the stock Spark.")
    private int workers = 3;

    @Option(names = "--scenarios", split = ",", description = "By default, all before KILLED_DRIVER.")
    private List<SqlScenario> scenarios = SqlScenario.usual();

    @Option(names = "--sides", split = ",")
    private List<Sides> sides = List.of(Sides.values());

    @Option(
            names = "--sinks",
            split = ",",
            description =
                    "By default, all but those of Delta, Iceberg and S3, and APPEND, REPLACE_TABLE, REPLACE_PARTITIONS and UPDATE.")
    private List<Sink> sinks = Sink.usual();

    /**
     * Gains faults in the projection and the lookups; no gain was measured. It is off so that the plain join is what a
     * seed tests. Turn it on after a change to that code. See the run in journal/lost-machine.md.
     */
    @Option(
            names = "--computed",
            description = "Put computed columns, a lookup and a filter between the join and its sink.")
    private boolean computed;

    /**
     * Gains faults in as-of joins; no gain was measured. It is off because it replaces the ordinary join. Turn it on
     * after a change to as-of joins. See the run in journal/runs/audits-0.2.md.
     */
    @Option(names = "--as-of", description = "Keep only each click's last impression, by row_number.")
    private boolean asOf;

    /**
     * Gains a test of the default choice of joins; no gain was measured. It is off because a join that stays Spark's
     * tests nothing of ours. Turn it on after a change to that choice. See journal/runs/audits-0.2.md.
     */
    @Option(names = "--auto", description = "Let evenjoin choose its joins, as it does by default.")
    private boolean auto;

    @Option(
            names = "--hive",
            paramLabel = "JARS",
            description = "Keep the tables in a Hive metastore. Takes the folder jars of a stock Spark or PySpark.")
    private Optional<Path> hive = Optional.empty();

    @Option(
            names = "--s3",
            paramLabel = "DIR",
            description = "Starts an object store, for the sink S3_APPEND. The README says how to fill the folder.")
    private Optional<Path> s3 = Optional.empty();

    /**
     * Saves one of each statement's two runs; the time was not measured. It is off because only the control shows that
     * stock Spark fails too. Turn it on for faults that must never fail a statement. See
     * journal/statements-under-faults.md.
     */
    @Option(names = "--no-control", description = "Halves the time. No failure is then excused by the control's.")
    private boolean noControl;

    @Option(
            names = "--spark-home",
            description = "A distribution of an older line of Spark, to be the stock Spark. See .ci/spark-line.")
    private Path sparkHome;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        Setup setup =
                runner.begin(ScheduleRunner.numbered("coordinator", 1), ScheduleRunner.numbered("worker", workers));
        Path evenjoin = runner.launcher().getParent().getParent();
        List<String> stockMachines =
                setup.workers().stream().map(SqlSchedule::stockMachine).toList();
        List<String> otherMachines = Stream.concat(
                        Stream.of(Execution.CLIENT, StockSpark.MASTER), stockMachines.stream())
                .toList();
        try (Testbed testbed = new Testbed(setup, otherMachines, runner.launcher(), runner.folder());
                Store store = new Store(setup.coordinators(), testbed.client(Execution.CLIENT), runner.catalogFile());
                S3Proxy bucket = s3.isPresent()
                        ? new S3Proxy(s3.get(), runner.folder(), InetAddress.getAllByName("hub")[0])
                        : null) {
            StockSpark stock = new StockSpark(
                    runner.folder().resolve("spark"),
                    evenjoin,
                    sparkHome == null ? SparkJars.of(evenjoin) : SparkJars.ofDistribution(sparkHome),
                    stockMachines,
                    setup.coordinators().get(0) + ":" + Store.NAME_NODE_PORT,
                    testbed.proxiedNameNodes().get(0),
                    runner.login());
            stock.install();
            if (bucket != null) {
                store.use(bucket);
                stock.addClientOf(bucket, s3.get());
            }
            testbed.startDaemon(StockSpark.MASTER, stock::master);
            stockMachines.forEach(
                    stockMachine -> testbed.startDaemon(stockMachine, disk -> stock.worker(stockMachine, disk)));
            Client client = runner.client(testbed, Execution.CLIENT, List.of());
            run(new Cluster(setup, testbed, List.of(client), store, testbed.secret()), new SqlClient(client, stock));
        }
        return FaultsCommand.check(List.of(runner.recorder().file()));
    }

    private void run(Cluster cluster, SqlClient client) throws IOException, InterruptedException, SQLException {
        long startMillis = System.currentTimeMillis();
        SqlReference reference = new SqlReference(runner.folder().resolve("tables"));
        reference.makeTables(cluster.setup().seed(), runner.scale(), runner.tables());
        cluster.awaitStart();
        StockSpark stock = client.stock();
        cluster.store().admit(stock.login(), List.of(stock.nameNode(), stock.nameNodeProxy()));
        cluster.store().put(reference.folderOf(SqlReference.Clicks.USUAL), Store.CLICKS, workers);
        cluster.store().put(reference.impressions(), Store.IMPRESSIONS, workers);

        Map<String, String> settings = runner.settings();
        hive.ifPresent(jars -> settings.put(StockSpark.HIVE_JARS, jars.toAbsolutePath() + "/*"));
        if (auto) {
            settings.putAll(Map.of(SqlRequest.MODE, "auto", "spark.evenjoin.minPairs", "100000"));
        }
        SqlSchedule schedule =
                new SqlSchedule(cluster.setup(), new SqlSchedule.Choices(scenarios, sides, sinks, computed, settings));
        Path logs = runner.folder().resolve("jobs");
        boolean healthy = true;
        for (int i = 0; healthy && runner.mayBegin(i, startMillis); i++) {
            SqlEpisode episode = asOf ? schedule.next().asOf() : schedule.next();
            healthy = new SqlEpisodeRunner(
                            cluster,
                            client,
                            reference,
                            runner.recorder(),
                            logs,
                            noControl ? episode.withoutControl() : episode)
                    .run();
        }
    }
}
