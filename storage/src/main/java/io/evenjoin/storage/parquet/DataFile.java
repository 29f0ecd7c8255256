package io.evenjoin.storage.parquet;

import java.io.Serializable;

/** One finished Parquet file of a result. */
public record DataFile(String name, long rows, long bytes) implements Serializable {}
