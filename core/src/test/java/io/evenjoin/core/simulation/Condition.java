package io.evenjoin.core.simulation;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static io.evenjoin.core.simulation.Row.END;
import static io.evenjoin.core.simulation.Row.TIME;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.TieOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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
    BEFORE_AND_NEAR,
    /** The times are ranks. Of rows with the same odd one, the place says which is earlier. */
    RANKED_BEFORE,
    RANKED_WINDOW,
    /** All pairs pass but those of one place. */
    ELSEWHERE,
    BEFORE_AND_ELSEWHERE,
    /** A second bound on another column, so that no right row is known to match. */
    BEFORE_AND_LOWER,
    /** A window of time as the band, and equal places as its one alternative. */
    BOX,
    /** Three alternatives without a band. The last is on the key, which may be null, and a filter narrows it. */
    PLACE_OR_WINDOW,
    BEFORE_AND_PLACE_OR_WINDOW;

    /** Those with a band that as-of joins draw. */
    static Condition[] banded() {
        return Arrays.stream(values(), 0, RANKED_BEFORE.ordinal())
                .filter(condition -> condition.band().exists())
                .toArray(Condition[]::new);
    }

    /** Those that any join may draw. The later ones have tests of their own, so that the others' seeds keep their cases. */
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
            case BOX -> LEFT_IN_WINDOW.holds(left, right) && left.place() == right.place();
            case PLACE_OR_WINDOW ->
                left.place() == right.place()
                        || (OVERLAP.holds(left, right) && (left.id() + right.id()) % 8 == 0)
                        || (left.key() != null && FILTER.holds(left, right));
            case BEFORE_AND_PLACE_OR_WINDOW -> BEFORE.holds(left, right) && PLACE_OR_WINDOW.holds(left, right);
            case BEFORE_AND_LOWER -> BEFORE.holds(left, right) && right.place() < left.place();
            case ELSEWHERE -> left.place() != right.place();
            case BEFORE_AND_ELSEWHERE -> BEFORE.holds(left, right) && ELSEWHERE.holds(left, right);
            case RANKED_BEFORE -> isAtMost(left.time(), left.place(), right.time(), right.place());
            case RANKED_WINDOW ->
                isAtMost(right.time(), right.place(), left.time(), left.place())
                        && isAtMost(left.time(), left.place(), right.end(), right.place() + 3);
        };
    }

    boolean isRanked() {
        return this == RANKED_BEFORE || this == RANKED_WINDOW;
    }

    /** The order of an as-of join's ties. Under ranks, the place leads it. */
    TieOrder ties() {
        TieOrder.Part place = new TieOrder.Part(Row.PLACE, TieOrder.Values.INTEGER, this == RANKED_WINDOW, false);
        return new TieOrder(Stream.concat(Stream.of(place).filter(any -> isRanked()), Row.TIES.parts().stream())
                .toList());
    }

    Comparator<Row> byTies() {
        int sign = this == RANKED_WINDOW ? -1 : 1;
        return isRanked()
                ? Comparator.comparingLong((Row row) -> sign * row.place()).thenComparing(Row.BY_TIES)
                : Row.BY_TIES;
    }

    Band band() {
        Band.Rejects rejects = this == WINDOW_UNLESS_ENDLESS ? Band.Rejects.TIES_AND_ENDLESS : Band.Rejects.ANY;
        return new Band(bounds(), false, Band.NONE.ties(), isRanked() ? Band.Rejects.TIES : rejects, alternatives(), 1);
    }

    private List<List<Band.Bound>> alternatives() {
        List<Band.Bound> samePlace =
                List.of(bound(LEFT, Row.PLACE, Row.PLACE, false), bound(RIGHT, Row.PLACE, Row.PLACE, false));
        return switch (this) {
            case BOX -> List.of(samePlace);
            case PLACE_OR_WINDOW, BEFORE_AND_PLACE_OR_WINDOW ->
                List.of(samePlace, OVERLAP.bounds(), List.of(bound(LEFT, 0, 0, false)));
            default -> List.of();
        };
    }

    private List<Band.Bound> bounds() {
        return switch (this) {
            case NONE, FILTER, FILTER_THAT_NONE_PASS, NEAR, ELSEWHERE, PLACE_OR_WINDOW -> List.of();
            case BEFORE, BEFORE_AND_FILTER, BEFORE_AND_NEAR, BEFORE_AND_ELSEWHERE, BEFORE_AND_PLACE_OR_WINDOW ->
                List.of(bound(LEFT, TIME, TIME, true));
            case LEFT_IN_WINDOW, WINDOW_AND_FILTER, WINDOW_AND_NEAR, WINDOW_UNLESS_ENDLESS, RANKED_WINDOW, BOX ->
                List.of(bound(RIGHT, TIME, TIME, false), bound(LEFT, TIME, END, false));
            case BEFORE_AND_LOWER -> List.of(bound(LEFT, TIME, TIME, true), bound(RIGHT, Row.PLACE, Row.PLACE, true));
            case RANKED_BEFORE -> List.of(bound(LEFT, TIME, TIME, false));
            case RIGHT_IN_WINDOW -> List.of(bound(RIGHT, END, TIME, true), bound(LEFT, TIME, TIME, true));
            case OVERLAP -> List.of(bound(LEFT, TIME, END, false), bound(RIGHT, END, TIME, true));
        };
    }

    boolean isFiltered() {
        return this == FILTER
                || this == FILTER_THAT_NONE_PASS
                || this == WINDOW_AND_FILTER
                || this == BEFORE_AND_FILTER
                || this == WINDOW_UNLESS_ENDLESS
                || (compareTo(RANKED_BEFORE) >= 0 && this != BEFORE_AND_LOWER)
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
            boolean passes = (compareTo(RANKED_BEFORE) >= 0 || this == WINDOW_UNLESS_ENDLESS)
                    ? holds(rowAt(pairs.left(), left), rowAt(pairs.right(), right))
                    : readsPlaces() ? areNear(leftValue, rightValue) : passes(leftValue, rightValue);
            if (passes) {
                pairs.leftRows()[kept] = left;
                pairs.rightRows()[kept++] = right;
            }
        }
        return kept;
    }

    private static Row rowAt(Batch batch, int row) {
        return new Row(
                batch.column(0).isNull(row) ? null : 0L,
                0,
                (int) Row.valueAt(batch, Row.ID, row),
                Row.valueAt(batch, TIME, row),
                Row.valueAt(batch, END, row),
                Row.valueAt(batch, Row.PLACE, row),
                0);
    }

    private static boolean isAtMost(long rank, long place, long otherRank, long otherPlace) {
        return rank == otherRank ? (rank % 2 == 0 || place <= otherPlace) : rank < otherRank;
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
