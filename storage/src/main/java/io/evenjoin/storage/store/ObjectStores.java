package io.evenjoin.storage.store;

import java.net.URI;
import java.util.Set;
import org.apache.hadoop.fs.FileSystem;

/** Recognises the stores on which each request takes tens of milliseconds, and is paid for. */
public final class ObjectStores {
    /** Hadoop's client for S3. It may serve {@code s3://} too, but on EMR that is Amazon's own. */
    public static final String S3A = "org.apache.hadoop.fs.s3a.S3AFileSystem";

    private static final Set<String> SCHEMES =
            Set.of("s3", "s3a", "s3n", "gs", "abfs", "abfss", "wasb", "wasbs", "oss");

    private ObjectStores() {}

    public static boolean has(URI file) {
        return SCHEMES.contains(String.valueOf(file.getScheme()));
    }

    public static boolean isS3A(FileSystem files) {
        return files.getClass().getName().equals(S3A);
    }
}
