package io.evenjoin.resilience.hdfs;

import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * The write pipelines of one HDFS client. HDFS finds a silent data node in a pipeline only by a time-out, to which it adds 5 s for each
 * node. Once we know that one has failed, we name it to the client as the time-out would, and close the connection.
 *
 * <pre>
 *   client --x-- A ---- B ---- C      B is silent: HDFS's own recovery goes on with A and C, and sends again what was not acknowledged
 * </pre>
 *
 * The client has no method for this, so its private fields are used.
 */
final class OpenPipelines {
    /** A shorter pipeline would be left with one copy, and is better off waiting. */
    private static final int MIN_NODES = 3;

    private final DFSClient client;

    /** By file id. A stream itself knows its pipeline only once all its nodes have answered. */
    private final Map<Long, DatanodeInfo[]> offered = new ConcurrentHashMap<>();

    OpenPipelines(DFSClient client) {
        this.client = client;
    }

    void offered(long fileId, DatanodeInfo[] pipeline) {
        offered.put(fileId, pipeline);
    }

    /** Takes a failed data node out of each pipeline that has exactly one. */
    void remove(Predicate<DatanodeInfo> failed) throws ReflectiveOperationException, IOException {
        Map<?, ?> beingWritten = (Map<?, ?>) FieldUtils.readField(client, "filesBeingWritten", true);
        List<DFSOutputStream> files;
        synchronized (beingWritten) {
            files = beingWritten.values().stream()
                    .map(DFSOutputStream.class::cast)
                    .toList();
            offered.keySet()
                    .retainAll(files.stream().map(DFSOutputStream::getFileId).toList());
        }
        for (DFSOutputStream file : files) {
            Object streamer = FieldUtils.readField(file, "streamer", true);
            // An erasure-coded file has several streamers, and no pipelines.
            if (file.getClass() == DFSOutputStream.class
                    && FieldUtils.readField(streamer, "s", true) instanceof Socket connection) {
                DatanodeInfo[] established = (DatanodeInfo[]) FieldUtils.readField(streamer, "nodes", true);
                DatanodeInfo[] nodes =
                        established != null ? established : offered.getOrDefault(file.getFileId(), new DatanodeInfo[0]);
                int[] bad = IntStream.range(0, nodes.length)
                        .filter(node -> failed.test(nodes[node]))
                        .toArray();
                if (bad.length == 1 && nodes.length >= MIN_NODES) {
                    MethodUtils.invokeMethod(
                            FieldUtils.readField(streamer, "errorState", true), true, "setBadNodeIndex", bad[0]);
                    connection.close();
                }
            }
        }
    }
}
