package io.evenjoin.cli.session;

import static java.util.Map.entry;

import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.cli.table.SqlTables;
import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.cluster.daemon.ClosedPageFilter;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.shim.StaleExecutorCheck;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.resilience.FaultSettings;
import io.evenjoin.resilience.ResiliencePlugin;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.compatibility.Compatibility;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.warmup.WarmUpPlugin;
import io.evenjoin.storage.store.ObjectStores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** The Spark and Hadoop settings of a command: our defaults for its kind of master, and any overrides. */
public record SparkSettings(Map<String, String> values, Optional<ClusterClient> cluster) {
    public static final String TIME_ZONE = "spark.sql.session.timeZone";
    static final String MASTER = "spark.master";
    static final String DEPLOY_MODE = "spark.submit.deployMode";
    static final String YARN = "yarn";
    private static final String EXTENSIONS = "spark.sql.extensions";
    private static final String WAREHOUSE = "spark.sql.warehouse.dir";
    private static final String STANDALONE = "spark://";
    private static final String LOCAL_CLUSTER = "local-cluster";
    static final String HADOOP_PREFIX = "spark.hadoop.";
    private static final String REDACTION = "spark.redaction.regex";

    /** Spark's default misses Azure's keys and signatures, Google's private keys, a catalog's credential, and a cipher's key among our arguments. */
    private static final String SECRETS =
            "(?i)secret|password|token|key(?!s)|credential|passphrase|\\bsas\\b|[?&]sig=|connection.?string"
                    + "|authorization|java\\.command";

    static final Map<String, String> EVERYWHERE = Map.ofEntries(
            entry("spark.app.name", "evenjoin"),
            entry("spark.ui.enabled", "false"),
            // A fixed zone, so that a condition means the same on every machine that runs or verifies it.
            entry(TIME_ZONE, "UTC"),
            // Types that pandas and Polars write, and that Spark would otherwise refuse.
            entry("spark.sql.timestampNanosTypes.enabled", "true"),
            entry("spark.sql.timeType.enabled", "true"),
            entry("spark.hadoop.parquet.page.verify-checksum.enabled", "true"),
            // Amazon's own tools spell it s3://, which Hadoop does not know.
            entry("spark.hadoop.fs.s3.impl", ObjectStores.S3A),
            // Any other committer copies each file on S3, or cannot be run from the driver.
            entry("spark.hadoop.fs.s3a.committer.name", "magic"),
            // Each packet costs three data nodes a few system calls. By default, as many bytes are in flight, in
            // packets of 64 kB.
            entry("spark.hadoop.dfs.client-write-packet-size", "262144"),
            entry("spark.hadoop.dfs.client.write.max-packets-in-flight", "20"),
            // Our shuffle blocks are large and already encoded compactly.
            entry("spark.shuffle.compress", "false"),
            entry("spark.shuffle.checksum.enabled", "false"),
            // A reducer limits the bytes in flight by the reported block sizes. By default, a block of up to 100 MB is
            // reported as one of average size. Every executor holds an entry for each block above this size, so it must
            // be well above that of a large job's ordinary blocks. ShuffleCounts limits the spans of those in between.
            entry("spark.shuffle.accurateBlockThreshold", "16m"),
            // Spark would give every task pages of 64 MB, each of them fresh memory to be zeroed.
            entry("spark.buffer.pageSize", "4m"),
            // A block then takes one system call, and not one for every 32 kB.
            entry("spark.shuffle.file.buffer", "1m"),
            // With few partitions, Spark would write a file for each and then copy them all into one.
            entry("spark.shuffle.sort.bypassMergeThreshold", "0"),
            // A free core takes over another worker's task at once. The join's load cap limits that.
            entry("spark.locality.wait", "0"),
            // Speculate, because among hundreds of machines one is always slow or waiting for a timeout.
            entry("spark.speculation", "true"),
            entry("spark.speculation.quantile", "0.5"),
            entry("spark.speculation.multiplier", "2"),
            entry("spark.speculation.minTaskRuntime", "2s"),
            // Spark would rate a task by the records that it reads, which says little about a tile's work.
            entry("spark.speculation.efficiency.enabled", "false"),
            entry(Setting.MIN_WORKERS.key(), Quorum.MAJORITY));

    private static final Map<String, String> EMBEDDED = Map.ofEntries(
            entry("spark.driver.host", "127.0.0.1"),
            // The machine's other users can reach loopback too. Spark makes up the secret, and keeps it in memory.
            entry("spark.authenticate", "true"),
            // Each of several commands on one machine takes the next free port.
            entry("spark.driver.port", "15800"),
            entry("spark.blockManager.port", "16000"),
            entry("spark.port.maxRetries", "199"),
            // After a task has run out of heap, Spark would end the executor's process, which here is the command's.
            entry("spark.executor.killOnFatalError.depth", "0"),
            // Heartbeats carry the progress of running tasks.
            entry("spark.executor.heartbeatInterval", "1s"),
            // After a long pause, a local executor cannot register again. Spark would end the process for that, with
            // code 56.
            entry("spark.executor.heartbeat.maxFailures", String.valueOf(Integer.MAX_VALUE)),
            // Nothing crosses the network, so its native library and a thread for each core would only take time.
            entry("spark.io.mode.default", "NIO"),
            entry("spark.rpc.io.threads", "1"),
            entry("spark.shuffle.io.threads", "1"));

    private static final Map<String, String> ON_YARN = Map.of(
            // The containers' logs would otherwise be as silent as the command line.
            "spark.executorEnv.EVENJOIN_LOG", "warn",
            "spark.yarn.appMasterEnv.EVENJOIN_LOG", "warn",
            // Hadoop would try for 15 minutes.
            "spark.hadoop.yarn.resourcemanager.connect.max-wait.ms", "60000",
            "spark.hadoop.yarn.resourcemanager.connect.retry-interval.ms", "10000");

    private static final Map<String, String> PLUGINS =
            Map.of("spark.plugins", ResiliencePlugin.class.getName() + "," + WarmUpPlugin.class.getName());

    public static SparkSettings defaultsFor(String master) {
        if (!master.matches("local(\\[.+]|-cluster.+)?|yarn|\\w+://.+")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--master '" + master + "' is not a Spark master.",
                    "Give yarn, one such as spark://host:7077, or local[8] for 8 cores of this machine.");
        }
        if (master.startsWith(STANDALONE)
                && Stream.of(master.substring(STANDALONE.length()).split(","))
                        .allMatch(address ->
                                new InetSocketAddress(address.replaceFirst(":\\d+/?$", ""), 0).isUnresolved())) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--master '" + master + "' names no host that is known here.",
                    "Check its spelling, and that this machine can look the name up.");
        }
        SparkSettings settings = new SparkSettings(EVERYWHERE, Optional.empty())
                .with(FaultSettings.OF_HDFS_CLIENT)
                .with(Map.of(MASTER, master));
        if (isEmbedded(master)) {
            return settings.with(EMBEDDED);
        }
        SparkSettings onCluster = settings.with(FaultSettings.OF_CLUSTER)
                .with(FaultSettings.OF_PLUGIN)
                .with(PLUGINS);
        if (master.startsWith(LOCAL_CLUSTER)) {
            // Its master and workers run in this process, but Spark makes up no secret for them.
            onCluster = onCluster.with(Map.of(
                    "spark.authenticate", "true",
                    "spark.authenticate.secret", UUID.randomUUID().toString(),
                    "spark.ui.filters", ClosedPageFilter.class.getName()));
        }
        return master.equals(YARN)
                ? onCluster.with(ON_YARN).with(Map.of("spark.yarn.jars", ShippedJars.all()))
                : onCluster.with(Map.of("spark.jars", ShippedJars.notInSpark()));
    }

    static SparkSettings ofSystemProperties() {
        return new SparkSettings(
                System.getProperties().stringPropertyNames().stream()
                        .filter(key -> key.startsWith("spark."))
                        .collect(Collectors.toMap(key -> key, System::getProperty)),
                Optional.empty());
    }

    public static SparkSettings defaultsFor(ClusterClient cluster) {
        return sharedBy(cluster).with(cluster.settings());
    }

    /** For a command that only reads the cluster's files. */
    public static SparkSettings forReading(ClusterClient cluster) {
        return sharedBy(cluster).with(cluster.settingsForReading());
    }

    private static SparkSettings sharedBy(ClusterClient cluster) {
        return new SparkSettings(EVERYWHERE, Optional.of(cluster))
                .with(FaultSettings.OF_HDFS_CLIENT)
                .with(FaultSettings.OF_CLUSTER)
                .with(FaultSettings.OF_PLUGIN)
                .with(PLUGINS);
    }

    public SparkSettings with(Map<String, String> overrides) {
        Map<String, String> merged = new LinkedHashMap<>(values);
        merged.putAll(overrides);
        return new SparkSettings(merged, cluster);
    }

    /** Adds our extensions of Spark SQL to any that the user has named. */
    public SparkSettings withExtension() {
        // Start the compatibility check now, so that the extension need not wait for it once Spark has started.
        var unused = CompletableFuture.runAsync(Compatibility::ofDropInJar);
        String others = values.getOrDefault(EXTENSIONS, "");
        String ours = EvenJoinExtensions.class.getName();
        return with(Map.of(
                EXTENSIONS,
                Stream.concat(Stream.of(others.split(",", -1)), Stream.of(ours, SqlTables.class.getName()))
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .collect(Collectors.joining(","))));
    }

    /**
     * Puts new tables on the default file system, unless a setting says where they go. Spark would put them on the
     * driver's disk, which workers cannot reach.
     */
    public SparkSettings withWarehouse() {
        Configuration hadoop = hadoop();
        hadoop.addResource("hive-site.xml");
        return values.containsKey(WAREHOUSE) || hadoop.get("hive.metastore.warehouse.dir") != null
                ? this
                : with(Map.of(WAREHOUSE, "spark-warehouse"));
    }

    /** Leaves out our defaults for whatever the site's Hadoop files set. YARN cannot be found without those files. */
    SparkSettings yieldingTo(SiteSettings site) {
        if (isOnYarn() && !site.hasHadoop()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The master is yarn, but nothing says where that is.",
                    "Set HADOOP_CONF_DIR to the folder that has core-site.xml and yarn-site.xml.");
        }
        Map<String, String> kept = new LinkedHashMap<>(values);
        site.keysInHadoopFiles(values).forEach(kept::remove);
        return new SparkSettings(kept, cluster);
    }

    /** Whether Spark's start waits in YARN's queue. In cluster mode, the driver starts only after that wait. */
    boolean waitsInYarnQueue() {
        return isOnYarn() && "client".equals(values.get(DEPLOY_MODE));
    }

    boolean isOnYarn() {
        return YARN.equals(values.get(MASTER));
    }

    /** Adds an Iceberg catalog. The job ships Iceberg's jars, because no worker has them on its class path. */
    SparkSettings withCatalog(Path file) throws IOException {
        SparkSettings settings = with(Map.of(
                HADOOP_PREFIX + IcebergCatalog.SETTING, file.toAbsolutePath().toString()));
        if (isEmbedded(values.get(MASTER)) || isOnYarn()) {
            return settings;
        }
        List<String> jars = new ArrayList<>(Installation.current().icebergJars());
        Optional.ofNullable(values.get("spark.jars")).ifPresent(jars::add);
        return settings.with(Map.of("spark.jars", String.join(",", jars)));
    }

    /** The Hadoop settings, for reading files before Spark has started, or without Spark. */
    public Configuration hadoop() {
        Configuration hadoop = new Configuration();
        values.forEach((key, value) -> {
            if (key.startsWith(HADOOP_PREFIX)) {
                hadoop.set(key.substring(HADOOP_PREFIX.length()), value);
            }
        });
        return hadoop;
    }

    public SparkSession start() {
        if (isEmbedded(values.get(MASTER))) {
            ClassPreloader.warmUpEngine();
        }
        return ClassPreloader.start(this::sparkConf);
    }

    private SparkConf sparkConf() {
        SparkConf conf = new SparkConf();
        cluster.ifPresent(client -> conf.set("spark.executor.memory", client.awaitExecutorHeapMebibytes() + "m"));
        cluster.ifPresent(client -> StaleExecutorCheck.ofNewApplication().forEach(conf::set));
        values.forEach(conf::set);
        conf.set(REDACTION, conf.contains(REDACTION) ? conf.get(REDACTION) + "|" + SECRETS : SECRETS);
        // The application is ours, and nobody could know which of its classes to register.
        return conf.remove("spark.kryo.registrationRequired");
    }

    private static boolean isEmbedded(String master) {
        return master.matches("local(\\[.*])?");
    }
}
