package io.evenjoin.storage.scan;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;

/**
 * What this JVM has learnt by opening the files of a scan on an object store. Each stage opens a file again, and so does
 * each pass of a task, which would take two requests each time.
 *
 * <p>A scan is known by its Hadoop settings, of which its tasks share one copy. It reads one version of each file, so
 * nothing here can be out of date, and no other statement or user gets it.
 */
final class OpenedObjects {
    private static final long MAX_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 128);
    private static final int BYTES_BESIDES_FOOTER = 1 << 10;

    private static final Map<Configuration, Scan> SCANS = new WeakHashMap<>();
    private static final Map<Key, Opened> RECENT = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private static long heldBytes;

    /**
     * @param status present if a stream that is opened with it can read no other version
     * @param hasVersion1Pages is set once a task has seen that
     */
    record Opened(Optional<FileStatus> status, FooterIndex footer, AtomicBoolean hasVersion1Pages) {
        private long bytes() {
            return footer.heldBytes() + BYTES_BESIDES_FOOTER;
        }
    }

    /** It equals only itself, as its component does. */
    private record Scan(AtomicBoolean expectsAllSets) {}

    private record Key(Scan scan, InputFile file) {}

    private OpenedObjects() {}

    static synchronized Optional<Opened> find(InputFile file, Configuration hadoop) {
        return Optional.ofNullable(RECENT.get(keyOf(file, hadoop)));
    }

    static synchronized void keep(InputFile file, Configuration hadoop, Opened opened) {
        forget(file, hadoop);
        RECENT.put(keyOf(file, hadoop), opened);
        heldBytes += opened.bytes();
        for (Iterator<Opened> oldest = RECENT.values().iterator(); heldBytes > MAX_BYTES; oldest.remove()) {
            heldBytes -= oldest.next().bytes();
        }
    }

    static synchronized void forget(InputFile file, Configuration hadoop) {
        Opened removed = RECENT.remove(keyOf(file, hadoop));
        heldBytes -= removed == null ? 0 : removed.bytes();
    }

    /** See {@link ChunkWindow}. */
    static synchronized AtomicBoolean expectsAllSets(Configuration hadoop) {
        return scanOf(hadoop).expectsAllSets();
    }

    private static Key keyOf(InputFile file, Configuration hadoop) {
        return new Key(scanOf(hadoop), file);
    }

    private static Scan scanOf(Configuration hadoop) {
        return SCANS.computeIfAbsent(hadoop, any -> new Scan(new AtomicBoolean()));
    }
}
