package io.evenjoin.harness.limit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.BarrierTaskContext;
import org.apache.spark.BarrierTaskInfo;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Function1;
import scala.collection.Iterator;
import scala.collection.JavaConverters;
import scala.reflect.ClassTag$;

/** Starts {@link BareBytes} on every worker of a trial cluster at the same moment. That is all that Spark does here. */
final class Launcher {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    /** Among the cluster's ports, those of the executors and of the drivers. */
    private static final int SHARED_PORTS = 20;

    private static final int DRIVER_PORTS = 80;
    private static final int PORTS = 200;

    private Launcher() {}

    /** @param node the content of a node.json */
    static List<BareBytes.Time> run(JsonNode node, int workers, Work work) throws IOException, InterruptedException {
        int firstPort = node.at("/cluster/firstPort").asInt();
        try (JavaSparkContext spark = new JavaSparkContext(settings(node, firstPort))) {
            // The driver is among these.
            for (Instant end = Instant.now().plus(START_TIMEOUT);
                    spark.sc().getExecutorMemoryStatus().size() <= workers;
                    Thread.sleep(100)) {
                if (Instant.now().isAfter(end)) {
                    throw new IOException("The cluster has fewer than the job's " + workers + " workers.");
                }
            }
            // With a task on every core, every machine has one.
            int cores = spark.defaultParallelism();
            return spark.parallelize(Collections.nCopies(cores, 0), cores)
                    .rdd()
                    .barrier()
                    .mapPartitions(
                            new OnEachMachine(work, firstPort + PORTS - 1),
                            false,
                            ClassTag$.MODULE$.apply(BareBytes.Time.class))
                    .toJavaRDD()
                    .collect();
        }
    }

    /** Those of the cluster's own clients. The constant ones are in the jars of the evenjoin under test. */
    private static SparkConf settings(JsonNode node, int firstPort) throws IOException {
        Properties constant = new Properties();
        try (InputStream text = ClassLoader.getSystemResourceAsStream("io/evenjoin/cluster/layout/spark.properties")) {
            constant.load(text);
        }
        SparkConf conf = new SparkConf().setAppName("bare bytes").setJars(JavaSparkContext.jarOfClass(Launcher.class));
        constant.stringPropertyNames().forEach(key -> conf.set(key, constant.getProperty(key)));
        StringJoiner masters = new StringJoiner(",", "spark://", "");
        node.at("/cluster/coordinators").forEach(host -> masters.add(host.asText() + ":" + firstPort));
        Path secret = Path.of(node.at("/cluster/secretFile").asText());
        Map.of(
                        "spark.master",
                        masters.toString(),
                        "spark.authenticate.secret",
                        Files.readString(secret).strip(),
                        "spark.driver.host",
                        node.get("host").asText(),
                        "spark.driver.port",
                        firstPort + DRIVER_PORTS,
                        "spark.blockManager.port",
                        firstPort + SHARED_PORTS,
                        "spark.port.maxRetries",
                        PORTS - DRIVER_PORTS - 1,
                        "spark.executor.defaultJavaOptions",
                        "@../../../../conf/executor-jvm.options",
                        "spark.executor.memory",
                        "512m",
                        "spark.stage.maxConsecutiveAttempts",
                        1,
                        "spark.ui.enabled",
                        false)
                .forEach((key, value) -> conf.set(key, value.toString()));
        return conf;
    }

    /** The first task of each host moves that machine's bytes. */
    private record OnEachMachine(Work work, int port)
            implements Function1<Iterator<Integer>, Iterator<BareBytes.Time>>, Serializable {
        @Override
        @SuppressWarnings("deprecation") // Scala 2.12 has no other.
        public Iterator<BareBytes.Time> apply(Iterator<Integer> unused) {
            return JavaConverters.asScalaIterator(Failable.call(this::run).iterator());
        }

        private List<BareBytes.Time> run() throws IOException, InterruptedException, ExecutionException {
            BarrierTaskContext task = BarrierTaskContext.get();
            List<String> hostOfTask = Stream.of(task.getTaskInfos())
                    .map(BarrierTaskInfo::address)
                    .map(address -> address.substring(0, address.lastIndexOf(':')))
                    .toList();
            String host = hostOfTask.get(task.partitionId());
            if (hostOfTask.indexOf(host) != task.partitionId()) {
                task.barrier();
                return List.of();
            }
            List<String> hosts = hostOfTask.stream().distinct().toList();
            BareBytes bytes = new BareBytes(
                    work,
                    hosts.stream()
                            .map(name -> new InetSocketAddress(name, port))
                            .toList(),
                    hosts.indexOf(host),
                    Path.of(""));
            try (ServerSocketChannel listener =
                    ServerSocketChannel.open().bind(new InetSocketAddress(host, port), hosts.size() + work.copies())) {
                task.barrier();
                return List.of(bytes.run(listener));
            }
        }
    }
}
