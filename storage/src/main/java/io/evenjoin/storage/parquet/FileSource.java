package io.evenjoin.storage.parquet;

import java.io.IOException;

/** Names and creates the files that one attempt writes. */
public interface FileSource {
    NewFile create() throws IOException;
}
