package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of a cluster at one moment, as seen from this machine.
 *
 * @param blocksLackingCopies unknown unless {@link #withCopiesCounted} could find it out
 */
public record ClusterStatus(
        Cluster cluster,
        Optional<Master> master,
        Optional<NameNode> nameNode,
        List<NodeStatus> nodes,
        Optional<Long> blocksLackingCopies) {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    public record NodeStatus(String name, Node node, boolean up, List<ProcessHandle> processes) {}

    public static ClusterStatus of(ClusterFolder folder) throws IOException {
        folder.requireThisVersion();
        Cluster cluster = folder.client().cluster();
        Optional<Master> master = folder.leaders().master();
        List<NodeStatus> nodes = new ArrayList<>();
        for (LocalNode local : folder.localNodes()) {
            List<ProcessHandle> processes = local.processes();
            nodes.add(new NodeStatus(
                    local.name(), local.node(), local.folder().isClaimed() && listens(local.node()), processes));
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
        return new ClusterStatus(cluster, master, folder.leaders().nameNode(), nodes, Optional.empty());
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

    /** Takes about a second: see {@link MissingCopies#count}. */
    public ClusterStatus withCopiesCounted() {
        return new ClusterStatus(
                cluster, master, nameNode, nodes, nameNode.flatMap(new MissingCopies(new Leaders(cluster))::count));
    }

    public String toText() {
        String headline = "%s: %d workers and %d data nodes serve.%n"
                .formatted(isReady() ? "Ready" : "Not ready", workers(), dataNodes());
        if (blocksLackingCopies.isEmpty()) {
            headline += "Whether every block has its copies is not known now. Take no disk away.%n".formatted();
        } else if (blocksLackingCopies.get() > 0) {
            headline += "%d blocks lack a copy. Take no disk away until they have it.%n"
                    .formatted(blocksLackingCopies.get());
        }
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

    /** Those of the node's daemons that are the active master or name node. */
    public List<DaemonKind> active(Node node) {
        return Stream.of(
                        master.map(Master::host).filter(node.host()::equals).map(host -> DaemonKind.MASTER),
                        nameNode.map(NameNode::host).filter(node.host()::equals).map(host -> DaemonKind.NAME_NODE))
                .flatMap(Optional::stream)
                .filter(node.daemons()::contains)
                .toList();
    }

    private static boolean listens(Node node) {
        return node.daemons().stream().allMatch(daemon -> listens(node, daemon));
    }

    static boolean listens(Node node, DaemonKind daemon) {
        try (Socket socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(node.host(), node.cluster().port(daemon.port())), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException noAnswer) {
            return false;
        }
    }
}
