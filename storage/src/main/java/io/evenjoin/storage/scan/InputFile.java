package io.evenjoin.storage.scan;

import io.evenjoin.storage.version.FileVersion;
import java.io.Serializable;
import java.net.URI;

/**
 * A Parquet file, with the length that it had when its folder was listed.
 *
 * @param version the only version that may be read, or null for a file that never changes
 */
public record InputFile(URI path, long lengthBytes, FileVersion version) implements Serializable {
    public InputFile(URI path, long lengthBytes) {
        this(path, lengthBytes, null);
    }
}
