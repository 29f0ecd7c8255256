package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Divides a key's join into one pass for each of the band's {@linkplain Band#alternatives alternatives}. A pass is a join
 * with that window as its band. It drops the pairs that lie in an earlier window, so each is tested once.
 *
 * <p>If the join has a band too, its sorted inner rows are first cut into strips. A strip and the outer rows whose windows
 * reach it are a key of their own in each pass. So of a box, little more than the box itself is tested.
 *
 * <pre>
 *   alternative   |     |  +--|-----|+    |
 *        ^        |     |  |  |     ||    |        the box of one outer row, in three strips
 *        |        |     |  +--|-----|+    |
 *        +--> band
 * </pre>
 */
final class Alternatives {
    /** With fewer candidates for each row, testing them is quicker than sorting the rows again. */
    private static final int MIN_CANDIDATES_PER_ROW = 16;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<Batch> batches;
    private final KeyGroups groups;
    private final BandWindows windows;
    private final Side outerSide;

    /** @param groups have only the rows that take part, some of them several times */
    record Pass(JoinSpec spec, PairFilter filter, KeyGroups groups, BandWindows windows) {}

    /** @param windows null if there is no band */
    Alternatives(JoinSpec spec, PairFilter filter, Both<Batch> batches, KeyGroups groups, BandWindows windows) {
        this.spec = spec;
        this.filter = filter;
        this.batches = batches;
        this.groups = groups;
        this.windows = windows;
        outerSide = BandWindows.outerSide(spec);
    }

    /** @param gap one in so many candidates is to be tested */
    boolean payFor(int group, long gap) {
        if (spec.band().alternatives().isEmpty()) {
            return false;
        }
        long rows = (long) groups.members().left().rows(group)
                + groups.members().right().rows(group);
        long least = Math.min(MIN_CANDIDATES_PER_ROW, spec.tuning().minTilePairs()) * rows;
        return groups.pairs(group) / gap > least && (windows == null || windows.roughPairs(group) / gap > least);
    }

    /** Returns the passes of a key. Each is prepared when it is asked for. */
    Iterable<Pass> passes(int group) {
        Both<Members> strips = windows == null ? Both.of(side -> whole(side, group)) : strips(group);
        return () -> IntStream.range(0, spec.band().alternatives().size())
                .mapToObj(index -> pass(index, strips))
                .iterator();
    }

    private Pass pass(int index, Both<Members> strips) {
        List<Band.Bound> window = spec.band().alternatives().get(index);
        Both<Members> members = Both.of(side -> retain(strips.on(side), row -> hasValues(window, side, row)));
        int count = members.left().starts().length - 1;
        long pairs = IntStream.range(0, count)
                .mapToLong(strip ->
                        (long) members.left().rows(strip) * members.right().rows(strip))
                .sum();
        KeyGroups ofPass = new KeyGroups(count, pairs, members);
        JoinSpec own = spec.with(new Band(window));
        return new Pass(own, candidates -> retain(candidates, index), ofPass, new BandWindows(own, batches, ofPass));
    }

    /** Keeps the pairs that are within the band and in no earlier window, and that pass the filter. */
    private int retain(RowPairs pairs, int pass) {
        int[] outer = pairs.positions(outerSide);
        int[] inner = pairs.positions(outerSide.other());
        int kept = 0;
        for (int i = 0; i < pairs.count(); i++) {
            if ((windows == null || windows.allows(outer[i], inner[i])) && !isInEarlier(pass, outer[i], inner[i])) {
                outer[kept] = outer[i];
                inner[kept++] = inner[i];
            }
        }
        return kept == 0
                ? 0
                : filter.retain(new RowPairs(pairs.left(), pairs.leftRows(), pairs.right(), pairs.rightRows(), kept));
    }

    private boolean isInEarlier(int pass, int outerRow, int innerRow) {
        for (int earlier = 0; earlier < pass; earlier++) {
            if (isWithin(spec.band().alternatives().get(earlier), outerRow, innerRow)) {
                return true;
            }
        }
        return false;
    }

    private boolean isWithin(List<Band.Bound> window, int outerRow, int innerRow) {
        Side innerSide = outerSide.other();
        for (int i = 0; i < window.size(); i++) {
            Band.Bound bound = window.get(i);
            long outer = bound.values(outerSide, batches.on(outerSide))[outerRow];
            if (!bound.holds(outerSide, outer, bound.values(innerSide, batches.on(innerSide))[innerRow])) {
                return false;
            }
        }
        return hasValues(window, outerSide, outerRow) && hasValues(window, innerSide, innerRow);
    }

    private boolean hasValues(List<Band.Bound> window, Side side, int row) {
        for (int i = 0; i < window.size(); i++) {
            if (batches.on(side).column(window.get(i).columns().on(side)).isNull(row)) {
                return false;
            }
        }
        return true;
    }

    private Members whole(Side side, int group) {
        Members all = groups.members().on(side);
        return new Members(
                new int[] {0, all.rows(group)},
                Arrays.copyOfRange(all.positions(), all.starts()[group], all.starts()[group + 1]));
    }

    /** An outer row is in two strips on average, since those are as long as the mean window. */
    private Both<Members> strips(int group) {
        int[] outer = whole(outerSide, group).positions();
        windows.enter(group);
        int[] inner = whole(outerSide.other(), group).positions();
        int[] first = new int[outer.length];
        int[] end = new int[outer.length];
        long pairs = 0;
        for (int i = 0; i < outer.length; i++) {
            first[i] = windows.from(outer[i]);
            end[i] = windows.to(outer[i]);
            pairs += Math.max(0, end[i] - first[i]);
        }
        int length = (int) (pairs / outer.length + 1);
        int count = (inner.length - 1) / length + 1;
        int[] starts = new int[count + 1];
        for (int i = 0; i < outer.length; i++) {
            end[i] = first[i] < end[i] ? (end[i] - 1) / length + 1 : 0;
            first[i] /= length;
            for (int strip = first[i]; strip < end[i]; strip++) {
                starts[strip + 1]++;
            }
        }
        for (int strip = 0; strip < count; strip++) {
            starts[strip + 1] += starts[strip];
        }
        int[] next = starts.clone();
        int[] positions = new int[starts[count]];
        for (int i = 0; i < outer.length; i++) {
            for (int strip = first[i]; strip < end[i]; strip++) {
                positions[next[strip]++] = outer[i];
            }
        }
        Members ofOuter = new Members(starts, positions);
        Members ofInner = new Members(
                IntStream.rangeClosed(0, count)
                        .map(strip -> (int) Math.min(inner.length, (long) strip * length))
                        .toArray(),
                inner);
        return Both.of(side -> side == outerSide ? ofOuter : ofInner);
    }

    private static Members retain(Members all, IntPredicate isKept) {
        int[] starts = new int[all.starts().length];
        int[] positions = new int[all.positions().length];
        int kept = 0;
        for (int strip = 0; strip + 1 < starts.length; strip++) {
            for (int i = all.starts()[strip]; i < all.starts()[strip + 1]; i++) {
                positions[kept] = all.positions()[i];
                kept += isKept.test(positions[kept]) ? 1 : 0;
            }
            starts[strip + 1] = kept;
        }
        return new Members(starts, positions);
    }
}
