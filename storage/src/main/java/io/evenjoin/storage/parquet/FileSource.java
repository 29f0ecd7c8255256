package io.evenjoin.storage.parquet;

import java.io.IOException;

/** Names and creates the files that one attempt writes. */
public interface FileSource {
    NewFile create() throws IOException;

    /** Told what each row group, and each footer, has added to its files. */
    default void written(long rows, long bytes) {}
}
