package io.evenjoin.storage.scan;

import java.io.Serializable;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;

/**
 * The footers of one table's files, as they are stored. The driver needs each for the table's schema and again for the
 * scan, and fetching one from HDFS costs it 3 ms of CPU. A footer is kept under its file's version, so it is never that
 * of another file.
 */
public final class FooterCache implements Serializable {
    private static final long serialVersionUID = 1;

    public static final FooterCache NONE = new FooterCache(0);

    private final Map<InputFile, byte[]> footers = new ConcurrentHashMap<>();
    private final AtomicLong bytesLeft;
    private final boolean filesNeverChange;

    /** @param maxBytes the most bytes to keep; any further footers are read each time */
    public FooterCache(long maxBytes) {
        this(maxBytes, false);
    }

    private FooterCache(long maxBytes, boolean filesNeverChange) {
        bytesLeft = new AtomicLong(maxBytes);
        this.filesNeverChange = filesNeverChange;
    }

    /** For the files of a table format, which need no versions. */
    public static FooterCache ofSnapshot(long maxBytes) {
        return new FooterCache(maxBytes, true);
    }

    /** A task gets an empty cache that keeps nothing. */
    private Object writeReplace() {
        return NONE;
    }

    /** Like {@link InputParquetFile#inspect}. The function may be applied twice. */
    public <T> Optional<T> inspect(InputFile file, Configuration hadoop, Function<Footer, Optional<T>> function) {
        InputFile key = new InputFile(file.path(), file.lengthBytes(), file.version());
        byte[] kept = footers.get(key);
        if (kept != null) {
            try {
                return function.apply(new Footer(file.renames().applyTo(kept)));
            } catch (RuntimeException failure) {
                // It fails again below, where the open file tells whether it is corrupt or has changed.
            }
        }
        return InputParquetFile.inspect(file, hadoop, footer -> {
            if ((filesNeverChange || file.version() != null)
                    && file.renames().equals(FieldRenames.NONE)
                    && bytesLeft.addAndGet(-footer.stored().length) >= 0) {
                footers.put(key, footer.stored());
            }
            return function.apply(footer);
        });
    }
}
