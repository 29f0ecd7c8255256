package io.evenjoin.storage.tableformat;

import static java.util.Map.entry;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.local.LocalFs;

/**
 * While it is open, a table format writes its local files through {@link ForcingFileSystem}. A format writes a metadata
 * file and renames it into place in one call, and a rename can reach the disk long before the file's content does. The
 * file system is the only place between the two steps, and the format takes it from settings that we can reach.
 *
 * <p>Other threads may use those settings meanwhile. Their files are then forced too, and are otherwise the same.
 */
public final class ForcedWrites implements AutoCloseable {
    private static final String FILE_SYSTEM = "fs.file.impl";
    private static final String UNCACHED = "fs.file.impl.disable.cache";

    /** Ours for each of Hadoop's classes. A site's own may keep its files elsewhere or otherwise, and stays. */
    private static final Map<String, Class<?>> FORCING = Map.ofEntries(
            entry(LocalFileSystem.class.getName(), ForcingFileSystem.class),
            entry("org.apache.hadoop.hive.ql.io.ProxyLocalFileSystem", ForcingFileSystem.class),
            entry(RawLocalFileSystem.class.getName(), ForcingFileSystem.Raw.class),
            entry(LocalFs.class.getName(), ForcingFileSystem.ForContext.class));

    /** By the object that holds the settings, which the commits of several threads may share. */
    private static final IdentityHashMap<Object, ForcedWrites> OPEN = new IdentityHashMap<>();

    private final Object owner;
    private final Deque<Runnable> undo = new ArrayDeque<>();
    private int users;

    /**
     * Settings from which a format makes its Hadoop configuration.
     *
     * @param set removes the key if the value is empty
     */
    public record Settings(
            Object owner, Function<String, Optional<String>> get, BiConsumer<String, Optional<String>> set) {}

    private ForcedWrites(Object owner) {
        this.owner = owner;
    }

    public static ForcedWrites in(Configuration hadoop) {
        Settings settings = new Settings(
                hadoop,
                key -> Optional.ofNullable(hadoop.getRaw(key)),
                (key, value) -> value.ifPresentOrElse(text -> hadoop.set(key, text), () -> hadoop.unset(key)));
        return in(settings, hadoop);
    }

    /** @param hadoop what the format makes of these settings now */
    public static ForcedWrites in(Settings settings, Configuration hadoop) {
        synchronized (OPEN) {
            ForcedWrites writes = OPEN.computeIfAbsent(settings.owner(), ForcedWrites::new);
            if (writes.users++ == 0) {
                forcing(FILE_SYSTEM, LocalFileSystem.class, hadoop).ifPresent(ours -> {
                    // In this order, so that ours does not get into the cache that the whole process shares.
                    writes.change(settings, UNCACHED, "true");
                    writes.change(settings, FILE_SYSTEM, ours);
                });
                forcing(ForcingFileSystem.ForContext.KEY, LocalFs.class, hadoop)
                        .ifPresent(ours -> writes.change(settings, ForcingFileSystem.ForContext.KEY, ours));
            }
            return writes;
        }
    }

    @Override
    public void close() {
        synchronized (OPEN) {
            if (--users == 0) {
                OPEN.remove(owner);
                undo.forEach(Runnable::run);
            }
        }
    }

    private static Optional<String> forcing(String key, Class<?> byDefault, Configuration hadoop) {
        return Optional.ofNullable(FORCING.get(hadoop.getTrimmed(key, byDefault.getName())))
                .map(Class::getName)
                .filter(ours -> hadoop.getClassByNameOrNull(ours) != null);
    }

    private void change(Settings settings, String key, String value) {
        Optional<String> before = settings.get().apply(key);
        undo.push(() -> settings.set().accept(key, before));
        settings.set().accept(key, Optional.of(value));
    }
}
