package io.evenjoin.storage.store;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** A local or HDFS folder whose files are as durable as a result's, for a commit that is not a rename. */
public record DurableFolder(Store store) {
    private static final Set<String> SCHEMES = Set.of(Location.LOCAL, "hdfs");

    /** Empty on other file systems, where durability is the store's own business. */
    public static Optional<DurableFolder> at(Path folder, Configuration hadoop) throws IOException {
        Path path = Location.of(folder, hadoop).path();
        return SCHEMES.contains(path.toUri().getScheme())
                ? Optional.of(new DurableFolder(Store.at(path.toUri(), () -> hadoop)))
                : Optional.empty();
    }

    public void make() throws IOException {
        store.makeRoot();
    }

    /** Once the stream is closed, the file and its name survive a power loss. */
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
