package io.evenjoin.storage.parquet;

import java.io.OutputStream;

/** A file being written. Closing its stream is all that the writer does to make it durable. */
public record NewFile(String name, OutputStream stream) {}
