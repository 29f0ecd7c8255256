package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;
import java.util.List;

/** How one top-level field of the Parquet schema gets its values. */
public sealed interface ResultField extends Serializable {
    ResultColumn source();

    default ResultField withSource(ResultColumn other) {
        if (this instanceof Leaves leaves) {
            return new Leaves(other, leaves.presence());
        }
        return this instanceof Shredded shredded ? new Shredded(other, shredded.shredder()) : new Flat(other);
    }

    /** A primitive field whose column holds the values exactly as Parquet stores them. */
    record Flat(ResultColumn source) implements ResultField {}

    /**
     * A nested field in the form of {@link io.evenjoin.storage.nested}: consecutive columns, first one for each leaf.
     *
     * @param source the first of the columns
     * @param presence for each leaf outside any list, which of the columns has the presence of its struct
     */
    record Leaves(ResultColumn source, List<Integer> presence) implements ResultField {
        int column(int leaf) {
            return source.index() + leaf;
        }

        int presenceColumn(int leaf) {
            return source.index() + presence.get(leaf);
        }
    }

    /** Any other field, such as a nested one. A {@link Shredder} writes its values. */
    record Shredded(ResultColumn source, Shredder shredder) implements ResultField {}
}
