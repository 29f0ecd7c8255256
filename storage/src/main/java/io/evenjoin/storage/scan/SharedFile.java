package io.evenjoin.storage.scan;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;

/**
 * What the tasks of one scan in this JVM share of a file. A scan is known by its Hadoop settings, as in {@link OpenedObjects}.
 * Only open files refer to it strongly, so it takes no memory that the tasks would not take without it.
 */
final class SharedFile {
    private static final Map<Key, WeakReference<SharedFile>> OPEN = new WeakHashMap<>();

    /** A task that is alone opens its file again and again. */
    @SuppressWarnings("unused")
    private static volatile SoftReference<SharedFile> latestLarge;

    private static final int LARGE_FOOTER_BYTES = 1 << 20;

    private record Key(Configuration hadoop, InputFile file) {}

    /** Keeps its entry in the map. */
    private final Key key;

    private final Turns turns = new Turns();
    private volatile Indexed latest;

    /** @param asRead the footer before any renaming */
    @SuppressWarnings("ArrayRecordComponent")
    private record Indexed(byte[] asRead, FooterIndex index) {}

    private SharedFile(Key key) {
        this.key = key;
    }

    static synchronized SharedFile of(InputFile file, Configuration hadoop) {
        Key key = new Key(hadoop, file);
        WeakReference<SharedFile> known = OPEN.get(key);
        SharedFile shared = known == null ? null : known.get();
        if (shared == null) {
            shared = new SharedFile(key);
            // A map keeps the key that it has.
            OPEN.remove(key);
            OPEN.put(key, new WeakReference<>(shared));
        }
        return shared;
    }

    /**
     * Returns the index of the footer that the caller's open file has. Another task's serves only if it has the same bytes.
     * For a file whose version the caller has checked, those at the end are enough.
     *
     * @param end some of the footer's last bytes, or all
     * @param whole reads all
     */
    FooterIndex index(int length, byte[] end, Supplier<byte[]> whole) {
        byte[] seen = key.file().version() == null && end.length < length ? whole.get() : end;
        return turns.take(() -> {
            Indexed found = latest;
            if (found == null
                    || found.asRead().length != length
                    || !Arrays.equals(found.asRead(), length - seen.length, length, seen, 0, seen.length)) {
                byte[] stored = seen.length < length ? whole.get() : seen;
                found = new Indexed(stored, new FooterIndex(key.file().renames().applyTo(stored)));
                latest = found;
                if (length >= LARGE_FOOTER_BYTES) {
                    latestLarge = new SoftReference<>(this);
                }
            }
            return found.index();
        });
    }
}
