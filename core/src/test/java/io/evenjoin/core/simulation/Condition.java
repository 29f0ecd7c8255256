package io.evenjoin.core.simulation;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static io.evenjoin.core.simulation.Row.END;
import static io.evenjoin.core.simulation.Row.TIME;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import java.util.Arrays;
import java.util.List;

/** The part of the ON clause that reads both sides: a band that the join understands, a filter that it does not, or both. */
enum Condition {
    NONE,
    /** Most rows pass in a few of their tiles, or in none. */
    FILTER,
    FILTER_THAT_NONE_PASS,
    BEFORE,
    LEFT_IN_WINDOW,
    RIGHT_IN_WINDOW,
    OVERLAP,
    WINDOW_AND_FILTER,
    /** A filter that passes few pairs, or all of them where rows share a place. */
    NEAR,
    /** Two windows, of which the join understands only the first. */
    WINDOW_AND_NEAR,
    /** A window whose filter rejects some pairs of the rows at either end of all time, as that of a difference does. */
    WINDOW_UNLESS_ENDLESS,
    /** Every other right row passes. */
    BEFORE_AND_FILTER,
    /** Few right rows pass, and other ones for each left row. */
    BEFORE_AND_NEAR;

    /** Those that any join may draw. The last three are only for as-of joins, so that the others' seeds keep their cases. */
    static Condition[] usual() {
        return Arrays.copyOf(values(), WINDOW_UNLESS_ENDLESS.ordinal());
    }

    boolean holds(Row left, Row right) {
        return switch (this) {
            case NONE -> true;
            case FILTER, FILTER_THAT_NONE_PASS -> passes(left.id(), right.id());
            case BEFORE -> left.time() < right.time();
            case LEFT_IN_WINDOW -> right.time() <= left.time() && left.time() <= right.end();
            case RIGHT_IN_WINDOW -> right.time() < left.end() && left.time() < right.time();
            case OVERLAP -> left.time() <= right.end() && right.time() < left.end();
            case WINDOW_AND_FILTER -> LEFT_IN_WINDOW.holds(left, right) && passes(left.id(), right.id());
            case BEFORE_AND_FILTER -> BEFORE.holds(left, right) && passes(left.id(), right.id());
            case BEFORE_AND_NEAR -> BEFORE.holds(left, right) && NEAR.holds(left, right);
            case NEAR -> areNear(left.place(), right.place());
            case WINDOW_AND_NEAR -> LEFT_IN_WINDOW.holds(left, right) && NEAR.holds(left, right);
            case WINDOW_UNLESS_ENDLESS ->
                LEFT_IN_WINDOW.holds(left, right) && neitherIsEndless(left.time(), right.end());
        };
    }

    Band band() {
        return new Band(
                switch (this) {
                    case NONE, FILTER, FILTER_THAT_NONE_PASS, NEAR -> List.of();
                    case BEFORE, BEFORE_AND_FILTER, BEFORE_AND_NEAR -> List.of(bound(LEFT, TIME, TIME, true));
                    case LEFT_IN_WINDOW, WINDOW_AND_FILTER, WINDOW_AND_NEAR, WINDOW_UNLESS_ENDLESS ->
                        List.of(bound(RIGHT, TIME, TIME, false), bound(LEFT, TIME, END, false));
                    case RIGHT_IN_WINDOW -> List.of(bound(RIGHT, END, TIME, true), bound(LEFT, TIME, TIME, true));
                    case OVERLAP -> List.of(bound(LEFT, TIME, END, false), bound(RIGHT, END, TIME, true));
                });
    }

    boolean isFiltered() {
        return this == FILTER
                || this == FILTER_THAT_NONE_PASS
                || this == WINDOW_AND_FILTER
                || this == BEFORE_AND_FILTER
                || this == WINDOW_UNLESS_ENDLESS
                || readsPlaces();
    }

    int retain(RowPairs pairs) {
        int kept = 0;
        for (int i = 0; i < pairs.count(); i++) {
            int left = pairs.leftRows()[i];
            int right = pairs.rightRows()[i];
            int column = readsPlaces() ? Row.PLACE : Row.ID;
            long leftValue = Row.valueAt(pairs.left(), column, left);
            long rightValue = Row.valueAt(pairs.right(), column, right);
            boolean passes = this == WINDOW_UNLESS_ENDLESS
                    ? neitherIsEndless(Row.valueAt(pairs.left(), TIME, left), Row.valueAt(pairs.right(), END, right))
                    : readsPlaces() ? areNear(leftValue, rightValue) : passes(leftValue, rightValue);
            if (passes) {
                pairs.leftRows()[kept] = left;
                pairs.rightRows()[kept++] = right;
            }
        }
        return kept;
    }

    private boolean readsPlaces() {
        return this == NEAR || this == WINDOW_AND_NEAR || this == BEFORE_AND_NEAR;
    }

    private static boolean neitherIsEndless(long time, long end) {
        return time != Long.MIN_VALUE && end != Long.MAX_VALUE;
    }

    private static boolean areNear(long leftPlace, long rightPlace) {
        return Math.abs(leftPlace - rightPlace) <= 5;
    }

    private boolean passes(long leftId, long rightId) {
        return switch (this) {
            case FILTER -> Key.mix(leftId << 32 | rightId) % 200 == 0;
            case WINDOW_AND_FILTER, BEFORE_AND_FILTER -> (leftId + rightId) % 2 == 0;
            default -> this != FILTER_THAT_NONE_PASS;
        };
    }

    private static Band.Bound bound(Side lesser, int leftColumn, int rightColumn, boolean strict) {
        return new Band.Bound(lesser, new Both<>(leftColumn, rightColumn), strict);
    }
}
