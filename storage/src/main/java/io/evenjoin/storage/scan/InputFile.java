package io.evenjoin.storage.scan;

import java.io.Serializable;
import java.net.URI;

/** A Parquet file, with the length that it had when its folder was listed. */
public record InputFile(URI path, long lengthBytes) implements Serializable {}
