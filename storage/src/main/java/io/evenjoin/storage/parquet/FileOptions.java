package io.evenjoin.storage.parquet;

import java.io.Serializable;

/**
 * What a user may ask of a result's files.
 *
 * @param snappy whether pages are compressed with Snappy, and not with zstd
 * @param int96 whether instants of microseconds are INT96 at any depth, which is Spark's default and all that Hive reads before version 4
 */
public record FileOptions(boolean snappy, boolean int96, long maxFileRows) implements Serializable {
    public static final FileOptions DEFAULT = new FileOptions(false, false, Long.MAX_VALUE);

    public TimestampEncoding timestamps() {
        return int96 ? TimestampEncoding.INT96 : TimestampEncoding.INT64;
    }

    public FileOptions with(TimestampEncoding timestamps) {
        return new FileOptions(snappy, timestamps == TimestampEncoding.INT96, maxFileRows);
    }

    /** Whether a {@link SharedWriter} can write such files. */
    public boolean canSharePages() {
        return with(DEFAULT.timestamps()).equals(DEFAULT);
    }
}
