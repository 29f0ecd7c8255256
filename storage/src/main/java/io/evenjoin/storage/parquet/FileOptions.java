package io.evenjoin.storage.parquet;

import java.io.Serializable;

/**
 * What a user may ask of a result's files.
 *
 * @param snappy whether pages are compressed with Snappy, and not with zstd
 * @param int96 whether instants of microseconds are INT96 at any depth, which is Spark's default and all that Hive reads before version 4
 * @param limitsBytes whether a task starts a new file once one is large
 */
public record FileOptions(boolean snappy, boolean int96, long maxFileRows, boolean limitsBytes)
        implements Serializable {
    public static final FileOptions DEFAULT = new FileOptions(false, false, Long.MAX_VALUE, true);

    public TimestampEncoding timestamps() {
        return int96 ? TimestampEncoding.INT96 : TimestampEncoding.INT64;
    }

    public FileOptions with(TimestampEncoding timestamps) {
        return new FileOptions(snappy, timestamps == TimestampEncoding.INT96, maxFileRows, limitsBytes);
    }

    public FileOptions ofAnyBytes() {
        return new FileOptions(snappy, int96, maxFileRows, false);
    }

    /** Whether a {@link SharedWriter} can write such files. */
    public boolean canSharePages() {
        return with(DEFAULT.timestamps()).equals(DEFAULT);
    }
}
