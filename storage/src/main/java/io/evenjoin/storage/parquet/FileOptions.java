package io.evenjoin.storage.parquet;

import java.io.Serializable;

/**
 * What a user may ask of a result's files.
 *
 * @param snappy whether pages are compressed with Snappy, and not with zstd
 * @param int96 whether instants of microseconds are INT96 at any depth, which is Spark's default and all that Hive reads before version 4
 * @param limitsBytes whether a task starts a new file once one is large
 * @param namesCodec whether the user has chosen the codec. Otherwise a copied column chunk may keep that of its input.
 * @param savesBytes whether bytes cost more than time, because the files are replicated or sent over a network
 */
public record FileOptions(
        boolean snappy,
        boolean int96,
        long maxFileRows,
        boolean limitsBytes,
        boolean namesCodec,
        boolean savesBytes,
        boolean hasPageIndexes)
        implements Serializable {
    public static final FileOptions DEFAULT = new FileOptions(false, false, Long.MAX_VALUE, true);

    public FileOptions(boolean snappy, boolean int96, long maxFileRows, boolean limitsBytes) {
        this(snappy, int96, maxFileRows, limitsBytes, snappy, false, false);
    }

    public TimestampEncoding timestamps() {
        return int96 ? TimestampEncoding.INT96 : TimestampEncoding.INT64;
    }

    public FileOptions with(TimestampEncoding timestamps) {
        return new FileOptions(
                snappy,
                timestamps == TimestampEncoding.INT96,
                maxFileRows,
                limitsBytes,
                namesCodec,
                savesBytes,
                hasPageIndexes);
    }

    public FileOptions ofAnyBytes() {
        return new FileOptions(snappy, int96, maxFileRows, false, namesCodec, savesBytes, hasPageIndexes);
    }

    public FileOptions withNamedCodec() {
        return new FileOptions(snappy, int96, maxFileRows, limitsBytes, true, savesBytes, hasPageIndexes);
    }

    public FileOptions savingBytes() {
        return new FileOptions(snappy, int96, maxFileRows, limitsBytes, namesCodec, true, hasPageIndexes);
    }

    public FileOptions withPageIndexes() {
        return new FileOptions(snappy, int96, maxFileRows, limitsBytes, namesCodec, savesBytes, true);
    }

    /** Whether a {@link SharedWriter} can write such files. */
    public boolean canSharePages() {
        return !snappy && maxFileRows == DEFAULT.maxFileRows && limitsBytes;
    }
}
