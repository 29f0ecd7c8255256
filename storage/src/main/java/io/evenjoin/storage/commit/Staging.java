package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.Serializable;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;

/** Where a job's tasks write. Nothing written here counts until {@link Commit#publish} is given its name. */
public record Staging(URI root, String folder, String jobId) implements Serializable {
    /** On a local disk, Hadoop's configuration is never asked for. */
    public boolean isLocal() {
        return isLocal(root);
    }

    /** @param attemptName unique within the job */
    public FileSource filesOf(String attemptName, Supplier<Configuration> hadoop) {
        AtomicInteger files = new AtomicInteger();
        return () -> {
            // With the job's id in every name, a reader that listed an overwritten result can open no file of the new.
            String name = "part-" + attemptName + "-" + files.getAndIncrement() + "-" + jobId + ".parquet";
            return new NewFile(name, store(root, hadoop).create(folder + "/" + name));
        };
    }

    static Store store(URI root, Supplier<Configuration> hadoop) throws IOException {
        return isLocal(root) ? new LocalStore(Path.of(root.getPath())) : HdfsStore.at(root, hadoop.get());
    }

    private static boolean isLocal(URI root) {
        return root.getScheme().equals(Location.LOCAL);
    }
}
