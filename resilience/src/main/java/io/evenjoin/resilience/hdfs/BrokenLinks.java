package io.evenjoin.resilience.hdfs;

import io.evenjoin.resilience.detector.PortProbe;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.DatanodeID;

/**
 * The data nodes that this process has just failed to reach. The failure detector probes only a few peers a second, so
 * on a large cluster it may never find one broken link. A kernel accepts a connection however busy its machine is, so a
 * probe tells a broken link from a slow node.
 */
final class BrokenLinks {
    /** Long enough for TCP to resend a lost SYN, which it does after a second. */
    static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1500);

    /**
     * A probe tries the control port first, for this long. A data node logs an error for each empty connection to its
     * data port.
     */
    private static final Duration CONTROL_PORT_TIMEOUT = Duration.ofMillis(200);

    private static final Duration AVOIDED_FOR = Duration.ofSeconds(30);
    private static final Duration JUST_NOW = Duration.ofMillis(200);

    /** When each data node last failed to answer, by its address and port. */
    private static final Map<String, Long> FAILED_NANOS = new ConcurrentHashMap<>();

    private BrokenLinks() {}

    /** Returns whether a data node answers, and remembers that. */
    static boolean probe(DatanodeID node, InetSocketAddress dataPort) {
        InetSocketAddress controlPort = new InetSocketAddress(dataPort.getAddress(), node.getIpcPort());
        boolean answers =
                PortProbe.accepts(controlPort, CONTROL_PORT_TIMEOUT) || PortProbe.accepts(dataPort, CONNECT_TIMEOUT);
        record(node, answers);
        return answers;
    }

    static boolean probe(DatanodeID node) {
        return probe(node, new InetSocketAddress(node.getIpAddr(), node.getXferPort()));
    }

    static void record(DatanodeID node, boolean answered) {
        FAILED_NANOS.compute(node.getXferAddr(), (any, before) -> answered ? null : System.nanoTime());
    }

    static boolean areNone() {
        FAILED_NANOS.values().removeIf(failedNanos -> System.nanoTime() - failedNanos > AVOIDED_FOR.toNanos());
        return FAILED_NANOS.isEmpty();
    }

    static boolean isBroken(DatanodeID node) {
        return failedWithin(AVOIDED_FOR, node);
    }

    static boolean hasJustFailed(DatanodeID node) {
        return failedWithin(JUST_NOW, node);
    }

    private static boolean failedWithin(Duration time, DatanodeID node) {
        Long failedNanos = FAILED_NANOS.get(node.getXferAddr());
        return failedNanos != null && System.nanoTime() - failedNanos < time.toNanos();
    }
}
