package io.evenjoin.storage.parquet;

import java.io.OutputStream;

/** A file that is open for writing. Its stream must make it durable on close: the writer does nothing else for that. */
public record NewFile(String name, OutputStream stream) {}
