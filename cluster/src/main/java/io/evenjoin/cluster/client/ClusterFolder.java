package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.PollTimer;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What {@code --cluster} names: the folder of a whole local cluster, or of one node of any cluster.
 *
 * @param client the node whose address a driver on this machine uses
 */
public record ClusterFolder(Path path, Node client, List<LocalNode> localNodes) {
    /** The daemons of a node that was just killed listen a moment longer. */
    private static final Duration LAST_DAEMON_TIMEOUT = Duration.ofSeconds(10);

    public static ClusterFolder open(Path path) throws IOException {
        Optional<LocalCluster> local = LocalCluster.in(path);
        if (local.isPresent()) {
            return of(local.get(), path);
        }
        NodeFolder folder = new NodeFolder(path);
        if (!Files.exists(folder.description())) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    path + " is not the folder of a cluster or of a node.",
                    "Start one with `evenjoin cluster up --workers 4 --dir " + path + "`.");
        }
        Node node = AtomicFiles.JSON.readValue(folder.description().toFile(), Node.class);
        return new ClusterFolder(
                path, node, node.role() == Role.CLIENT ? List.of() : List.of(new LocalNode(node.host(), node, folder)));
    }

    public static ClusterFolder of(LocalCluster cluster, Path path) {
        List<LocalNode> nodes = cluster.nodes(path).entrySet().stream()
                .map(named ->
                        new LocalNode(named.getKey(), named.getValue(), new NodeFolder(path.resolve(named.getKey()))))
                .toList();
        return new ClusterFolder(path, cluster.client(path), nodes);
    }

    /**
     * Fails if a name node listens at the address of one of this folder's coordinators, although none of them runs, and
     * likewise for data nodes and workers. A copy of a folder has the original's addresses and secret, and would
     * otherwise pass for it, or take over its workers.
     */
    void requireOwnAddresses() throws IOException {
        requireOwnAddresses(Role.COORDINATOR, DaemonKind.NAME_NODE);
        requireOwnAddresses(Role.WORKER, DaemonKind.DATA_NODE);
    }

    private void requireOwnAddresses(Role role, DaemonKind daemon) throws IOException {
        List<LocalNode> nodes = wholeCluster().localNodes().stream()
                .filter(local -> local.node().role() == role)
                .toList();
        PollTimer timer = new PollTimer(LAST_DAEMON_TIMEOUT);
        while (!anyRuns(nodes) && nodes.stream().anyMatch(local -> ClusterStatus.listens(local.node(), daemon))) {
            if (!timer.pauseUnlessExpired()) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "Another cluster runs at the addresses of " + path
                                + ", such as the one that it was copied from.",
                        "Stop that one with `evenjoin cluster down`, or give its folder.");
            }
        }
    }

    boolean runsEarlierVersion() throws IOException {
        for (LocalNode node : localNodes) {
            if (node.folder().runsEarlierVersion()) {
                return true;
            }
        }
        return false;
    }

    void requireThisVersion() throws IOException {
        if (runsEarlierVersion()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "An earlier version of evenjoin still runs in " + path + ".",
                    "Restart every node with this one, which keeps the files. On one machine, `evenjoin cluster up` does so.");
        }
    }

    /**
     * On how many workers a commit wants each block. A local cluster knows its size. Any other counts the workers that
     * the name node knows, but never waits for one that is silent already, since it may have been retired.
     */
    int copiesAtCommit(NameNode nameNode) throws IOException {
        Cluster cluster = client.cluster();
        Optional<LocalCluster> local = LocalCluster.in(wholeCluster().path());
        return local.isPresent()
                ? cluster.copiesAtCommit(local.get().workers())
                : Math.min(
                        nameNode.dataNodes(),
                        cluster.copiesAtCommit(nameNode.dataNodes() + nameNode.silentDataNodes()));
    }

    /** The local cluster, if this is the folder of one of its nodes. */
    private ClusterFolder wholeCluster() throws IOException {
        Path parent = path.toRealPath().getParent();
        Optional<LocalCluster> local = parent == null ? Optional.empty() : LocalCluster.in(parent);
        return local.map(cluster -> of(cluster, parent))
                .filter(whole -> whole.client()
                        .cluster()
                        .coordinators()
                        .equals(client.cluster().coordinators()))
                .orElse(this);
    }

    private static boolean anyRuns(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            if (node.folder().isClaimed()) {
                return true;
            }
        }
        return false;
    }

    /** Fails if the name node will never take writes, because it would have to delete blocks that it does not know. */
    void requireCurrent(NameNode nameNode) {
        if (nameNode.isOutdated()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The coordinator's disk in the cluster of " + path
                            + " is older than the workers', so HDFS takes no writes.",
                    "Restore a newer disk. Or fetch the files that it knows with `evenjoin cluster get`, and put them"
                            + " into a new cluster.");
        }
    }

    public Leaders leaders() {
        return new Leaders(client.cluster());
    }
}
