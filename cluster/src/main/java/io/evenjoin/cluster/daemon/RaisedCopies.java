package io.evenjoin.cluster.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.slf4j.LoggerFactory;

/**
 * Gives old files the cluster's number of copies after that number has been raised, since HDFS keeps one for each file. An
 * attribute of the root folder notes the number when that is done. So a name node that dies meanwhile, or its successor,
 * begins again, and a file whose number the user has lowered is left alone at an ordinary start.
 */
final class RaisedCopies {
    private static final String NOTE = "user.evenjoin.copies";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private final NameNode nameNode;
    private final ClientProtocol hdfs;
    private final short copies;
    private volatile boolean isDone;

    private RaisedCopies(NameNode nameNode) {
        this.nameNode = nameNode;
        this.hdfs = nameNode.getRpcServer();
        this.copies = (short)
                nameNode.getConf().getInt(DFSConfigKeys.DFS_REPLICATION_KEY, DFSConfigKeys.DFS_REPLICATION_DEFAULT);
    }

    /** Acts whenever this name node takes writes, until the process ends. */
    static RaisedCopies watch(NameNode nameNode) {
        RaisedCopies raised = new RaisedCopies(nameNode);
        DaemonThreads.named("raise-copies").newThread(raised::run).start();
        return raised;
    }

    /** Whether every old file has been given the cluster's number. */
    boolean isDone() {
        return isDone;
    }

    private void run() {
        while (true) {
            try {
                if (nameNode.isActiveState() && !nameNode.isInSafeMode()) {
                    raise();
                    isDone = true;
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            } catch (IOException | RuntimeException failure) {
                LoggerFactory.getLogger(RaisedCopies.class).warn("Old files may lack copies; will try again", failure);
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private void raise() throws IOException {
        int noted = noted();
        if (noted < copies) {
            for (long id : filesWithFewerCopies()) {
                // By its id, since a commit may move it. HDFS ignores a file that is gone.
                hdfs.setReplication("/.reserved/.inodes/" + id, copies);
            }
        }
        if (noted != copies) {
            hdfs.setXAttr(
                    "/",
                    XAttrHelper.buildXAttr(NOTE, Short.toString(copies).getBytes(UTF_8)),
                    EnumSet.allOf(XAttrSetFlag.class));
        }
    }

    private int noted() throws IOException {
        byte[] note = XAttrHelper.buildXAttrMap(hdfs.getXAttrs("/", List.of())).get(NOTE);
        return note == null ? 0 : Integer.parseInt(new String(note, UTF_8));
    }

    private List<Long> filesWithFewerCopies() {
        FSNamesystem names = nameNode.getNamesystem();
        List<Long> ids = new ArrayList<>();
        names.readLock(RwLockMode.GLOBAL);
        try {
            names.getFSDirectory().getINodeMap().getMapIterator().forEachRemaining(entry -> {
                if (entry.isFile() && entry.asFile().getFileReplication() < copies) {
                    ids.add(entry.getId());
                }
            });
        } finally {
            names.readUnlock(RwLockMode.GLOBAL, "raiseCopies");
        }
        return ids;
    }
}
