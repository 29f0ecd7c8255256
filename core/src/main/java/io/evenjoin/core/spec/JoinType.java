package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Side;

/** A join type is two questions: does it emit the matching pairs, and which rows does it emit alone? */
public enum JoinType {
    INNER(Alone.NONE, Alone.NONE),
    LEFT(Alone.UNMATCHED, Alone.NONE),
    RIGHT(Alone.NONE, Alone.UNMATCHED),
    FULL(Alone.UNMATCHED, Alone.UNMATCHED),
    SEMI(Alone.MATCHED, Alone.NONE),
    ANTI(Alone.UNMATCHED, Alone.NONE);

    /** Which of a side's rows are emitted once, beside padding. */
    public enum Alone {
        NONE,
        MATCHED,
        UNMATCHED
    }

    private final Alone left;
    private final Alone right;

    JoinType(Alone left, Alone right) {
        this.left = left;
        this.right = right;
    }

    public boolean emitsPairs() {
        return this != SEMI && this != ANTI;
    }

    public Alone alone(Side side) {
        return side.of(left, right);
    }

    /** Whether the result depends on which of this side's rows found a match. */
    public boolean tracksMatches(Side side) {
        return alone(side) != Alone.NONE;
    }

    public boolean keepsUnmatched(Side side) {
        return alone(side) == Alone.UNMATCHED;
    }
}
