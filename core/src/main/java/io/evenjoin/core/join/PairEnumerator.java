package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;

/**
 * The join kernel: enumerates the pairs of two batches, key by key, and marks the rows that find a match.
 *
 * <pre>
 *   a large product, no condition    one unexpanded Tile
 *   small products, no condition     RowPairs: one pair of each of several keys at a time
 *   a filter                         RowPairs: each outer row in turn beside all the key's inner rows
 *   a band                           RowPairs: each outer row in turn beside its window of them (BandWindows)
 *   wide windows under an aggregate  Tiles that cover them (WindowTiles)
 *   a condition that many pairs pass Tiles where all of them do, and RowPairs for the rest (PassingPairs)
 *   an OR, or a box                  all of this again, for each of its windows (Alternatives)
 * </pre>
 */
final class PairEnumerator implements OutputBatches {
    private static final int FIRST_TRIES = 8;

    /**
     * The most keys whose pairs are interleaved: enough to make long repeats, but so few that the compressor still
     * finds them.
     */
    private static final int MAX_KEYS_TOGETHER = 64;

    /** In narrower windows, listing the pairs is quicker than covering them with tiles. */
    private static final int MIN_TILED_WINDOW = 64;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<LoadedSlice> sides;
    private final KeyGroups groups;
    private final PairAccounting accounting;
    private final TaskResources resources;
    private final BandWindows windows;
    private final PassingPairs passing;
    private final Alternatives alternatives;
    private final Side outerSide;
    private final Members outer;
    private final Members inner;
    private final int[] outerRows;
    private final int[] innerRows;
    private final long minTilePairs;
    private int listed;
    private int listLimit;
    private int tries = FIRST_TRIES;
    private int group;

    /** Null, or what another kernel makes of the current group. */
    private OutputBatches delegated;

    /** Whether tiles have covered the current group's windows, so that only their tied pairs are left to list. */
    private boolean isTiled;

    // Whether listing has begun inside the current group, and where it stopped.
    private boolean isListing;
    private int outerDone;
    private int innerDone;

    /** @param windows null if there is no band */
    PairEnumerator(
            JoinSpec spec,
            PairFilter filter,
            Both<LoadedSlice> sides,
            KeyGroups groups,
            BandWindows windows,
            PairAccounting accounting,
            TaskResources resources) {
        this.spec = spec;
        this.filter = filter;
        this.sides = sides;
        this.groups = groups;
        this.accounting = accounting;
        this.resources = resources;
        this.windows = windows;
        passing = new PassingPairs(spec, filter, sides, windows, accounting, resources);
        alternatives = new Alternatives(spec, filter, sides.map(LoadedSlice::batch), groups, windows);
        outerSide = BandWindows.outerSide(spec);
        outer = groups.members().on(outerSide);
        inner = groups.members().on(outerSide.other());
        outerRows = new int[(int) Math.min(spec.tuning().batchRows(), groups.pairs())];
        innerRows = new int[outerRows.length];
        listLimit = outerRows.length;
        minTilePairs = spec.conditional() ? Long.MAX_VALUE : spec.tuning().minTilePairs();
        if (!spec.conditional()) {
            markWholeGroups(Side.LEFT);
            markWholeGroups(Side.RIGHT);
        }
        group = spec.asksOnlyExistence() ? groups.count() : 0;
    }

    @Override
    public OutputBatch next() {
        while (group < groups.count() || listed > 0) {
            while (group < groups.count() && !isFull() && isListed()) {
                if (!listWholeProducts()) {
                    listGroup();
                }
            }
            if (group < groups.count() && !isFull()) {
                OutputBatch output = delegated == null ? takeTile() : takeDelegated();
                if (output != null) {
                    return output;
                }
                continue;
            }
            RowPairs pairs = takeListed();
            if (pairs.count() > 0 && spec.type().emitsPairs()) {
                return pairs;
            }
        }
        return null;
    }

    /**
     * Lists small products while they fit, and returns false if it listed none. Keys with the same numbers of rows are
     * listed together, one pair of each key at a time. Then whole stretches of a side's rows repeat, rather than single
     * ones, and cost the compressor little time and hardly any bytes:
     *
     * <pre>
     *   key      1    2    3          left    a1 a2 a3   b1 b2 b3   a1 a2 a3   b1 b2 b3
     *   left     a b  a b  a b        right   x1 x2 x3   x1 x2 x3   y1 y2 y3   y1 y2 y3
     *   right    x y  x y  x y
     * </pre>
     */
    private boolean listWholeProducts() {
        int first = group;
        while (!spec.conditional() && outerDone + innerDone == 0 && group < groups.count()) {
            long pairs = groups.pairs(group);
            if (pairs >= minTilePairs || pairs > listLimit - listed) {
                break;
            }
            int keys = keysOfOneShape((listLimit - listed) / (int) pairs);
            if (outer.rows(group) <= inner.rows(group)) {
                listProducts(outer, inner, keys, outerRows, innerRows);
            } else {
                listProducts(inner, outer, keys, innerRows, outerRows);
            }
            group += keys;
            listed += keys * (int) pairs;
        }
        return group > first;
    }

    /** Counts the groups, from the current one on, that have as many rows on each side as it has. */
    private int keysOfOneShape(int atMost) {
        int limit = Math.min(groups.count(), group + Math.min(atMost, MAX_KEYS_TOGETHER));
        int end = group + 1;
        while (end < limit && outer.rows(end) == outer.rows(group) && inner.rows(end) == inner.rows(group)) {
            end++;
        }
        return end - group;
    }

    private void listProducts(Members few, Members many, int keys, int[] fewRows, int[] manyRows) {
        int fewCount = few.rows(group);
        int manyCount = many.rows(group);
        int at = listed;
        for (int fewAt = few.starts()[group]; fewAt < few.starts()[group + 1]; fewAt++) {
            for (int manyAt = many.starts()[group]; manyAt < many.starts()[group + 1]; manyAt++) {
                for (int key = 0; key < keys; key++, at++) {
                    fewRows[at] = few.positions()[fewAt + key * fewCount];
                    manyRows[at] = many.positions()[manyAt + key * manyCount];
                }
            }
        }
    }

    /** Lists the current group's pairs until they end or the list is full. */
    private void listGroup() {
        int outerFrom = outer.starts()[group];
        int outerCount = outer.rows(group);
        isListing = true;
        for (; outerDone < outerCount; outerDone++, innerDone = 0, tries = FIRST_TRIES) {
            int outerRow = outer.positions()[outerFrom + outerDone];
            if (!spec.type().emitsPairs()) {
                if (sides.left().isMatched(outerRow)) {
                    continue;
                }
                limitCandidates();
            }
            if (!(windows == null ? listAll(outerRow) : listWindow(outerRow))) {
                return;
            }
        }
        outerDone = 0;
        isListing = false;
        isTiled = false;
        group++;
    }

    /**
     * Limits a row's candidates in a semi or anti join, which needs only one match. The filter gets a few at first, and
     * then twice as many each time.
     */
    private void limitCandidates() {
        listLimit = Math.min(outerRows.length, listed + tries);
        tries = Math.min(outerRows.length, 2 * tries);
    }

    /** Lists an outer row beside all inner rows. Returns false if the list filled up first. */
    private boolean listAll(int outerRow) {
        int fitting = Math.min(inner.rows(group) - innerDone, listLimit - listed);
        System.arraycopy(inner.positions(), inner.starts()[group] + innerDone, innerRows, listed, fitting);
        Arrays.fill(outerRows, listed, listed + fitting, outerRow);
        listed += fitting;
        innerDone += fitting;
        return innerDone == inner.rows(group);
    }

    private boolean listWindow(int outerRow) {
        resources.stopIfKilled();
        windows.enter(group);
        int from = windows.from(outerRow);
        int to = windows.to(outerRow);
        int tiledFrom = isTiled ? windows.untiedFrom(outerRow) : to;
        int tiledTo = isTiled ? Math.max(tiledFrom, windows.untiedTo(outerRow)) : to;
        if (!listWindow(outerRow, from, Math.min(tiledFrom, to)) || (isTiled && !listWindow(outerRow, tiledTo, to))) {
            return false;
        }
        accounting.rejected(inner.rows(group) - Math.max(0, to - from));
        return true;
    }

    /** Lists a part of the row's window. Returns false if the list filled up first. */
    private boolean listWindow(int outerRow, int from, int to) {
        int innerFrom = inner.starts()[group];
        for (innerDone = Math.max(innerDone, from); innerDone < to; ) {
            if (isFull()) {
                return false;
            }
            int innerRow = inner.positions()[innerFrom + innerDone];
            if (spec.visitsPairs() && windows.selectsQuickly()) {
                listAllowed(outerRow, Math.min(to, innerDone + listLimit - listed));
            } else if (windows.allows(outerRow, innerRow)) {
                list(outerRow, innerRow);
                innerDone = spec.visitsPairs() || windows.isTied(outerRow, innerRow) ? innerDone + 1 : to;
            } else {
                int next = Math.min(to, windows.nextAfterMiss(outerRow, innerDone));
                accounting.rejected(next - innerDone);
                innerDone = next;
            }
        }
        return true;
    }

    /** Lists the pairs that the band allows, up to this index of the window. */
    private void listAllowed(int outerRow, int to) {
        int allowed = windows.select(outerRow, innerDone, to, innerRows, listed);
        Arrays.fill(outerRows, listed, listed + allowed, outerRow);
        accounting.rejected(to - innerDone - allowed);
        listed += allowed;
        innerDone = to;
    }

    private void list(int outerRow, int innerRow) {
        outerRows[listed] = outerRow;
        innerRows[listed++] = innerRow;
    }

    private boolean isFull() {
        return listed == listLimit;
    }

    private RowPairs takeListed() {
        resources.stopIfKilled();
        RowPairs pairs = pairs(listed);
        listed = 0;
        listLimit = outerRows.length;
        if (!spec.conditional()) {
            return pairs;
        }
        RowPairs passed = pairs(filter.retain(pairs));
        accounting.rejected(pairs.count() - passed.count());
        for (Side side : Side.values()) {
            if (spec.type().tracksMatches(side)) {
                sides.on(side).mark(passed.positions(side), 0, passed.count());
            }
        }
        return passed;
    }

    private RowPairs pairs(int count) {
        return new RowPairs(
                sides.left().batch(),
                outerSide.of(outerRows, innerRows),
                sides.right().batch(),
                outerSide.of(innerRows, outerRows),
                count);
    }

    /** Whether the current group's pairs are listed here. At its start, it may be given to another kernel. */
    private boolean isListed() {
        if (spec.conditional() && delegated == null && !isTiled && !isListing) {
            delegated = otherKernel();
        }
        return delegated == null
                && (groups.pairs(group) < minTilePairs || outer.rows(group) <= 1 || inner.rows(group) <= 1);
    }

    private OutputBatches otherKernel() {
        if (hasWideWindows()) {
            isTiled = true;
            return new WindowTiles(sides, outerSide, groups, group, windows);
        }
        if (passing.pays(groups, group)) {
            return passing.of(groups, group);
        }
        return alternatives.payFor(group, /* gap= */ 1) ? passes() : null;
    }

    /** Each pass accounts for its own candidates. Here, all pairs that none has emitted count as rejected. */
    private OutputBatches passes() {
        accounting.rejected(groups.pairs(group));
        OutputBatches all = OutputBatches.ofEach(alternatives.passes(group), pass -> {
            PairAccounting own = new PairAccounting(spec, pass.groups().pairs());
            return pass.groups().pairs() == 0
                    ? OutputBatches.NONE
                    : own.checking(new PairEnumerator(
                            pass.spec(), pass.filter(), sides, pass.groups(), pass.windows(), own, resources));
        });
        return () -> {
            OutputBatch output = all.next();
            accounting.rejected(output == null ? 0 : -output.rows());
            return output;
        };
    }

    private boolean hasWideWindows() {
        if (windows == null || !spec.packing().aggregated() || spec.hasOpenFilter()) {
            return false;
        }
        long leastPairs = (long) Math.min(MIN_TILED_WINDOW, spec.tuning().minTilePairs())
                * (outer.rows(group) + inner.rows(group));
        return groups.pairs(group) > leastPairs && windows.pairs(group) > leastPairs && windows.isExact();
    }

    /** Returns the other kernel's next output. After the last it returns null, and moves on unless ties are left. */
    private OutputBatch takeDelegated() {
        resources.stopIfKilled();
        OutputBatch output = delegated.next();
        if (output == null) {
            delegated = null;
            group += isTiled ? 0 : 1;
        }
        return output;
    }

    private Tile takeTile() {
        Tile tile = new Tile(chunk(Side.LEFT), chunk(Side.RIGHT));
        group++;
        return tile;
    }

    private Tile.Chunk chunk(Side side) {
        return Tile.Chunk.of(sides.on(side).batch(), groups.members().on(side), group);
    }

    private void markWholeGroups(Side side) {
        if (spec.type().tracksMatches(side)) {
            Members members = groups.members().on(side);
            sides.on(side).markMany(members.positions(), members.starts()[groups.count()]);
        }
    }
}
