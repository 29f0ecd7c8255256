package io.evenjoin.cluster.layout;

import static io.evenjoin.cluster.layout.Cluster.NAME_SERVICE;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;

/**
 * The settings that a cluster's daemons and clients share. The constant ones, with their reasons, are in the
 * properties files beside this class.
 */
public final class ClusterSettings {
    private ClusterSettings() {}

    public static Map<String, String> ofHdfs(Cluster cluster) {
        Map<String, String> settings = load("hdfs.properties");
        String minCopies = Integer.toString(cluster.minCopies());
        settings.put("dfs.replication", Integer.toString(cluster.copies()));
        settings.put("dfs.namenode.replication.min", minCopies);
        settings.put("evenjoin.commit.copies", minCopies);
        settings.put("dfs.client.block.write.replace-datanode-on-failure.min-replication", minCopies);
        if (cluster.hasStandbys()) {
            settings.putAll(ofNameService(cluster));
        } else {
            settings.put("fs.defaultFS", "hdfs://" + cluster.coordinatorsAt(Port.NAME_NODE, ""));
            settings.put("dfs.namenode.https-address", cluster.coordinatorsAt(Port.NAME_NODE_WEB, ""));
        }
        return settings;
    }

    /**
     * The settings of Spark's daemons and drivers. They omit the secret, which each process adds in
     * memory.
     */
    public static Map<String, String> ofSpark() {
        return load("spark.properties");
    }

    public static Map<String, String> ofSparkClient(Node client) {
        Cluster cluster = client.cluster();
        Map<String, String> settings = ofSpark();
        String firstSharedPort = Integer.toString(cluster.firstPort() + Port.FIRST_SHARED);
        settings.put("spark.master", cluster.masterUrl());
        settings.put("spark.driver.host", client.host());
        settings.put("spark.driver.port", Integer.toString(cluster.firstPort() + Port.ofDriver(Instant.now())));
        settings.put("spark.blockManager.port", firstSharedPort);
        settings.put("spark.port.maxRetries", Integer.toString(Port.COUNT - Port.FIRST_SHARED - 1));
        settings.put("spark.authenticate.secret", cluster.secret().text());
        ofHdfs(cluster).forEach((key, value) -> settings.put("spark.hadoop." + key, value));
        return settings;
    }

    public static Map<String, String> ofHdfsDaemon(Cluster cluster, Path keytab) {
        Map<String, String> settings = ofHdfs(cluster);
        settings.putAll(load("hdfs-daemons.properties"));
        for (String daemon : List.of("namenode", "datanode", "journalnode")) {
            settings.put("dfs." + daemon + ".keytab.file", keytab.toString());
        }
        return settings;
    }

    /** The text of a file such as core-site.xml. */
    public static String toXml(Map<String, String> settings) throws IOException {
        Configuration site = new Configuration(false);
        settings.forEach(site::set);
        StringWriter xml = new StringWriter();
        site.writeXml(xml);
        return xml.toString();
    }

    public static String nameNodeId(int coordinatorIndex) {
        return "coordinator-" + coordinatorIndex;
    }

    private static Map<String, String> ofNameService(Cluster cluster) {
        Map<String, String> settings = load("hdfs-standbys.properties");
        int count = cluster.coordinators().size();
        settings.put(
                "dfs.ha.namenodes." + NAME_SERVICE,
                IntStream.range(0, count).mapToObj(ClusterSettings::nameNodeId).collect(Collectors.joining(",")));
        for (int index = 0; index < count; index++) {
            String host = cluster.coordinators().get(index);
            String suffix = "." + NAME_SERVICE + "." + nameNodeId(index);
            settings.put("dfs.namenode.rpc-address" + suffix, cluster.address(host, Port.NAME_NODE));
            settings.put("dfs.namenode.https-address" + suffix, cluster.address(host, Port.NAME_NODE_WEB));
        }
        return settings;
    }

    private static Map<String, String> load(String resource) {
        try (InputStream text = ClusterSettings.class.getResourceAsStream(resource)) {
            Properties properties = new Properties();
            properties.load(text);
            Map<String, String> settings = new TreeMap<>();
            properties.stringPropertyNames().forEach(key -> settings.put(key, properties.getProperty(key)));
            return settings;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
