package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Side;

/**
 * The join types. The planner and the kernels never test for a particular one. They ask two questions: does it emit the
 * matching pairs, and which rows of each side does it emit unpaired, that is once and beside padding?
 *
 * <p>To add a type, add a constant with its answers here. A type that emits no pairs must take its rows from the left
 * side. Then map Spark's type to it in {@code EvenJoinNode}, add it to the command line's {@code JoinKind}, and give
 * its definition in the simulation's {@code Job.trueResult}: {@code ExactnessTest} tries every constant.
 */
public enum JoinType {
    INNER(Unpaired.NONE, Unpaired.NONE),
    LEFT(Unpaired.UNMATCHED, Unpaired.NONE),
    RIGHT(Unpaired.NONE, Unpaired.UNMATCHED),
    FULL(Unpaired.UNMATCHED, Unpaired.UNMATCHED),
    SEMI(Unpaired.MATCHED, Unpaired.NONE),
    ANTI(Unpaired.UNMATCHED, Unpaired.NONE);

    /** Which of a side's rows are emitted once, without a partner. */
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
