package io.evenjoin.core.join;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.Spool.Slice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.Pieces;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Alone;
import java.util.List;

/**
 * Joins two spools of any size in bounded memory: every slice of one with every slice of the other, remembering the
 * matches across all of them. Nearly always each side is a single slice.
 */
final class SpoolJoin {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<Spool> spools;
    private final Workspace workspace;
    private final PairBalance balance;
    private final Both<Matches> matches;
    private final Side smaller;
    private final Both<List<Slice>> slices;
    private Both<Slice> groupedSlices;
    private KeyGroups groups;

    SpoolJoin(JoinSpec spec, PairFilter filter, Both<Spool> spools, Workspace workspace) {
        this.spec = spec;
        this.filter = filter;
        this.spools = spools;
        this.workspace = workspace;
        balance = new PairBalance(spec, spools);
        matches = spools.map(Matches::new);
        smaller = spools.left().workingBytes() < spools.right().workingBytes() ? LEFT : RIGHT;
        long workingBytes = workspace.workingBytes();
        long forSmaller = Math.min(spools.on(smaller).workingBytes(), workingBytes / 2);
        slices = Both.of(side -> spools.on(side).slices(side == smaller ? forSmaller : workingBytes - forSmaller));
    }

    /** Whether each side is one slice, so that {@link #wholeGroups} may be called. */
    boolean isWhole() {
        return slices.left().size() == 1 && slices.right().size() == 1;
    }

    KeyGroups wholeGroups() {
        return groups(slices.map(only -> only.get(0)));
    }

    Batch wholeBatch(Side side) {
        return spools.on(side).load(slices.on(side).get(0));
    }

    Matches matches(Side side) {
        return matches.on(side);
    }

    Pieces pairs() {
        return balance.checking(Pieces.ofEach(
                slices.on(smaller),
                outer -> Pieces.ofEach(
                        slices.on(smaller.other()), inner -> pairs(Both.of(side -> side == smaller ? outer : inner)))));
    }

    /** Call once the pairs are exhausted. */
    Pieces alone(Side side) {
        return Pieces.ofEach(
                slices.on(side),
                slice -> new AloneRows(
                        spec, side, spools.on(side), slice, matches.on(side).rows()));
    }

    /** How many rows {@link #alone} leaves out. */
    long settledRows(Side side) {
        long matched = matches.on(side).rows().cardinality();
        return spec.type().alone(side) == Alone.UNMATCHED
                ? matched
                : spools.on(side).rows() - matched;
    }

    private Pieces pairs(Both<Slice> chosen) {
        KeyGroups grouped = groups(chosen);
        Both<Loaded> sides = Both.of(side -> new Loaded(
                spools.on(side).load(chosen.on(side)),
                matches.on(side).rows(),
                chosen.on(side).firstRow()));
        balance.grouped(sides.map(Loaded::batch), grouped);
        return new Pairing(spec, filter, sides, grouped, balance, workspace);
    }

    private KeyGroups groups(Both<Slice> chosen) {
        if (!chosen.equals(groupedSlices)) {
            workspace.stopIfKilled();
            groups = null;
            groups = KeyGroups.of(Both.of(side -> spools.on(side).load(chosen.on(side))), spec.keys(), spec.hash());
            groupedSlices = chosen;
        }
        return groups;
    }
}
