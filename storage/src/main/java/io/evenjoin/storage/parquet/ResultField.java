package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;

/** How one top-level field of the Parquet schema gets its values. */
public sealed interface ResultField extends Serializable {
    ResultColumn source();

    /** A primitive field whose column holds the very values that Parquet stores. */
    record Flat(ResultColumn source) implements ResultField {}

    /** Any other field. */
    record Shredded(ResultColumn source, Shredder shredder) implements ResultField {}
}
