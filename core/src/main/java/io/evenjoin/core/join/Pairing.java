package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.Pieces;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.JoinSpec;

/**
 * The kernel: the pairs of two batches, key by key, marking the rows that find a match. A large product leaves as one
 * unexpanded {@link Tile}; small ones, and all that must pass a condition, are listed.
 */
final class Pairing implements Pieces {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<Loaded> sides;
    private final KeyGroups groups;
    private final Members left;
    private final Members right;
    private final int[] leftRows;
    private final int[] rightRows;
    private int listed;
    private int group;
    // Where listing stopped inside the current group.
    private int leftDone;
    private int rightDone;

    Pairing(JoinSpec spec, PairFilter filter, Both<Loaded> sides, KeyGroups groups) {
        this.spec = spec;
        this.filter = filter;
        this.sides = sides;
        this.groups = groups;
        left = groups.members().left();
        right = groups.members().right();
        leftRows = new int[spec.tuning().batchRows()];
        rightRows = new int[spec.tuning().batchRows()];
        if (!spec.conditional()) {
            markWholeGroups(Side.LEFT);
            markWholeGroups(Side.RIGHT);
        }
        group = spec.asksOnlyExistence() ? groups.count() : 0;
    }

    @Override
    public Piece next() {
        while (group < groups.count() || listed > 0) {
            list();
            if (listed < leftRows.length && group < groups.count()) {
                return tile(group++);
            }
            Pairs pairs = takeListed();
            if (pairs.count() > 0 && spec.type().emitsPairs()) {
                return pairs;
            }
        }
        return null;
    }

    /** Lists pairs until the list is full, the groups end, or the next group is a tile. */
    private void list() {
        while (group < groups.count() && listed < leftRows.length && !isTile(group)) {
            listGroup();
        }
    }

    private void listGroup() {
        int leftFrom = left.starts()[group];
        int rightFrom = right.starts()[group];
        int leftCount = left.starts()[group + 1] - leftFrom;
        int rightCount = right.starts()[group + 1] - rightFrom;
        boolean oneMatchIsEnough = !spec.type().emitsPairs();
        for (; leftDone < leftCount; leftDone++, rightDone = 0) {
            int leftRow = left.positions()[leftFrom + leftDone];
            if (oneMatchIsEnough && sides.left().isMatched(leftRow)) {
                continue;
            }
            for (; rightDone < rightCount; rightDone++) {
                if (listed == leftRows.length) {
                    return;
                }
                leftRows[listed] = leftRow;
                rightRows[listed++] = right.positions()[rightFrom + rightDone];
            }
        }
        leftDone = 0;
        group++;
    }

    private Pairs takeListed() {
        int count = listed;
        listed = 0;
        if (spec.conditional()) {
            count = filter.retain(pairs(count));
            for (Side side : Side.values()) {
                if (spec.type().tracksMatches(side)) {
                    sides.on(side).mark(side.of(leftRows, rightRows), 0, count);
                }
            }
        }
        return pairs(count);
    }

    private Pairs pairs(int count) {
        return new Pairs(sides.left().batch(), leftRows, sides.right().batch(), rightRows, count);
    }

    private boolean isTile(int candidate) {
        return groups.pairs(candidate) >= spec.tuning().minTilePairs()
                && !spec.conditional()
                && left.rows(candidate) > 1
                && right.rows(candidate) > 1;
    }

    private Tile tile(int of) {
        return new Tile(chunk(Side.LEFT, of), chunk(Side.RIGHT, of));
    }

    private Tile.Chunk chunk(Side side, int of) {
        Members members = groups.members().on(side);
        return new Tile.Chunk(
                sides.on(side).batch(), members.positions(), members.starts()[of], members.starts()[of + 1]);
    }

    private void markWholeGroups(Side side) {
        if (!spec.type().tracksMatches(side)) {
            return;
        }
        Members own = groups.members().on(side);
        Members other = groups.members().on(side.other());
        Loaded loaded = sides.on(side);
        for (int each = 0; each < groups.count(); each++) {
            if (other.rows(each) > 0) {
                loaded.mark(own.positions(), own.starts()[each], own.starts()[each + 1]);
            }
        }
    }
}
