package io.evenjoin.cli.session;

import static io.evenjoin.cli.session.SparkSettings.DEPLOY_MODE;

import io.evenjoin.cluster.client.ClusterClient;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The options that say where a command runs. */
public final class SparkOptions {
    /**
     * The system property that is set where YARN's cluster mode runs a command. Spark has put its settings there too.
     */
    public static final String IN_CONTAINER = "evenjoin.inContainer";

    /** The commands that can run in YARN's cluster mode: they start Spark, and need no file of this machine. */
    private static final Set<String> CLUSTER_MODE_COMMANDS = Set.of("join", "explain", "sql");

    private static final Set<String> JOIN_COMMANDS = Set.of("join", "explain");

    private enum DeployMode {
        CLIENT,
        CLUSTER
    }

    @Option(
            names = "--master",
            paramLabel = "URL",
            description =
                    "yarn, or a Spark master such as spark://host:7077 or k8s://https://host:6443. By default, that of spark-defaults.conf, or embedded.")
    private String master;

    @Option(
            names = "--deploy-mode",
            paramLabel = "client|cluster",
            description = "On YARN: whether the driver runs here, as by default, or in a container.")
    private Optional<DeployMode> deployMode = Optional.empty();

    @Option(names = "--queue", paramLabel = "NAME", description = "YARN's queue.")
    private Optional<String> queue = Optional.empty();

    @Option(names = "--principal", paramLabel = "NAME", description = "The Kerberos principal to log in as.")
    private Optional<String> principal = Optional.empty();

    @Option(names = "--keytab", paramLabel = "FILE", description = "Its keytab, with which a job outlasts its tokens.")
    private Optional<Path> keytab = Optional.empty();

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "The folder of a cluster, or of one of its nodes. Bare paths are then in its HDFS.")
    private Path cluster;

    @Option(
            names = "--conf",
            paramLabel = "KEY=VALUE",
            description = "A Spark setting; Hadoop's start with spark.hadoop. May be repeated.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            description = "Fails if fewer workers are up for long. By default, a majority of those at the start.")
    private Optional<Integer> minWorkers = Optional.empty();

    @Option(
            names = "--catalog",
            paramLabel = "FILE",
            description = "The properties of an Iceberg catalog. See docs/iceberg.md.")
    private Optional<Path> catalog = Optional.empty();

    private final SiteSettings site = new SiteSettings(System.getenv());

    /** Shared by all of a command's applications, so that a resubmitted job keeps the first one's quorum. */
    private ClusterClient client;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec owner;

    private boolean onlyJoins;

    /** Says that the command runs none of the site's SQL, like {@code join}, and so takes no settings for that. */
    public void runsOnlyJoins() {
        onlyJoins = true;
    }

    /** Our defaults, then the cluster's or the site's settings, then the user's. Logs in, if they have a keytab. */
    public SparkSettings settings() throws IOException {
        if (Boolean.getBoolean(IN_CONTAINER)) {
            return SparkSettings.ofSystemProperties();
        }
        overrides.keySet().forEach(SparkOptions::requireUsable);
        SparkSettings settings = catalog.isPresent() ? withoutCatalog().withCatalog(catalog.get()) : withoutCatalog();
        KerberosLogin.ensure(settings);
        return Kubernetes.applyTo(settings).with(Map.of(DEPLOY_MODE, "client"));
    }

    /** The settings with which to submit the command, if it is to run in YARN's cluster mode. */
    public static Optional<SparkSettings> forClusterMode(ParseResult parsed) throws IOException {
        ParseResult command = parsed.subcommand();
        if (command == null || command.isUsageHelpRequested() || Boolean.getBoolean(IN_CONTAINER)) {
            return Optional.empty();
        }
        for (CommandSpec mixin : command.commandSpec().mixins().values()) {
            if (mixin.userObject() instanceof SparkOptions options
                    && options.isClusterMode(command.commandSpec().name())) {
                return Optional.of(options.settings().with(Map.of(DEPLOY_MODE, "cluster")));
            }
        }
        return Optional.empty();
    }

    /**
     * Whether the command runs in cluster mode. If the site's default asks for it and it is impossible, the driver runs
     * here.
     */
    private boolean isClusterMode(String command) throws IOException {
        Map<String, String> given = given();
        boolean possible = SparkSettings.YARN.equals(given.get(SparkSettings.MASTER))
                && CLUSTER_MODE_COMMANDS.contains(command)
                && catalog.isEmpty();
        if (!possible && deployMode.equals(Optional.of(DeployMode.CLUSTER))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--deploy-mode cluster is for join, explain and sql, on YARN and without --catalog.",
                    "Leave it out, and the driver runs here.");
        }
        return possible && "cluster".equals(given.get(DEPLOY_MODE));
    }

    /** The site's settings, unless the cluster is one of ours, and over them the user's. */
    private Map<String, String> given() throws IOException {
        Map<String, String> given = new LinkedHashMap<>(cluster == null ? site.spark() : Map.of());
        List<String> ofSql = given.keySet().stream()
                .filter(key -> ResultSettings.isOnlyForTheUser(key) && !overrides.containsKey(key))
                .toList();
        if (onlyJoins || JOIN_COMMANDS.contains(owner.name())) {
            ofSql.forEach(given::remove);
        } else if (owner.name().equals("batch")) {
            given.put(ResultSettings.FOR_STATEMENTS, String.join(",", ofSql));
        }
        given.putAll(overrides);
        Optional.ofNullable(master).ifPresent(url -> given.put(SparkSettings.MASTER, url));
        deployMode.ifPresent(mode -> given.put(DEPLOY_MODE, mode.name().toLowerCase(Locale.ROOT)));
        queue.ifPresent(name -> given.put("spark.yarn.queue", name));
        principal.ifPresent(name -> given.put(KerberosLogin.PRINCIPAL, name));
        keytab.ifPresent(
                file -> given.put(KerberosLogin.KEYTAB, file.toAbsolutePath().toString()));
        minWorkers.ifPresent(workers -> given.put(Setting.MIN_WORKERS.key(), workers.toString()));
        return given;
    }

    private static void requireUsable(String key) {
        if (SiteSettings.NEEDS_LOG4J.matcher(key).matches() && System.getenv("EVENJOIN_LOG") == null) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    key + " is given, but Spark's log is off.",
                    "Set the variable EVENJOIN_LOG to warn, info or debug.");
        }
        List<String> ours = Stream.of(Setting.values()).map(Setting::key).toList();
        if (key.startsWith("spark.evenjoin.") && !ours.contains(key) && !Setting.REMOVED.contains(key)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "There is no setting " + key + ".", Suggestions.remedy(key, ours));
        }
    }

    private SparkSettings withoutCatalog() throws IOException {
        Map<String, String> given = given();
        if (cluster == null) {
            return SparkSettings.defaultsFor(given.getOrDefault(SparkSettings.MASTER, "local[*]"))
                    .yieldingTo(site)
                    .with(given);
        }
        if (master != null) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "Both --master and --cluster say where to run.", "Give only one of them.");
        }
        if (client == null) {
            client = new ClusterClient(cluster, given);
        }
        return SparkSettings.defaultsFor(client).with(given);
    }
}
