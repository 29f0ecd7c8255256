package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Side;

/** A join type is two questions: does it emit the matching pairs, and which rows does it emit alone? */
public enum JoinType {
    INNER(Unpaired.NONE, Unpaired.NONE),
    LEFT(Unpaired.UNMATCHED, Unpaired.NONE),
    RIGHT(Unpaired.NONE, Unpaired.UNMATCHED),
    FULL(Unpaired.UNMATCHED, Unpaired.UNMATCHED),
    SEMI(Unpaired.MATCHED, Unpaired.NONE),
    ANTI(Unpaired.UNMATCHED, Unpaired.NONE);

    /** Which of a side's rows are emitted once, beside padding. */
    public enum Unpaired {
        NONE,
        MATCHED,
        UNMATCHED
    }

    private final Unpaired left;
    private final Unpaired right;

    JoinType(Unpaired left, Unpaired right) {
        this.left = left;
        this.right = right;
    }

    public boolean emitsPairs() {
        return this != SEMI && this != ANTI;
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
