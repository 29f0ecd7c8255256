package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.JoinSpec;
import java.util.SplittableRandom;

/**
 * Estimates how much the keys of two batches would emit, before any of it is emitted. Without a condition the result is
 * exact. With one, it tries the condition on a random sample of the candidate pairs, so small that its cost is
 * negligible.
 *
 * <pre>
 *   candidates    . . . . . . . . . . . . . . . . . . . . . . . .      one in 8 is tried, and two of those pass:
 *   tried               fails           passes          passes         about 16 pairs
 * </pre>
 */
final class OutputEstimator {
    /** How many sampled pairs pass if the output is as large as the resolution. The error is then about a fifth. */
    private static final int HITS = 32;

    /** A sampled pair misses the cache, and so costs as much as this many listed ones. */
    private static final int SAMPLED_PAIR_COST = 16;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<Batch> batches;
    private final KeyGroups groups;
    private final BandWindows windows;
    private final NearestPartners nearest;
    private final Alternatives alternatives;
    private final Side outerSide;
    private final double maxPairBytes;
    private final SplittableRandom random;
    private Both<int[]> sample;
    private int sampled;

    /**
     * @param windows null if there is no band
     * @param nearest null unless the join is as-of, whose output is then counted exactly
     */
    OutputEstimator(
            JoinSpec spec,
            PairFilter filter,
            Both<Batch> batches,
            KeyGroups groups,
            BandWindows windows,
            NearestPartners nearest) {
        this(spec, filter, batches, groups, windows, nearest, (double)
                (batches.left().maxRowBytes() + batches.right().maxRowBytes()));
    }

    private OutputEstimator(
            JoinSpec spec,
            PairFilter filter,
            Both<Batch> batches,
            KeyGroups groups,
            BandWindows windows,
            NearestPartners nearest,
            double maxPairBytes) {
        this.spec = spec;
        this.filter = filter;
        this.batches = batches;
        this.groups = groups;
        this.windows = windows;
        this.nearest = nearest;
        outerSide = BandWindows.outerSide(spec);
        this.maxPairBytes = maxPairBytes;
        alternatives = new Alternatives(spec, filter, batches, groups, windows);
        random = new SplittableRandom(spec.hash().seed());
    }

    /** Whether that many pairs would exceed the limit if all of them passed and had the widest rows. */
    boolean mayExceed(double pairs, Volume limit) {
        return pairs > limit.rows() || pairs * maxPairBytes > limit.bytes();
    }

    /** Whether the key has more candidate pairs than this. */
    boolean hasMoreCandidates(int group, double pairs) {
        return (double) groups.pairs(group) > pairs && (windows == null || (double) windows.pairs(group) > pairs);
    }

    /**
     * Estimates the output of all keys.
     *
     * @param resolution the least output that must be estimated well
     */
    Volume ofAll(Volume resolution) {
        Volume output = Volume.NONE;
        for (int group = 0; group < groups.count(); group++) {
            output = output.plus(of(group, resolution));
        }
        return output;
    }

    Volume of(int group, Volume resolution) {
        if (groups.pairs(group) == 0 || !spec.type().emitsPairs()) {
            return Volume.NONE;
        }
        if (nearest != null) {
            RowPairs pairs = nearest.pairs(group);
            return new Volume(pairs.count(), pairs.bytes());
        }
        if (spec.conditional()) {
            double pairs = Math.min(resolution.rows(), resolution.bytes() / maxPairBytes);
            long gap = (long) Math.max(1, pairs / HITS);
            return alternatives.payFor(group, Math.max(1, gap / SAMPLED_PAIR_COST))
                    ? ofPasses(group, resolution)
                    : bySample(group, gap);
        }
        Both<Tile.Chunk> chunks =
                Both.of(side -> Tile.Chunk.of(batches.on(side), groups.members().on(side), group));
        Tile tile = new Tile(chunks.left(), chunks.right());
        OutputBatch product = spec.packs(tile.left().rows(), tile.right().rows()) ? new PackedTile(tile) : tile;
        return new Volume((double) product.rows(), product.bytes());
    }

    private Volume ofPasses(int group, Volume resolution) {
        Volume output = Volume.NONE;
        for (Alternatives.Pass pass : alternatives.passes(group)) {
            output = output.plus(new OutputEstimator(
                            pass.spec(), pass.filter(), batches, pass.groups(), pass.windows(), null, maxPairBytes)
                    .ofAll(resolution));
        }
        return output;
    }

    /**
     * Estimates a key's output from a sample of its candidates.
     *
     * @param gap the mean distance between two sampled candidates
     */
    private Volume bySample(int group, long gap) {
        Members outer = groups.members().on(outerSide);
        Members inner = groups.members().on(outerSide.other());
        // Finding the windows takes a sort, which pays only if it saves more tries than there are rows.
        boolean narrows = windows != null && groups.pairs(group) / gap > outer.rows(group) + inner.rows(group);
        if (narrows) {
            windows.enter(group);
        }
        Volume passed = Volume.NONE;
        // The first skip is the lesser of two draws, which is distributed as the remainder of a gap that began earlier.
        long skip = Math.min(random.nextLong(2 * gap - 1), random.nextLong(2 * gap));
        for (int i = outer.starts()[group]; i < outer.starts()[group + 1]; i++) {
            int row = outer.positions()[i];
            int from = narrows ? windows.from(row) : 0;
            int count = Math.max(0, (narrows ? windows.to(row) : inner.rows(group)) - from);
            for (; skip < count; skip += random.nextLong(1, 2 * gap)) {
                if (take(row, inner.positions()[inner.starts()[group] + from + (int) skip])) {
                    passed = passed.plus(trySample());
                }
            }
            skip -= count;
        }
        return passed.plus(trySample()).times((double) gap);
    }

    /** Returns whether the sample is full. */
    private boolean take(int outerRow, int innerRow) {
        if (sample == null) {
            sample = Both.of(side -> new int[spec.tuning().batchRows()]);
        }
        if (windows == null || windows.allows(outerRow, innerRow)) {
            sample.on(outerSide)[sampled] = outerRow;
            sample.on(outerSide.other())[sampled++] = innerRow;
        }
        return sampled == sample.left().length;
    }

    private Volume trySample() {
        if (sampled == 0) {
            return Volume.NONE;
        }
        RowPairs passed = pairs(filter.retain(pairs(sampled)));
        sampled = 0;
        return new Volume(passed.count(), passed.bytes());
    }

    private RowPairs pairs(int count) {
        return new RowPairs(batches.left(), sample.left(), batches.right(), sample.right(), count);
    }
}
