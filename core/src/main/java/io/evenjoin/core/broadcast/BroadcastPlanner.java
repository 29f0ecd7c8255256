package io.evenjoin.core.broadcast;

import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.broadcast.BroadcastPlan.SplitLoad;
import io.evenjoin.core.broadcast.Scans.Columns;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Split;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides whether to broadcast the smaller side, so that the larger is never shuffled. A unit of such a join cannot
 * pass rows on, as a bucket does with a heavy key. So the decision rests on exact counts, which short stages take once
 * the estimates look promising. Any "no" means the ordinary shuffle, which copes with every skew.
 *
 * <pre>
 *   the profile and the footers        Is one side small beside each split of the other?
 *              |
 *   list the small side's rows         Is it really? Can its mappers serve all the units?
 *              |
 *   look up the large side's keys      Is each split's output known well enough, and are they even enough?
 *              |                       Does the result stay as small as if equal keys had been brought together?
 *   again, with whole rows             The same questions, if the answers depend on which rows are wide.
 *              |
 *   broadcast
 * </pre>
 */
public final class BroadcastPlanner {
    /** The most rows of the small side. The driver holds a hash of each row, and every executor a table of them. */
    private static final int MAX_SMALL_ROWS = 1 << 21;

    /** A split is at least this many times as large as the small side, which its unit must fetch and group. */
    private static final int MIN_SPLIT_IN_SMALL_SIDES = 4;

    /** What a unit spends on each row of the small side beside its bytes, expressed in bytes. */
    private static final int ROW_OVERHEAD_BYTES = 32;

    /**
     * A split is at least this many times the cache's size. Shuffling smaller ones is quicker than the stages that
     * count.
     */
    private static final int MIN_SPLIT_IN_CACHES = 4;

    /**
     * The fewest splits for each worker. With fewer, a worker that takes over one unit could come near twice the
     * average load.
     */
    private static final int MIN_SPLITS_PER_WORKER = 4;

    /** The small side takes at most a task's memory divided by this, and so does a slice. */
    private static final int PARTS_OF_MEMORY = 8;

    /**
     * The sizes of a slice to try. The small side is grouped and written again for each slice, but a smaller one takes
     * less memory.
     */
    private static final List<Integer> SLICES_IN_SMALL_SIDES = List.of(4, 16, 64);

    /**
     * The most bytes that the result's copies of the small side may take, as a fraction of the large side's. They
     * compress worse than it does.
     */
    private static final double MAX_COPIES_SHARE = 1.0 / 32;

    private static final long MAX_SLICE_BYTES = 64 << 20;

    /** The most bytes of all the bitmaps in which units tell the driver their matches. */
    private static final double MAX_BITMAP_BYTES = 128 << 20;

    private static final int TOLERATED_OVERLOAD = 2;

    /**
     * The factor by which a unit's real load may exceed its planned one. Placement caps only the planned load, and the
     * real one must stay within twice the average.
     */
    private static final double MAX_UNCERTAINTY = TOLERATED_OVERLOAD / LoadCap.LAST_CAP;

    private final JoinSpec spec;
    private final Scans scans;
    private final int workers;
    private final Side large;
    private final Side small;

    private BroadcastPlanner(JoinSpec spec, Scans scans, int workers, Side large) {
        this.spec = spec;
        this.scans = scans;
        this.workers = workers;
        this.large = large;
        small = large.other();
    }

    /** Returns the plan of a broadcast join, or nothing if both sides are to be shuffled. */
    public static Optional<BroadcastPlan> plan(Planner estimates, Profile profile, Scans scans, int workers) {
        Function<Side, Volume> size = side -> new Volume(1, estimates.rowBytes().on(side))
                .times((double) profile.rows().on(side));
        Side large = size.apply(Side.LEFT).bytes() >= size.apply(Side.RIGHT).bytes() ? Side.LEFT : Side.RIGHT;
        Volume small = size.apply(large.other());
        long largeRows = profile.rows().on(large);
        // A left row of an as-of join must meet all its partners in one unit.
        boolean mayDivide = large == Side.LEFT || !estimates.spec().band().asOf();
        // Narrower joins rule out a broadcast, because they may all keep the rows of one split.
        return mayDivide
                        && !estimates.spec().hasUnplannedOutput()
                        && small.rows() <= MAX_SMALL_ROWS
                        && largeRows > estimates.spec().tuning().minTaskRows()
                ? new BroadcastPlanner(estimates.spec(), scans, workers, large).plan(small, largeRows)
                : Optional.empty();
    }

    private Optional<BroadcastPlan> plan(Volume estimatedSmallSide, long estimatedLargeRows) {
        int fewestSplits = MIN_SPLITS_PER_WORKER * workers;
        List<Split> splits = scans.splits(large, fewestSplits);
        Volume stored = sum(splits, Split::size);
        Volume largeSide = stored.times(Math.min(1, (double) estimatedLargeRows / Math.max(1, stored.rows())));
        if (splits.size() < fewestSplits || !movesFewerBytes(estimatedSmallSide, largeSide, splits.size())) {
            return Optional.empty();
        }
        List<Partners.Rows> mappers = scans.listRows(small);
        Volume smallSide = sum(mappers, Partners.Rows::volume);
        if (!movesFewerBytes(smallSide, largeSide, splits.size()) || !canServe(mappers, largeSide, splits.size())) {
            return Optional.empty();
        }
        Partners partners = Partners.of(spec.hash(), mappers);
        List<Partners.Counts> ofKeys = scans.countPartners(large, fewestSplits, partners, Columns.KEYS);
        List<Partners.Counts> estimated =
                bySplit(splits, ofKeys, (split, counts) -> counts.withWidth(meanWidth(split)));
        Optional<BroadcastPlan> plan = plan(splits, estimated, smallSide);
        return plan.isPresent()
                        && bySplit(splits, ofKeys, this::dependsOnWidths).contains(true)
                ? plan(splits, scans.countPartners(large, fewestSplits, partners, Columns.ALL), smallSide)
                : plan;
    }

    private Optional<BroadcastPlan> plan(List<Split> splits, List<Partners.Counts> counts, Volume smallSide) {
        List<SplitLoad> loads = bySplit(splits, counts, this::load);
        if (!movesFewerBytes(smallSide, sum(loads, SplitLoad::scanned), loads.size()) || !isEven(loads, smallSide)) {
            return Optional.empty();
        }
        return SLICES_IN_SMALL_SIDES.stream()
                .map(size -> new BroadcastPlan(large, loads, sliceBytes(size * workingBytes(smallSide))))
                .filter(plan -> keepsResultSmall(plan, counts, smallSide))
                .findFirst();
    }

    private boolean movesFewerBytes(Volume smallSide, Volume largeSide, int splits) {
        double splitBytes = largeSide.bytes() / splits;
        return smallSide.rows() <= MAX_SMALL_ROWS
                && workingBytes(smallSide) <= (double) spec.tuning().joinMemoryBytes() / PARTS_OF_MEMORY
                && workingBytes(smallSide) * MIN_SPLIT_IN_SMALL_SIDES <= splitBytes
                && (double) spec.tuning().cacheBytes() * MIN_SPLIT_IN_CACHES <= splitBytes
                && (!spec.type().tracksMatches(small)
                        || splits * smallSide.rows() * (1 + spec.narrowerJoins()) / Byte.SIZE <= MAX_BITMAP_BYTES);
    }

    /**
     * Whether the small side's mappers can serve all units, each of which fetches all their rows. No mapper's worker
     * should have to send much more than it would in a shuffle.
     */
    private boolean canServe(List<Partners.Rows> mappers, Volume largeSide, int splits) {
        return mappers.stream()
                .allMatch(
                        mapper -> mapper.volume().bytes() * splits <= TOLERATED_OVERLOAD * largeSide.bytes() / workers);
    }

    private SplitLoad load(Split split, Partners.Counts counts) {
        Volume ifAllPass = output(counts);
        Volume ifNonePass = spec.conditional() ? unpaired(counts.scanned(), Volume.NONE) : ifAllPass;
        return new SplitLoad(split, counts.scanned(), ifAllPass.atMost(ifNonePass), ifAllPass.atLeast(ifNonePass));
    }

    /** A semi or anti join emits no pairs, but under a filter it may have to try them all. */
    private Volume output(Partners.Counts counts) {
        Volume pairs = spec.visitsPairs() ? counts.paired().plus(new Volume(0, counts.partnerBytes())) : Volume.NONE;
        return pairs.plus(unpaired(counts.scanned(), counts.matched()));
    }

    private Volume unpaired(Volume rows, Volume matched) {
        return switch (spec.type().unpaired(large)) {
            case NONE -> Volume.NONE;
            case MATCHED -> matched;
            case UNMATCHED -> rows.minus(matched);
        };
    }

    /**
     * Whether a split must be scanned in full to know its load in bytes. Its mean row width suffices only if all rows
     * are equally wide, or all are scanned and emitted equally often.
     */
    private boolean dependsOnWidths(Split split, Partners.Counts counts) {
        double rows = counts.scanned().rows();
        double mostCopies =
                Math.max(copies(counts.mostPartners()), counts.matched().rows() < rows ? copies(0) : 0);
        return spec.columnTypes().on(large).contains(ColumnType.BYTES)
                && (rows < split.size().rows() || output(counts).rows() < rows * mostCopies);
    }

    /** How often a row with that many partners is emitted. */
    private double copies(int partners) {
        Volume row = new Volume(1, 0);
        return output(new Partners.Counts(row, row.times(Math.min(1, partners)), row.times(partners), 0, partners))
                .rows();
    }

    /** Whether the units can be placed evenly: none is large, and none can differ much from its plan. */
    private static boolean isEven(List<SplitLoad> loads, Volume smallSide) {
        Volume mean = sum(loads, load -> load.least(smallSide)).times(1.0 / loads.size());
        return loads.stream()
                .allMatch(load -> load.most(smallSide).over(mean) <= TOLERATED_OVERLOAD
                        && load.most(smallSide).over(load.least(smallSide)) <= MAX_UNCERTAINTY);
    }

    /**
     * Whether the result stays about as small as after a shuffle. That brings equal keys together, so that the result
     * stores each row of the small side once, as a run. A broadcast join stores it once for each slice in which it
     * matches. That must stay a small part of the large side's bytes.
     */
    private boolean keepsResultSmall(BroadcastPlan plan, List<Partners.Counts> counts, Volume smallSide) {
        double largeBytes = sum(plan.splits(), SplitLoad::scanned).bytes();
        double slices = Math.max(plan.splits().size(), largeBytes / (double) plan.sliceBytes());
        double storedBytes = Math.min(
                counts.stream().mapToDouble(Partners.Counts::partnerBytes).sum(), slices * smallSide.bytes());
        return !spec.type().emitsPairs() || storedBytes <= MAX_COPIES_SHARE * largeBytes;
    }

    private long sliceBytes(double wanted) {
        double most = Math.min(MAX_SLICE_BYTES, (double) spec.tuning().joinMemoryBytes() / PARTS_OF_MEMORY);
        return (long) Math.max((double) spec.tuning().cacheBytes(), Math.min(most, wanted));
    }

    private static double workingBytes(Volume smallSide) {
        return smallSide.bytes() + ROW_OVERHEAD_BYTES * smallSide.rows();
    }

    private static double meanWidth(Split split) {
        return split.size().bytes() / Math.max(1, split.size().rows());
    }

    private static <T> List<T> bySplit(
            List<Split> splits, List<Partners.Counts> counts, BiFunction<Split, Partners.Counts, T> of) {
        return IntStream.range(0, splits.size())
                .mapToObj(split -> of.apply(splits.get(split), counts.get(split)))
                .toList();
    }

    private static <T> Volume sum(List<T> items, Function<T, Volume> volume) {
        return items.stream().map(volume).reduce(Volume.NONE, Volume::plus);
    }
}
