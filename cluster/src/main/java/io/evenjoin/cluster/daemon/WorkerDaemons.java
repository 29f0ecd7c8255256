package io.evenjoin.cluster.daemon;

import static io.evenjoin.cluster.layout.DaemonKind.DATA_NODE;
import static io.evenjoin.cluster.layout.DaemonKind.WORKER;

import io.evenjoin.cluster.blocks.LocalBlocks;
import io.evenjoin.cluster.kerberos.ClientLogin;
import io.evenjoin.cluster.layout.ClassArchive;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.layout.Secret;
import io.evenjoin.cluster.layout.WorkerSize;
import io.evenjoin.cluster.layout.WorkerVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Configures and starts a worker's daemons: a Spark worker and a data node. An executor gets all
 * the worker's cores and memory, so only one runs at a time.
 */
public final class WorkerDaemons {
    /**
     * The worker's JVM options for executors, relative to their working directory {@code
     * scratch/jobs/JOB/EXECUTOR}.
     */
    public static final String EXECUTOR_OPTIONS = "@../../../../conf/executor-jvm.options";

    private static final String WITHOUT_OPTIMIZING_COMPILER = "-XX:TieredStopAtLevel=1";

    private final Installation installation = Installation.current();
    private final Node node;
    private final Cluster cluster;
    private final NodeFolder folder;
    private final NodeJvms jvms;
    private final WorkerSize size;
    private final WorkerMonitor monitor;

    public WorkerDaemons(Node node, NodeFolder folder, WorkerSize size) {
        this.node = node;
        this.cluster = node.cluster();
        this.folder = folder;
        this.jvms = new NodeJvms(node, folder);
        this.size = size;
        this.monitor = new WorkerMonitor(node, folder.scratch().resolve("jobs"));
    }

    public List<Daemon> configure() throws IOException {
        jvms.writeHdfsSettings(Map.of(
                "dfs.datanode.data.dir", folder.store(DATA_NODE).toUri().toString(),
                "dfs.datanode.hostname", node.host(),
                "dfs.datanode.address", node.address(Port.DATA_NODE),
                "dfs.datanode.ipc.address", node.address(Port.DATA_NODE_CALLS),
                "dfs.datanode.https.address", node.address(Port.DATA_NODE_WEB),
                // Its WebHDFS does not pass our filter, and would connect to any name node that a stranger names.
                "hadoop.ssl.require.client.cert", "true",
                "dfs.datanode.http.internal-proxy.port", port(Port.DATA_NODE_LOCAL_WEB),
                "hadoop.rpc.socket.factory.class.default", BoundSocketFactory.class.getName()));
        jvms.writeConf("executor-jvm.options", executorOptions());
        // That of the jars in those options, even if the installation is upgraded while this node runs.
        String version = installation.version();
        return List.of(
                new Daemon(WORKER, () -> startWorker(version), monitor::watch),
                new Daemon(DATA_NODE, this::startDataNode));
    }

    private String executorOptions() throws IOException {
        List<String> options = new ArrayList<>(new ClassArchive(installation).options());
        options.add("-XX:ActiveProcessorCount=" + size.cores());
        options.add("-Djava.io.tmpdir=" + jvms.plain(WORKER).temporaryFolder());
        options.add("-Dlog4j2.configurationFile=" + installation.conf("executor-log4j2.properties"));
        options.add("-XX:CompilerDirectivesFile=" + installation.conf("compiler-directives.json"));
        options.add("-D" + Secret.FILE_PROPERTY + "=" + cluster.secretFile());
        options.add("-D" + ClientLogin.KRB5_PROPERTY + "=" + installation.conf("krb5.conf"));
        options.add("-D" + LocalBlocks.STORE_PROPERTY + "=" + folder.store(DATA_NODE));
        options.add("--class-path=" + installation.jars());
        return Files.readString(installation.conf("executor-jvm.options"))
                + options.stream().map(option -> '"' + option + "\"\n").collect(Collectors.joining());
    }

    private Process startWorker(String version) throws IOException, InterruptedException {
        monitor.awaitStart();
        DaemonJvm jvm = jvms.spark(WORKER);
        return jvm.withOptions("-Xmx256m", WITHOUT_OPTIMIZING_COMPILER)
                .withProperty("spark.worker.idPattern", WorkerVersion.idPattern(version))
                .withVariable("JAVA_HOME", System.getProperty("java.home"))
                .withVariable("SPARK_HOME", installation.home())
                .withVariable("SPARK_SCALA_VERSION", "2.13")
                .withVariable("SPARK_LOCAL_DIRS", jvm.temporaryFolder())
                .withVariable("SPARK_WORKER_DIR", monitor.jobs())
                .withVariable("SPARK_WORKER_PORT", port(Port.WORKER))
                .withVariable("SPARK_WORKER_WEBUI_PORT", port(Port.WORKER_WEB))
                .withVariable("SPARK_WORKER_CORES", size.cores())
                .withVariable("SPARK_WORKER_MEMORY", size.heapMebibytes() + "m")
                .start("org.apache.spark.deploy.worker.Worker", cluster.masterUrl());
    }

    private Process startDataNode() throws IOException {
        DaemonJvm jvm = jvms.hdfs(DATA_NODE)
                .withOptions("-XX:MaxRAMPercentage=10")
                .withProperty(BoundSocketFactory.HOST_PROPERTY, node.host());
        if (node.isOnLoopback()) {
            jvm.withProperty("jdk.net.hosts.file", writeOwnLocalhost());
        }
        return jvm.start("org.apache.hadoop.hdfs.server.datanode.DataNode");
    }

    /**
     * Writes a hosts file that gives this node its own "localhost", because a data node always
     * binds a port there and nodes may share a machine.
     */
    private Path writeOwnLocalhost() throws IOException {
        StringBuilder hosts = new StringBuilder();
        hosts.append(
                hostsLine(node.host(), "localhost " + InetAddress.getLocalHost().getHostName()));
        for (String coordinator : cluster.coordinators()) {
            hosts.append(hostsLine(coordinator, ""));
        }
        return jvms.writeConf("hosts", hosts.toString());
    }

    private static String hostsLine(String host, String aliases) throws IOException {
        return InetAddress.getByName(host).getHostAddress() + " " + host + " " + aliases + "\n";
    }

    private String port(Port port) {
        return Integer.toString(cluster.port(port));
    }
}
