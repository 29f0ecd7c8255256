package io.evenjoin.storage.scan;

import io.evenjoin.storage.version.FileVersion;
import java.io.Serializable;
import java.net.URI;

/**
 * A Parquet file, with the length that it had when its folder was listed.
 *
 * @param version the only version that may be read, or null for a file that never changes
 * @param occurrence tells apart the entries of a table that lists the file more than once, as under two partitions
 * @param renames what a table format has renamed since the file was written
 */
public record InputFile(URI path, long lengthBytes, FileVersion version, int occurrence, FieldRenames renames)
        implements Serializable {
    public InputFile(URI path, long lengthBytes, FileVersion version, int occurrence) {
        this(path, lengthBytes, version, occurrence, FieldRenames.NONE);
    }

    public InputFile(URI path, long lengthBytes, FileVersion version) {
        this(path, lengthBytes, version, 0);
    }

    public InputFile(URI path, long lengthBytes) {
        this(path, lengthBytes, null);
    }
}
