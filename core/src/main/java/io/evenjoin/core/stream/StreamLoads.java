package io.evenjoin.core.stream;

import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskCost;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the load of each mapper of a streamed join. A mapper cannot pass its output on, as a bucket does with a heavy
 * key. So with several workers the loads must be known beforehand, and even. Each step is taken only if the one before
 * leaves them too uncertain, and a "no" means the ordinary shuffle, which copes with every skew.
 *
 * <pre>
 *   the splits' sizes                    enough if every row is emitted, beside a partner that is narrow
 *   look up the streamed side's keys     gives the rows that are emitted, and their partners' bytes
 *   again, with whole rows               gives their own bytes, if it matters which rows are wide
 * </pre>
 *
 * @param splits the cost of only scanning each split of the streamed side
 * @param isFiltered whether that side has a filter of its own, which leaves fewer rows
 */
public record StreamLoads(JoinSpec spec, Side streamed, List<TaskCost> splits, boolean isFiltered) {
    /** With fewer splits for each worker, one that takes over a task could come near twice the average load. */
    public static final int MIN_SPLITS_PER_WORKER = 4;

    private static final int TOLERATED_OVERLOAD = 2;

    /** Routed rows may be of any width. So few of them leave the bytes of the others nearly certain. */
    private static final double FEW_ROUTED = 0.02;

    /**
     * The factor by which a task's real load may exceed its least. Placement caps only the planned load, and the real one
     * must stay within twice the average.
     */
    private static final double MAX_UNCERTAINTY = TOLERATED_OVERLOAD / LoadCap.LAST_CAP - FEW_ROUTED;

    public enum Columns {
        KEYS,
        ALL
    }

    /**
     * Returns the cost of each mapper, or nothing if the load would be uneven.
     *
     * @param counter runs a stage that reads these columns of each split
     */
    public Optional<List<TaskCost>> costs(
            int workers, List<LoadedSplit> table, Function<Columns, List<PartnerCounts>> counter) {
        int widest = table.stream().mapToInt(LoadedSplit::maxRowBytes).max().orElse(0);
        List<TaskCost> unseen =
                splits.stream().map(split -> bounds(split, widest)).toList();
        if (workers == 1) {
            return Optional.of(unseen);
        }
        if (splits.size() < MIN_SPLITS_PER_WORKER * workers) {
            return Optional.empty();
        }
        if (isEven(unseen)) {
            return Optional.of(unseen);
        }
        List<PartnerCounts> ofKeys = counter.apply(Columns.KEYS);
        List<TaskCost> estimated = bySplit(ofKeys, (split, counts) -> cost(split, counts.withWidth(meanWidth(split))));
        boolean needsWidths =
                isEven(estimated) && bySplit(ofKeys, this::dependsOnWidths).contains(true);
        return Optional.of(needsWidths ? bySplit(counter.apply(Columns.ALL), this::cost) : estimated)
                .filter(StreamLoads::isEven);
    }

    /** Returns a split's cost if all or none of its rows may have a partner. */
    private TaskCost bounds(TaskCost split, int widestPartner) {
        Volume all = split.volume();
        Volume ifAll = output(new PartnerCounts(all, 0, all, all.rows() * widestPartner));
        Volume ifNone = unpaired(all, Volume.NONE);
        return cost(split, isFiltered ? Volume.NONE : ifAll.atMost(ifNone), ifAll.atLeast(ifNone));
    }

    private TaskCost cost(TaskCost split, PartnerCounts counts) {
        Volume ifAllPass = output(counts);
        Volume ifNonePass = spec.filtered() ? unpaired(counts.joined(), Volume.NONE) : ifAllPass;
        return cost(split, ifAllPass.atMost(ifNonePass), ifAllPass.atLeast(ifNonePass));
    }

    private static TaskCost cost(TaskCost split, Volume leastOutput, Volume mostOutput) {
        return new TaskCost(
                split.rows(),
                mostOutput.rows(),
                split.bytes() + mostOutput.bytes(),
                split.volume().plus(leastOutput),
                split.locations());
    }

    private Volume output(PartnerCounts counts) {
        Volume pairs =
                spec.type().emitsPairs() ? counts.matched().plus(new Volume(0, counts.partnerBytes())) : Volume.NONE;
        return pairs.plus(unpaired(counts.joined(), counts.matched()));
    }

    private Volume unpaired(Volume rows, Volume matched) {
        return switch (spec.type().unpaired(streamed)) {
            case NONE -> Volume.NONE;
            case MATCHED -> matched;
            case UNMATCHED -> rows.minus(matched);
        };
    }

    /** A split's mean width suffices only if all its rows are equally wide, or all or none of them are emitted. */
    private boolean dependsOnWidths(TaskCost split, PartnerCounts counts) {
        double emitted = cost(split, counts).pairs();
        double routed = (double) counts.routedRows();
        double rows = (double) split.rows();
        return spec.columnTypes().on(streamed).contains(ColumnType.BYTES)
                && emitted > 0
                && (emitted + routed < rows
                        || routed > FEW_ROUTED * rows
                        || (spec.filtered() && !spec.type().emitsPairs()));
    }

    /** Whether the tasks can be placed evenly: none is large, and none can differ much from its plan. */
    private static boolean isEven(List<TaskCost> tasks) {
        Volume mean = TaskCost.sum(tasks).certain().times(1.0 / tasks.size());
        return tasks.stream()
                .allMatch(task -> task.volume().over(mean) <= TOLERATED_OVERLOAD
                        && task.volume().over(task.certain()) <= MAX_UNCERTAINTY);
    }

    private static double meanWidth(TaskCost split) {
        return split.bytes() / (double) Math.max(1, split.rows());
    }

    private <T> List<T> bySplit(List<PartnerCounts> counts, BiFunction<TaskCost, PartnerCounts, T> of) {
        return IntStream.range(0, splits.size())
                .mapToObj(split -> of.apply(splits.get(split), counts.get(split)))
                .toList();
    }
}
