package io.evenjoin.storage.parquet;

import java.io.IOException;

/** Names and creates the files that one attempt writes. */
public interface FileSource {
    NewFile create() throws IOException;

    /** The source of one partition folder's files. Most commits move the files there later, and need not know. */
    default FileSource in(String folder) {
        return this;
    }

    /** Whether the files are on a local disk, where many may be open at once. */
    default boolean isLocal() {
        return false;
    }

    /** Called with the rows and bytes of each row group, and of each footer, that has been written. */
    default void written(long rows, long bytes) {}
}
