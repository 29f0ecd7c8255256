package io.evenjoin.core.result;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinType;
import java.util.EnumSet;
import java.util.Set;

/**
 * The kinds of rows that a result consists of. Joins that differ only in their type have the same rows of each kind.
 */
public enum RowKind {
    PAIRS,
    UNMATCHED_LEFT,
    UNMATCHED_RIGHT,
    /** The rows of a semi join. */
    MATCHED_LEFT;

    public static Set<RowKind> of(JoinType type) {
        Set<RowKind> kinds = EnumSet.noneOf(RowKind.class);
        if (type.emitsPairs()) {
            kinds.add(PAIRS);
        }
        for (Side side : Side.values()) {
            if (type.tracksMatches(side)) {
                kinds.add(unpaired(type, side));
            }
        }
        return kinds;
    }

    /** The kind of some rows of a join of that type, before any projection. */
    public static RowKind of(JoinType type, OutputBatch rows) {
        for (Side side : Side.values()) {
            if (rows instanceof RowPairs pairs && pairs.isPadding(side.other())) {
                return unpaired(type, side);
            }
        }
        return PAIRS;
    }

    private static RowKind unpaired(JoinType type, Side side) {
        return type.keepsUnmatched(side) ? side.of(UNMATCHED_LEFT, UNMATCHED_RIGHT) : MATCHED_LEFT;
    }
}
