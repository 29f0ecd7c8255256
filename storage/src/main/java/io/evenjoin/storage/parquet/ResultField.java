package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;

/** How one top-level field of the Parquet schema gets its values. */
public sealed interface ResultField extends Serializable {
    ResultColumn source();

    default ResultField withSource(ResultColumn other) {
        return this instanceof Shredded shredded ? new Shredded(other, shredded.shredder()) : new Flat(other);
    }

    /** A primitive field whose column holds the values exactly as Parquet stores them. */
    record Flat(ResultColumn source) implements ResultField {}

    /** Any other field, such as a nested one. A {@link Shredder} writes its values. */
    record Shredded(ResultColumn source, Shredder shredder) implements ResultField {}
}
