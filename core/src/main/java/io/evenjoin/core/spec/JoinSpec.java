package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Shape;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.List;

/**
 * A join, with SQL's types and expressions taken out.
 *
 * @param conditional whether rows with equal keys must also pass a condition on both sides
 */
public record JoinSpec(JoinType type, Both<List<Shape>> shapes, Both<Key> keys, boolean conditional, Tuning tuning)
        implements Serializable {

    /** A semi or anti join on keys alone asks only whether a key exists on the right. */
    public boolean asksOnlyExistence() {
        return !type.emitsPairs() && !conditional;
    }

    /** How many pairs must be looked at, for a key with these counts. */
    public double pairs(long leftRows, long rightRows) {
        return asksOnlyExistence() ? 0 : (double) leftRows * (double) rightRows;
    }
}
