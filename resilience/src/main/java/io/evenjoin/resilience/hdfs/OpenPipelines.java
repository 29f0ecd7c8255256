package io.evenjoin.resilience.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.net.NetUtils;

/**
 * The write pipelines of one HDFS client. HDFS finds a silent data node in a pipeline only by a time-out, to which it
 * adds 5 s for each node. Once we know that a node has failed, we mark it as bad in the client, as the time-out would,
 * and close the connection.
 *
 * <pre>
 *   client --x-- A ---- B ---- C      B is silent: HDFS's own recovery goes on with A and C, and sends again what was not acknowledged
 * </pre>
 *
 * The client has no method for this, so its private fields are used.
 */
final class OpenPipelines {
    /**
     * A pipeline of this many nodes drops a failed one at once. A shorter one first waits for the node, because with a
     * single copy its task would have to run again.
     */
    private static final int MIN_NODES = 3;

    private static final Duration WAIT_IF_SHORTER = Duration.ofMillis(2500);

    private final DFSClient client;

    /** By file id. */
    private final Map<Long, Pipeline> pipelines = new ConcurrentHashMap<>();

    /** The write pipeline of one HDFS block. */
    private static final class Pipeline {
        /** The nodes that the name node chose. The stream itself knows them only once all have answered. */
        final DatanodeInfo[] offered;

        /** While it waits for an acknowledgement: the number of the last packet that got one. Otherwise null. */
        Object waitingAfter;

        long sinceNanos;

        Pipeline(DatanodeInfo[] offered) {
            this.offered = offered;
        }

        boolean hasWaited(Object after, Duration time) {
            return after != null && after.equals(waitingAfter) && System.nanoTime() - sinceNanos >= time.toNanos();
        }
    }

    /** @param streamer the client's thread that sends a file's packets */
    private record OpenFile(Object streamer, Socket connection, Pipeline pipeline) {
        DatanodeInfo[] nodes() throws ReflectiveOperationException {
            return field("nodes") instanceof DatanodeInfo[] established ? established : pipeline.offered;
        }

        /** The number of the last acknowledged packet, or null if the file waits for no answer. */
        Object waitingAfter() throws ReflectiveOperationException {
            return field("nodes") == null || !((List<?>) field("ackQueue")).isEmpty() ? field("lastAckedSeqno") : null;
        }

        Object field(String name) throws ReflectiveOperationException {
            return FieldUtils.readField(streamer, name, true);
        }
    }

    OpenPipelines(DFSClient client) {
        this.client = client;
    }

    /**
     * Records a new pipeline, and probes its first node unless that is local. Once the client is connecting to that
     * node, nothing can cut its wait short.
     */
    void offered(long fileId, DatanodeInfo[] nodes) {
        pipelines.put(fileId, new Pipeline(nodes));
        if (!NetUtils.isLocalAddress(new InetSocketAddress(nodes[0].getIpAddr(), 0).getAddress())) {
            BrokenLinks.probe(nodes[0]);
        }
    }

    /** Returns the nodes of the pipelines that have waited for the same answer since the last call. */
    synchronized Set<DatanodeInfo> stalledNodes() throws ReflectiveOperationException {
        Set<DatanodeInfo> nodes = new HashSet<>();
        for (OpenFile file : openFiles()) {
            Object after = file.waitingAfter();
            if (file.pipeline.hasWaited(after, Duration.ZERO)) {
                Collections.addAll(nodes, file.nodes());
            } else {
                file.pipeline.waitingAfter = after;
                file.pipeline.sinceNanos = System.nanoTime();
            }
        }
        return nodes;
    }

    /** Takes a failed data node out of each pipeline that has exactly one. */
    synchronized void remove(Predicate<DatanodeInfo> failed) throws ReflectiveOperationException {
        for (OpenFile file : openFiles()) {
            DatanodeInfo[] nodes = file.nodes();
            int[] bad = IntStream.range(0, nodes.length)
                    .filter(node -> failed.test(nodes[node]))
                    .toArray();
            boolean mayShrink = nodes.length >= MIN_NODES
                    || (nodes.length > 1 && file.pipeline.hasWaited(file.waitingAfter(), WAIT_IF_SHORTER));
            if (bad.length == 1 && mayShrink) {
                MethodUtils.invokeMethod(file.field("errorState"), true, "setBadNodeIndex", bad[0]);
                close(file.connection);
            }
        }
    }

    /** Shuts the input down first, because closing alone would not wake a thread that waits to read. */
    private static void close(Socket connection) {
        try (connection) {
            connection.shutdownInput();
        } catch (IOException alreadyClosed) {
            // The client has given it up by itself.
        }
    }

    private List<OpenFile> openFiles() throws ReflectiveOperationException {
        Map<?, ?> beingWritten = (Map<?, ?>) FieldUtils.readField(client, "filesBeingWritten", true);
        List<DFSOutputStream> streams;
        synchronized (beingWritten) {
            streams = beingWritten.values().stream()
                    .map(DFSOutputStream.class::cast)
                    .toList();
            pipelines
                    .keySet()
                    .retainAll(streams.stream().map(DFSOutputStream::getFileId).toList());
        }
        List<OpenFile> files = new ArrayList<>();
        for (DFSOutputStream stream : streams) {
            Object streamer = FieldUtils.readField(stream, "streamer", true);
            // An erasure-coded file has several streamers, and no pipelines.
            if (stream.getClass() == DFSOutputStream.class
                    && FieldUtils.readField(streamer, "s", true) instanceof Socket connection) {
                Pipeline pipeline =
                        pipelines.computeIfAbsent(stream.getFileId(), any -> new Pipeline(new DatanodeInfo[0]));
                files.add(new OpenFile(streamer, connection, pipeline));
            }
        }
        return files;
    }
}
