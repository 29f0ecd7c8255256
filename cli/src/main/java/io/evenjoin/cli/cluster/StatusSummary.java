package io.evenjoin.cli.cluster;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.cluster.client.ClusterStatus;
import io.evenjoin.cluster.client.ClusterStatus.NodeStatus;
import io.evenjoin.cluster.daemon.DaemonJvm;
import io.evenjoin.cluster.layout.Port;

/** The JSON fields of a cluster's status. */
final class StatusSummary {
    private StatusSummary() {}

    static JsonSummary addTo(JsonSummary summary, ClusterStatus status) {
        String hdfs = status.nameNode()
                .map(active -> "hdfs://" + status.cluster().address(active.host(), Port.NAME_NODE))
                .orElse(null);
        return summary.with("ready", status.isReady())
                .with("master", status.cluster().masterUrl())
                .with("hdfs", hdfs)
                .with("workers", status.workers())
                .with("data_nodes", status.dataNodes())
                .with("blocks_lacking_copies", status.blocksLackingCopies().orElse(null))
                .with(
                        "nodes",
                        status.nodes().stream()
                                .map(node -> of(node).with("active", status.active(node.node())))
                                .toList());
    }

    private static JsonSummary of(NodeStatus status) {
        JsonSummary daemons = new JsonSummary();
        status.processes()
                .forEach(process -> DaemonJvm.nameOf(process).ifPresent(name -> daemons.with(name, process.pid())));
        return new JsonSummary()
                .with("name", status.name())
                .with("role", status.node().role())
                .with("host", status.node().host())
                .with("up", status.up())
                .with(
                        "pids",
                        status.processes().stream().map(ProcessHandle::pid).toList())
                .with("daemons", daemons);
    }
}
