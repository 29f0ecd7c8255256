package io.evenjoin.storage.store;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** A local or HDFS folder whose files are forced to disk like a result's. Commits to Iceberg tables use it. */
public record DurableFolder(Store store) {
    private static final Set<String> SCHEMES = Set.of(Location.LOCAL, "hdfs");

    /** Returns empty for other file systems, such as object stores, which make files durable themselves. */
    public static Optional<DurableFolder> at(Path folder, Configuration hadoop) throws IOException {
        Path path = Location.of(folder, hadoop).path();
        return SCHEMES.contains(path.toUri().getScheme())
                ? Optional.of(new DurableFolder(Store.at(path.toUri(), () -> hadoop)))
                : Optional.empty();
    }

    public void make() throws IOException {
        store.makeRoot();
    }

    /** Creates a file. Once the stream is closed, the file and its name survive a power loss. */
    public OutputStream create(String name) throws IOException {
        return new FilterOutputStream(store.create(name)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
            }

            @Override
            public void close() throws IOException {
                out.close();
                if (store instanceof LocalStore) {
                    WriteBehindStream.awaitForced(
                            java.nio.file.Path.of(store.root()).resolve(name));
                }
                store.force("");
            }
        };
    }
}
