package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;

/**
 * The join types. The planner and the kernels never test for a particular one. They ask two questions: does it emit the
 * matching pairs, and which rows of each side does it emit unpaired, that is once and beside padding?
 *
 * <p>A type that emits no pairs must take its rows from the left side: {@code PairEnumerator} stops at a left row's
 * first match, and {@code JoinTypes.output} keeps the left columns. So a right semi join is {@link #SEMI} with the
 * sides swapped. ARCHITECTURE.md has the steps for adding a type.
 */
public enum JoinType {
    INNER(/* emitsPairs= */ true, Unpaired.NONE, Unpaired.NONE),
    LEFT(/* emitsPairs= */ true, Unpaired.UNMATCHED, Unpaired.NONE),
    RIGHT(/* emitsPairs= */ true, Unpaired.NONE, Unpaired.UNMATCHED),
    FULL(/* emitsPairs= */ true, Unpaired.UNMATCHED, Unpaired.UNMATCHED),
    SEMI(/* emitsPairs= */ false, Unpaired.MATCHED, Unpaired.NONE),
    ANTI(/* emitsPairs= */ false, Unpaired.UNMATCHED, Unpaired.NONE);

    /** Which of a side's rows are emitted once, without a partner. */
    public enum Unpaired {
        NONE,
        MATCHED,
        UNMATCHED
    }

    private final boolean emitsPairs;
    private final Unpaired left;
    private final Unpaired right;

    JoinType(boolean emitsPairs, Unpaired left, Unpaired right) {
        this.emitsPairs = emitsPairs;
        this.left = left;
        this.right = right;
    }

    /** The inner or outer join that pads these sides. */
    public static JoinType padding(Both<Boolean> sides) {
        return sides.left() ? (sides.right() ? FULL : LEFT) : (sides.right() ? RIGHT : INNER);
    }

    public boolean emitsPairs() {
        return emitsPairs;
    }

    public Unpaired unpaired(Side side) {
        return side.of(left, right);
    }

    /** Whether the result depends on which of this side's rows found a match. */
    public boolean tracksMatches(Side side) {
        return unpaired(side) != Unpaired.NONE;
    }

    public boolean keepsUnmatched(Side side) {
        return unpaired(side) == Unpaired.UNMATCHED;
    }
}
