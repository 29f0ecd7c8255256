package io.evenjoin.cli.session;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;

/**
 * What the user's own Spark and Hadoop are set to, found through the same environment variables as by
 * {@code spark-submit}.
 */
record SiteSettings(Map<String, String> environment) {
    /**
     * These name the jars of the site's Spark, or classes in them. The command line runs the Spark in its own folder.
     */
    private static final Pattern NAMES_CODE =
            Pattern.compile("spark\\.(yarn\\.(jars|archive)|(driver|executor)\\.extraClassPath"
                    + "|jars(\\..*)?|plugins|extraListeners|serializer|kryo\\..*|shuffle\\.(manager|sort\\.io\\.plugin\\.class)"
                    + "|sql\\.(extensions|queryExecutionListeners|catalogImplementation|catalog\\..*|defaultCatalog"
                    + "|sources\\.commitProtocolClass|parquet\\.output\\.committer\\.class))");

    /** Spark applies these to Log4j, which the launcher starts only if {@code EVENJOIN_LOG} is set. */
    static final Pattern NEEDS_LOG4J = Pattern.compile("spark\\.(log\\.level|driver\\.log\\..*)");

    private static final Map<String, String> S3_VARIABLES = Map.of(
            "AWS_ACCESS_KEY_ID", "access.key",
            "AWS_SECRET_ACCESS_KEY", "secret.key",
            "AWS_SESSION_TOKEN", "session.token",
            "AWS_REGION", "endpoint.region",
            "AWS_ENDPOINT_URL", "endpoint");

    /**
     * The settings of {@code spark-defaults.conf}, over those for S3 in the environment, which executors do not
     * inherit.
     */
    Map<String, String> spark() throws IOException {
        Map<String, String> settings = new HashMap<>();
        S3_VARIABLES.forEach((name, key) ->
                variable(name).ifPresent(value -> settings.put(SparkSettings.HADOOP_PREFIX + "fs.s3a." + key, value)));
        settings.keySet().removeAll(keysInHadoopFiles(settings));
        Optional<Path> file = variable("SPARK_CONF_DIR")
                .or(() -> variable("SPARK_HOME").map(home -> home + "/conf"))
                .map(folder -> Path.of(folder, "spark-defaults.conf"))
                .filter(Files::exists);
        if (file.isPresent()) {
            settings.putAll(read(file.get()));
        }
        settings.keySet()
                .removeIf(key -> !key.startsWith("spark.")
                        || NAMES_CODE.matcher(key).matches()
                        || NEEDS_LOG4J.matcher(key).matches());
        return settings;
    }

    /**
     * Those of the Spark settings that {@code core-site.xml} or the like also sets. The launcher has put them on the
     * class path.
     */
    List<String> keysInHadoopFiles(Map<String, String> settings) {
        if (!hasHadoop()) {
            return List.of();
        }
        Configuration site = new Configuration(false);
        List.of("core-site.xml", "hdfs-site.xml", "yarn-site.xml").forEach(site::addResource);
        return settings.keySet().stream()
                .filter(key -> key.startsWith(SparkSettings.HADOOP_PREFIX)
                        && site.getRaw(key.substring(SparkSettings.HADOOP_PREFIX.length())) != null)
                .toList();
    }

    boolean hasHadoop() {
        return variable("HADOOP_CONF_DIR").or(() -> variable("YARN_CONF_DIR")).isPresent();
    }

    private Optional<String> variable(String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
    }

    private static Map<String, String> read(Path file) {
        try {
            return TextFile.properties(file);
        } catch (IOException failure) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Cannot read " + file + " (" + failure + ").",
                    "Correct it, or point SPARK_CONF_DIR at another folder.",
                    failure);
        }
    }
}
