package io.evenjoin.cli.cluster.client;

import io.evenjoin.cli.cluster.daemon.Jvm;
import io.evenjoin.cli.cluster.layout.Cluster;
import io.evenjoin.cli.cluster.layout.DaemonKind;
import io.evenjoin.cli.cluster.layout.Leaders.Master;
import io.evenjoin.cli.cluster.layout.Leaders.NameNode;
import io.evenjoin.cli.cluster.layout.Node;
import io.evenjoin.cli.cluster.layout.Port;
import io.evenjoin.cli.cluster.layout.Role;
import io.evenjoin.cli.console.Summary;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster at one moment, as far as this machine can see. */
public record ClusterStatus(
        Cluster cluster, Optional<Master> master, Optional<NameNode> nameNode, List<NodeStatus> nodes) {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    public record NodeStatus(String name, Node node, boolean up, List<ProcessHandle> processes) {}

    public static ClusterStatus of(ClusterFolder folder) throws IOException {
        Cluster cluster = folder.client().cluster();
        Optional<Master> master = folder.leaders().master();
        List<NodeStatus> nodes = new ArrayList<>();
        for (LocalNode local : folder.localNodes()) {
            List<ProcessHandle> processes = local.processes();
            nodes.add(new NodeStatus(
                    local.name(), local.node(), !processes.isEmpty() && listens(local.node()), processes));
        }
        Stream<Node> coordinators =
                cluster.coordinators().stream().map(host -> new Node(Role.COORDINATOR, host, cluster));
        Stream<Node> workers = master.stream()
                .flatMap(active -> active.workers().stream())
                .map(worker -> new Node(Role.WORKER, worker.host(), cluster));
        nodes.addAll(Stream.concat(coordinators, workers)
                .filter(node ->
                        folder.localNodes().stream().map(LocalNode::node).noneMatch(node::equals))
                .toList()
                .parallelStream()
                .map(node -> new NodeStatus(node.host(), node, listens(node), List.of()))
                .toList());
        return new ClusterStatus(cluster, master, folder.leaders().nameNode(), nodes);
    }

    public boolean isReady() {
        return master.isPresent() && nameNode.filter(NameNode::takesWrites).isPresent();
    }

    public int workers() {
        return master.map(active -> active.workers().size()).orElse(0);
    }

    public int dataNodes() {
        return nameNode.map(NameNode::dataNodes).orElse(0);
    }

    public Summary addTo(Summary summary) {
        String hdfs = nameNode.map(active -> "hdfs://" + cluster.address(active.host(), Port.NAME_NODE))
                .orElse(null);
        return summary.with("ready", isReady())
                .with("master", cluster.masterUrl())
                .with("hdfs", hdfs)
                .with("workers", workers())
                .with("data_nodes", dataNodes())
                .with("nodes", nodes.stream().map(this::summary).toList());
    }

    public String toText() {
        String headline = "%s: %d workers and %d data nodes serve.%n"
                .formatted(isReady() ? "Ready" : "Not ready", workers(), dataNodes());
        return nodes.stream().map(this::line).collect(Collectors.joining(System.lineSeparator(), headline, ""));
    }

    private String line(NodeStatus status) {
        String active =
                active(status.node()).stream().map(daemon -> "active " + daemon).collect(Collectors.joining(", "));
        return "  %-16s %-12s %-16s %-5s %s"
                .formatted(
                        status.name(), status.node().role(), status.node().host(), status.up() ? "up" : "DOWN", active)
                .stripTrailing();
    }

    private Summary summary(NodeStatus status) {
        Summary daemons = new Summary();
        status.processes().forEach(process -> Jvm.nameOf(process).ifPresent(name -> daemons.with(name, process.pid())));
        return new Summary()
                .with("name", status.name())
                .with("role", status.node().role())
                .with("host", status.node().host())
                .with("up", status.up())
                .with(
                        "pids",
                        status.processes().stream().map(ProcessHandle::pid).toList())
                .with("daemons", daemons)
                .with("active", active(status.node()));
    }

    private List<DaemonKind> active(Node node) {
        return Stream.of(
                        master.map(Master::host).filter(node.host()::equals).map(host -> DaemonKind.MASTER),
                        nameNode.map(NameNode::host).filter(node.host()::equals).map(host -> DaemonKind.NAME_NODE))
                .flatMap(Optional::stream)
                .filter(node.daemons()::contains)
                .toList();
    }

    private static boolean listens(Node node) {
        for (DaemonKind daemon : node.daemons()) {
            try (Socket socket = new Socket()) {
                socket.connect(
                        new InetSocketAddress(node.host(), node.cluster().port(daemon.port())), CONNECT_TIMEOUT_MILLIS);
            } catch (IOException silence) {
                return false;
            }
        }
        return true;
    }
}
