package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What {@code --cluster} names: the folder of a whole local cluster, or of one node of any cluster.
 *
 * @param client the node whose address a driver on this machine uses
 */
public record ClusterFolder(Path path, Node client, List<LocalNode> localNodes) {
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
        List<LocalNode> nodes = cluster.nodes().entrySet().stream()
                .map(named ->
                        new LocalNode(named.getKey(), named.getValue(), new NodeFolder(path.resolve(named.getKey()))))
                .toList();
        return new ClusterFolder(path, cluster.client(), nodes);
    }

    public Leaders leaders() {
        return new Leaders(client.cluster());
    }
}
