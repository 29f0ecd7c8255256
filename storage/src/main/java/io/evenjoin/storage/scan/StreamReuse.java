package io.evenjoin.storage.scan;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.io.IOUtils;

/**
 * Lets the stages of one scan share the stream of an HDFS file within a JVM, so that the name node is asked only once
 * for its blocks. An idle stream holds the blocks' ids and places, and no connection. Those ids belong to the version
 * that it has opened, whatever happens to the file's name.
 */
public final class StreamReuse {
    /** The Hadoop setting that names the scan. Without it, no stream is kept. */
    private static final String SCAN = "evenjoin.scan.id";

    /** Its places grow stale: the name node would by now put a failed data node last. */
    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    /** Each takes a few kilobytes. */
    private static final int MAX_IDLE = 4096;

    private static final Map<Key, Idle> IDLE = new LinkedHashMap<>();

    private final Key key;
    private long openedNanos = System.nanoTime();
    private boolean isAllowed;

    private record Key(String scan, InputFile file) {}

    private record Idle(FSDataInputStream stream, long openedNanos) {
        boolean isFresh() {
            return System.nanoTime() - openedNanos < MAX_AGE.toNanos();
        }
    }

    StreamReuse(InputFile file, Configuration hadoop) {
        key = new Key(hadoop.getRaw(SCAN), file);
    }

    /** Turns it on for the scan that has these settings. */
    public static void allowIn(Configuration hadoop) {
        hadoop.set(SCAN, UUID.randomUUID().toString());
    }

    /** Returns the file's idle stream, which nobody else gets until it is kept again. */
    Optional<FileBytes> take() {
        Idle idle;
        synchronized (IDLE) {
            idle = IDLE.remove(key);
        }
        if (idle == null || !idle.isFresh()) {
            IOUtils.closeStream(idle == null ? null : idle.stream());
            return Optional.empty();
        }
        openedNanos = idle.openedNanos();
        return Optional.of(new FileBytes(idle.stream()));
    }

    /** To be called once the stream's version has been checked. */
    void allow() {
        isAllowed = true;
    }

    /** After a failure, the next reader must ask the name node whether the file has changed or moved. */
    void forbid() {
        isAllowed = false;
    }

    void keepOrClose(FileBytes bytes) throws IOException {
        if (key.scan() == null || !isAllowed || !(bytes.stream() instanceof HdfsDataInputStream)) {
            bytes.close();
            return;
        }
        bytes.stream().unbuffer();
        synchronized (IDLE) {
            Idle other = IDLE.put(key, new Idle(bytes.stream(), openedNanos));
            IOUtils.closeStream(other == null ? null : other.stream());
            for (Iterator<Idle> oldest = IDLE.values().iterator(); oldest.hasNext(); oldest.remove()) {
                Idle idle = oldest.next();
                if (idle.isFresh() && IDLE.size() <= MAX_IDLE) {
                    return;
                }
                IOUtils.closeStream(idle.stream());
            }
        }
    }
}
