package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** A node whose folder and processes are on this machine. */
public record LocalNode(String name, Node node, NodeFolder folder) {
    /** The node's own process, then its daemons and executors. Empty if it is down. */
    public List<ProcessHandle> processes() throws IOException {
        return folder.process().stream()
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .toList();
    }
}
