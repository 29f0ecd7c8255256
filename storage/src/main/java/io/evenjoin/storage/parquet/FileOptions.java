package io.evenjoin.storage.parquet;

import java.io.Serializable;

/**
 * What a user may ask of a result's files.
 *
 * @param snappy whether pages are compressed with Snappy, and not with zstd
 * @param int96 whether top-level timestamps are INT96, which is all that Hive reads before version 4
 */
public record FileOptions(boolean snappy, boolean int96, long maxFileRows) implements Serializable {
    public static final FileOptions DEFAULT = new FileOptions(false, false, Long.MAX_VALUE);
}
