package io.evenjoin.core.join;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.join.SpillableBuffer.Slice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType.Unpaired;
import io.evenjoin.core.task.TileShare;
import io.evenjoin.core.task.WorkUnit.Horizon;
import java.util.BitSet;
import java.util.List;

/**
 * Joins two buffers of any size in bounded memory, as a block nested loop: every slice of one with every slice of the
 * other, with the matches remembered across all of them. Nearly always each side is a single slice.
 */
final class BufferJoin {
    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<SpillableBuffer> buffers;
    private final TaskResources resources;
    private final PairAccounting accounting;
    private final Both<MatchedRows> matches;
    private final Side smaller;
    private final Both<List<Slice>> slices;
    private final TileShare share;
    private final Horizon horizon;
    private final BitSet farRows = new BitSet();
    private Grouped grouped;

    /**
     * Two slices, ready to be paired. The windows are null if there is no band, and the nearest partners unless it is
     * as-of.
     */
    private record Grouped(Both<Slice> slices, KeyGroups groups, BandWindows windows, NearestPartners nearest) {}

    BufferJoin(JoinSpec spec, PairFilter filter, Both<SpillableBuffer> buffers, TaskResources resources) {
        this(spec, filter, buffers, TileShare.WHOLE, null, resources);
    }

    /** @param horizon null if the right buffer has all rows that may be a partner */
    BufferJoin(
            JoinSpec spec,
            PairFilter filter,
            Both<SpillableBuffer> buffers,
            TileShare share,
            Horizon horizon,
            TaskResources resources) {
        this.horizon = horizon;
        this.share = share;
        this.spec = spec;
        this.filter = TieFilter.of(spec, filter);
        this.buffers = buffers;
        this.resources = resources;
        accounting = new PairAccounting(spec, buffers);
        matches = buffers.map(buffer -> new MatchedRows(spec, buffer));
        smaller = buffers.left().workingBytes() < buffers.right().workingBytes() ? LEFT : RIGHT;
        long workingBytes = resources.workingBytes();
        long forSmaller = Math.min(buffers.on(smaller).workingBytes(), workingBytes / 2);
        slices = Both.of(side -> slices(side, side == smaller ? forSmaller : workingBytes - forSmaller));
    }

    /**
     * Divides a side into slices. An as-of join halves the size of its right slices, because it holds two at once to
     * break a tie between them.
     */
    private List<Slice> slices(Side side, long bytes) {
        boolean holdsTwo =
                spec.band().asOf() && side == RIGHT && buffers.right().workingBytes() > bytes;
        return buffers.on(side).slices(holdsTwo ? bytes / 2 : bytes);
    }

    /** Whether each side is one slice, so that {@link #wholeGroups} may be called. */
    boolean isWhole() {
        return slices.left().size() == 1 && slices.right().size() == 1;
    }

    KeyGroups wholeGroups() {
        return grouped(slices.map(only -> only.get(0))).groups();
    }

    OutputEstimator wholeEstimator() {
        return estimator(slices.map(only -> only.get(0)));
    }

    /** Returns the {@link #estimate}, or none at all if the output cannot exceed the limit. */
    Volume estimateNear(Volume limit, Volume resolution) {
        boolean isWithin = limit.equals(Volume.UNLIMITED)
                || (isWhole()
                        && !wholeEstimator().mayExceed((double) wholeGroups().pairs(), limit));
        return isWithin ? Volume.NONE : estimate(resolution);
    }

    /**
     * Returns the estimated output of {@link #pairs}.
     *
     * @param resolution the least output that must be estimated well
     */
    Volume estimate(Volume resolution) {
        Volume output = Volume.NONE;
        for (Both<Slice> chosen : slicePairs()) {
            output = output.plus(estimator(chosen).ofAll(resolution));
        }
        return output;
    }

    Batch wholeBatch(Side side) {
        return buffers.on(side).load(slices.on(side).get(0));
    }

    MatchedRows matches(Side side) {
        return matches.on(side);
    }

    OutputBatches pairs() {
        return accounting.checking(
                spec.band().asOf()
                        ? OutputBatches.ofEach(slices.left(), this::nearestPairs)
                        : OutputBatches.ofEach(slicePairs(), this::pairs));
    }

    /** Returns the right rows that {@link #pairs} would emit in an as-of join. Call it instead of that. */
    BitSet nearestRightRows() {
        BitSet rows = new BitSet();
        int[] firstRows = slices.right().stream().mapToInt(Slice::firstRow).toArray();
        slices.left().forEach(left -> nearest(left).markPartners(rows, firstRows));
        return rows;
    }

    /**
     * Returns the left rows that have no partner nearer than the {@link Horizon}. They count as matched, so that nothing
     * pads them. Call it once the pairs are exhausted, or after {@link #nearestRightRows}.
     */
    BitSet farRows() {
        return farRows;
    }

    /** Returns the side's unpaired rows, beside padding. Call it once the pairs are exhausted. */
    OutputBatches unpaired(Side side) {
        return OutputBatches.ofEach(
                slices.on(side),
                slice -> new UnpairedRows(
                                spec,
                                side,
                                buffers.on(side),
                                slice,
                                matches.on(side).rows(),
                                keyOrder(side))
                        .after(knownToMatch(side)));
    }

    /** Offers the narrower joins what {@link #pairs} has just returned. */
    Candidates candidates(OutputBatch pairs) {
        return new Candidates(
                pairs,
                Both.of(side ->
                        matches.on(side).narrower(grouped.slices().on(side).firstRow())));
    }

    /** Offers the narrower joins all the side's rows, beside padding. Call it once the pairs are exhausted. */
    OutputBatches candidates(Side side) {
        return OutputBatches.ofEach(slices.on(side), slice -> {
            OutputBatches all = new UnpairedRows(spec, side, buffers.on(side), slice, new BitSet(), keyOrder(side));
            Both<Candidates.Marks> marks = matches.map(rows -> rows.narrower(slice.firstRow()));
            return () -> {
                OutputBatch rows = all.next();
                return rows == null ? null : new Candidates(rows, marks);
            };
        });
    }

    /** Returns how many rows {@link #unpaired} leaves out. */
    long omittedRows(Side side) {
        long matched = matches.on(side).rows().cardinality();
        return spec.type().unpaired(side) == Unpaired.UNMATCHED
                ? matched
                : buffers.on(side).rows() - matched;
    }

    /** Returns the side's positions key by key, in which order they compress best, or null if it has several slices. */
    private int[] keyOrder(Side side) {
        return isWhole() && grouped != null
                ? grouped.groups().members().on(side).positions()
                : null;
    }

    /**
     * Returns how many rows at the start of the {@link #keyOrder} are known to need no padding. Without a condition,
     * those are all the rows whose key is on both sides.
     */
    private int knownToMatch(Side side) {
        return keyOrder(side) == null || spec.conditional() || spec.type().unpaired(side) != Unpaired.UNMATCHED
                ? 0
                : grouped.groups().members().on(side).starts()[grouped.groups().count()];
    }

    private OutputBatches pairs(Both<Slice> chosen) {
        Grouped ready = grouped(chosen);
        Both<LoadedSlice> sides = Both.of(side -> new LoadedSlice(
                buffers.on(side).load(chosen.on(side)),
                matches.on(side).rows(),
                chosen.on(side).firstRow()));
        accounting.grouped(sides.map(LoadedSlice::batch), ready.groups());
        return new PairEnumerator(spec, filter, sides, ready.groups(), ready.windows(), accounting, resources);
    }

    private OutputBatches nearestPairs(Slice left) {
        NearestPairs nearest = nearest(left);
        return slices.right().isEmpty()
                ? OutputBatches.NONE
                : nearest.pairs(grouped.groups().members().left().positions());
    }

    private NearestPairs nearest(Slice left) {
        NearestPairs nearest = new NearestPairs(
                spec,
                new LoadedSlice(buffers.left().load(left), matches.left().rows(), left.firstRow()),
                slice -> buffers.right().load(slices.right().get(slice)));
        long candidates = 0;
        for (Slice right : slices.right()) {
            Grouped ready = grouped(new Both<>(left, right));
            accounting.grouped(load(ready.slices()), ready.groups());
            candidates += ready.groups().pairs();
            nearest.offer(ready.nearest().byLeftRow());
        }
        if (horizon != null) {
            markFarRows(left, nearest);
        }
        accounting.rejected(candidates - nearest.count());
        return nearest;
    }

    private void markFarRows(Slice left, NearestPairs nearest) {
        Batch batch = buffers.left().load(left);
        Band.Bound last = spec.band().bounds().get(spec.band().bounds().size() - 1);
        long[] values = last.values(LEFT, batch);
        for (int row = 0, position = left.firstRow(); row < batch.rows(); row++, position++) {
            if (!nearest.hasPartnerNearerThan(row, horizon.value())
                    && last.holds(LEFT, values[row], horizon.reach())
                    && share.group(LEFT, position) == share.group(RIGHT, 0)) {
                nearest.drop(row);
                farRows.set(position);
                matches.left().rows().set(position);
            }
        }
    }

    private List<Both<Slice>> slicePairs() {
        return slices.on(smaller).stream()
                .flatMap(outer -> slices.on(smaller.other()).stream()
                        .map(inner -> Both.of(side -> side == smaller ? outer : inner)))
                .toList();
    }

    private OutputEstimator estimator(Both<Slice> chosen) {
        Grouped ready = grouped(chosen);
        return new OutputEstimator(spec, filter, load(chosen), ready.groups(), ready.windows(), ready.nearest());
    }

    private Grouped grouped(Both<Slice> chosen) {
        if (grouped == null || !chosen.equals(grouped.slices())) {
            resources.stopIfKilled();
            grouped = null; // Lets go of its batches before the next ones are loaded.
            Both<long[]> hashes = Both.of(side -> buffers.on(side).hashes(chosen.on(side)));
            KeyGroups groups = ofShare(
                    KeyGroups.of(
                            load(chosen),
                            spec.keys(),
                            hashes,
                            resources.arrays().keyTable(spec)),
                    chosen);
            grouped = new Grouped(
                    chosen,
                    groups,
                    spec.band().exists() ? new BandWindows(spec, load(chosen), groups) : null,
                    spec.band().asOf() ? new NearestPartners(spec, filter, load(chosen), groups, resources) : null);
        }
        return grouped;
    }

    private KeyGroups ofShare(KeyGroups groups, Both<Slice> chosen) {
        return share.equals(TileShare.WHOLE)
                ? groups
                : groups.divided(
                        share.count(),
                        Both.of(side ->
                                row -> share.group(side, (long) chosen.on(side).firstRow() + row)));
    }

    private Both<Batch> load(Both<Slice> chosen) {
        return Both.of(side -> buffers.on(side).load(chosen.on(side)));
    }
}
