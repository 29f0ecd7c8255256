package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import io.evenjoin.harness.s3.S3Proxy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A standalone cluster of Spark's own daemons, with Spark's default settings and none of our classes. Its machines hold
 * no data, as spot machines do not: the tables are in the HDFS of evenjoin's cluster.
 *
 * @param home a new folder, to be Spark's
 * @param evenjoin the folder of the evenjoin under test
 * @param nameNodeProxy another address of the name node, at which the harness sees each rename
 */
public record StockSpark(
        Path home,
        Path evenjoin,
        SparkJars build,
        List<String> workers,
        String nameNode,
        String nameNodeProxy,
        HdfsLogin login) {
    public static final String MASTER = "stock-master";

    /** The setting under which a run gives its drivers Hive's jars, and so asks for Hive's catalog. */
    public static final String HIVE_JARS = "spark.driver.extraClassPath";

    /**
     * The tables are small. These make each engine choose the join that it would for large ones, and do nothing else.
     */
    static final Map<String, String> AS_IF_LARGE =
            Map.of("spark.sql.autoBroadcastJoinThreshold", "-1", SqlRequest.MODE, "always");

    private static final String DRIVER_OPTIONS = "driver.options";
    private static final String URL = "spark://" + MASTER + ":7077";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    public void install() throws IOException {
        Path jars = Files.createDirectories(home.resolve("jars"));
        for (Path jar : build.spark()) {
            Files.createSymbolicLink(jars.resolve(jar.getFileName()), jar);
        }
    }

    /** Installs S3's client from the class path in that folder, and the settings with which it finds the store. */
    public void addClientOf(S3Proxy store, Path folder) throws IOException {
        for (String jar : Files.readString(folder.resolve("classpath")).strip().split(":", -1)) {
            if (jar.matches(".*(aws|amazon|reactive-streams|httpcomponents|wildfly).*")) {
                Path link = home.resolve("jars").resolve(Path.of(jar).getFileName());
                if (!Files.exists(link)) {
                    Files.createSymbolicLink(link, Path.of(jar));
                }
            }
        }
        List<String> lines = new ArrayList<>();
        StringBuilder properties = new StringBuilder();
        store.settings().forEach((key, value) -> {
            if (key.startsWith("spark.")) {
                lines.add(key + " " + value);
            } else {
                properties.append(" -D").append(key).append('=').append(value);
            }
        });
        lines.add("spark.executor.extraJavaOptions" + properties);
        Path conf = Files.createDirectories(home.resolve("conf"));
        Files.write(conf.resolve("spark-defaults.conf"), lines);
        Files.writeString(conf.resolve(DRIVER_OPTIONS), properties);
    }

    public List<String> master(Path disk) {
        return java(
                disk, "-Xmx256m", "-XX:TieredStopAtLevel=1", "org.apache.spark.deploy.master.Master", "--host", MASTER);
    }

    /** The executors' logs lie apart from the disk, which a fault may fill. */
    public List<String> worker(String name, Path disk) {
        String logs = home.resolve("work").resolve(name).toString();
        return java(
                disk,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-Dspark.decommission.enabled=true",
                "org.apache.spark.deploy.worker.Worker",
                "--host",
                name,
                "--cores",
                "1",
                "--memory",
                "1g",
                "--work-dir",
                logs,
                URL);
    }

    /** What the script spark-submit starts. */
    List<String> submit(SqlRequest request, Map<String, String> given) throws IOException {
        List<String> command =
                java(home.resolve("driver"), "-Xmx1g", "org.apache.spark.deploy.SparkSubmit", "--master", URL);
        Map<String, String> settings = new TreeMap<>(given);
        String classPath = home.resolve("jars/*") + ":" + build.harness() + ":" + login.folder();
        if (settings.containsKey(HIVE_JARS)) {
            classPath += ":" + settings.get(HIVE_JARS);
            settings.put("spark.sql.catalogImplementation", "hive");
            settings.put("spark.hadoop.hive.exec.dynamic.partition.mode", "nonstrict");
            // Each table has a metastore of its own, which outlives a killed driver.
            settings.put(
                    "spark.hadoop.javax.jdo.option.ConnectionURL",
                    "jdbc:derby:%s;create=true"
                            .formatted(home.resolve("metastores").resolve(request.out())));
        }
        command.set(command.indexOf("-cp") + 1, classPath);
        if (request.sink() == Sink.S3_APPEND) {
            command.add(command.indexOf("-cp"), "@" + home.resolve("conf").resolve(DRIVER_OPTIONS));
        }
        settings.put("spark.hadoop.fs.defaultFS", "hdfs://" + (request.sink().mayCrash() ? nameNodeProxy : nameNode));
        login.environment().forEach((name, value) -> {
            command.add(1, name + "=" + value);
            settings.put("spark.executorEnv." + name, value);
        });
        settings.put("spark.extraListeners", StageListener.NAME);
        settings.put("spark.log.level", "WARN");
        addExtensions(request, command, settings);
        settings.forEach((key, value) -> command.addAll(List.of("--conf", key + "=" + value)));
        command.addAll(List.of("--class", StockProgram.NAME, "spark-internal"));
        int executors = request.executorsAtStart(workers.size());
        command.addAll(List.of(new ObjectMapper().writeValueAsString(request), "" + executors));
        return command;
    }

    /** Adds the jars and settings of a table format, and ours unless the request is the control. */
    private void addExtensions(SqlRequest request, List<String> command, Map<String, String> settings) {
        List<String> jars = new ArrayList<>();
        List<String> extensions = new ArrayList<>();
        if (request.sink().isDelta()) {
            jars.add(build.harness().resolveSibling("delta") + "/*.jar");
            extensions.add("io.delta.sql.DeltaSparkSessionExtension");
            settings.put("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog");
        }
        if (request.sink().isIceberg()) {
            jars.add(build.harness().resolveSibling("iceberg") + "/*.jar");
            extensions.add("org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions");
            settings.put("spark.sql.catalog.iceberg", "org.apache.iceberg.spark.SparkCatalog");
            settings.put("spark.sql.catalog.iceberg.type", "hadoop");
            settings.put("spark.sql.catalog.iceberg.warehouse", Store.RESULTS);
        }
        if (request.frontend() == Frontend.SPARK_WITH_JAR) {
            jars.add(build.dropIn().toString());
            extensions.add("io.evenjoin.spark.EvenJoinExtensions");
        }
        if (!jars.isEmpty()) {
            command.addAll(List.of("--jars", String.join(",", jars)));
            settings.put("spark.sql.extensions", String.join(",", extensions));
        }
    }

    /** Waits until every worker serves, and no application is left. */
    public void awaitIdle() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!idle()) {
            if (Instant.now().isAfter(deadline)) {
                throw new IOException("The stock Spark lacks workers, or still has an application");
            }
            Thread.sleep(200);
        }
    }

    static String harnessJar() {
        return StockSpark.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath();
    }

    private boolean idle() {
        try (var page = URI.create("http://" + MASTER + ":8080/json/").toURL().openStream()) {
            var status = new ObjectMapper().readTree(page);
            return status.path("aliveworkers").asInt() == workers.size()
                    && status.path("activeapps").isEmpty();
        } catch (IOException notYet) {
            return false;
        }
    }

    /** Every JVM, the executors too, believes that its machine has two cores. */
    private List<String> java(Path scratch, String... words) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "SPARK_HOME=" + home,
                "SPARK_SCALA_VERSION=" + build.scalaVersion(),
                "SPARK_LOCAL_DIRS=" + scratch,
                "JAVA_HOME=" + System.getProperty("java.home"),
                "JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=2 -XX:+UseSerialGC",
                "java",
                "@" + evenjoin.resolve("conf/spark-jvm.options"),
                "-cp",
                home.resolve("jars/*").toString()));
        command.addAll(List.of(words));
        return command;
    }
}
