package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileConcatenation;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.LocalUmask;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * The {@link StagingArea} on a local disk or HDFS. Tasks cannot create its folder, so they can write nothing once that
 * is gone.
 *
 * @param hadoopSettings the settings that differ from Hadoop's defaults. They are few enough to send with each task,
 *     whereas a broadcast might have to be fetched from a worker that is no longer reachable.
 */
public record StagingFolder(URI root, String folder, String jobId, Map<String, String> hadoopSettings)
        implements StagingArea {
    public static StagingFolder of(URI root, String folder, String jobId, Configuration hadoop) {
        return new StagingFolder(root, folder, jobId, Store.isLocal(root) ? umaskOf(hadoop) : settingsOf(hadoop));
    }

    private static Map<String, String> umaskOf(Configuration hadoop) {
        return LocalUmask.of(hadoop)
                .map(umask -> Map.of(FsPermission.UMASK_LABEL, umask))
                .orElse(Map.of());
    }

    static Map<String, String> settingsOf(Configuration hadoop) {
        Map<String, String> settings = new HashMap<>();
        hadoop.forEach(setting -> settings.put(setting.getKey(), setting.getValue()));
        Defaults.HADOOP.forEach(setting -> settings.remove(setting.getKey(), setting.getValue()));
        return settings;
    }

    @Override
    public FileSource filesOf(FileKind kind, String attemptName) {
        AtomicInteger files = new AtomicInteger();
        AtomicReference<Store> store = new AtomicReference<>();
        return () -> {
            if (store.get() == null) {
                store.set(store());
            }
            // With the job's id in every name, a reader that listed an overwritten result can open no file of the new.
            String name = kind.name(FileKind.numbered(attemptName, files.getAndIncrement()) + "-" + jobId);
            return new NewFile(name, store.get().createData(folder + "/" + name));
        };
    }

    /** @param name must be unique, and have the job's id in it */
    public NewFile create(String name) throws IOException {
        return new NewFile(name, store().createData(folder + "/" + name));
    }

    public Store store() throws IOException {
        return Store.at(root, this::hadoop);
    }

    /** Makes one staged file of several, which stay where they are. */
    public DataFile concatenate(List<DataFile> parts, String attemptName) throws IOException {
        Store store = Store.at(root, this::hadoop);
        return FileConcatenation.write(
                parts,
                (part, offset, length) -> store.read(folder + "/" + part.baseName(), offset, length),
                filesOf(FileKind.PLAIN, attemptName));
    }

    @Override
    public StagingFolder among(long openFiles) {
        Map<String, String> settings = new HashMap<>(hadoopSettings);
        settings.put(Store.OPEN_FILES, String.valueOf(openFiles));
        return new StagingFolder(root, folder, jobId, settings);
    }

    @Override
    public long writtenBytes() {
        try {
            return store().list(folder).orElse(List.of()).stream()
                    .mapToLong(Store.Entry::bytes)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isLocal() {
        return Store.isLocal(root);
    }

    private Configuration hadoop() {
        return hadoop(hadoopSettings);
    }

    static Configuration hadoop(Map<String, String> hadoopSettings) {
        Configuration hadoop = new Configuration(Defaults.HADOOP);
        hadoop.setClassLoader(widestClassLoader());
        hadoopSettings.forEach(hadoop::set);
        return hadoop;
    }

    /**
     * Spark adds the jars of an application to the thread's loader, so a connector may be there and not in ours. A thread
     * that is not Spark's may have a loader that knows less than ours.
     */
    private static ClassLoader widestClassLoader() {
        ClassLoader context = Thread.currentThread().getContextClassLoader();
        String self = StagingFolder.class.getName().replace('.', '/') + ".class";
        return context != null && context.getResource(self) != null ? context : StagingFolder.class.getClassLoader();
    }

    /** Hadoop's defaults, without any site files. Parsed once in a process. */
    private static final class Defaults {
        static final Configuration HADOOP = new Configuration(false);

        static {
            HADOOP.addResource("core-default.xml");
            HADOOP.size();
        }
    }
}
