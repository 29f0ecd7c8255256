package io.evenjoin.core.round;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds out which keys are finished while the stage "join 1" still runs. A <i>piece</i> is a bucket, a hot key, or the
 * null keys. An attempt's files may hold units of several pieces, and a piece may have units in several attempts. So
 * pieces and attempts form connected groups, and a group is finished as a whole, once all its units count.
 *
 * <pre>
 *   attempt 1   [ bucket 3 | bucket 7 ]                  finished at once
 *   attempt 2   [ tile of A | tile of B ]  --+
 *   attempt 3   [ tile of B ]              --+-- finished with the last tile of A and of B
 * </pre>
 *
 * A piece that needs a later stage or round keeps its group open. {@link #inSteps} keeps the groups small.
 */
public final class KeyTracker {
    private final ShuffleCounts counts;
    private final Routes routes;
    private final ClaimableUnits units;
    /** The first partition of the null keys, and of each hot key. These pieces are numbered after the buckets. */
    private final int[] firstPartitions;

    private final Group[] groups;
    private final BitSet finished = new BitSet();
    private RowCounts finishedRows = RowCounts.NONE;

    private static final class Group {
        final List<Integer> pieces = new ArrayList<>();
        final List<Integer> attempts = new ArrayList<>();
        RowCounts output = RowCounts.NONE;
        int openUnits;
        boolean needsLaterStage;
    }

    /** @param paddedLater the partitions that have rows for the stage "pad" */
    KeyTracker(ShuffleCounts counts, ClaimableUnits units, IntStream paddedLater) {
        this.counts = counts;
        this.units = units;
        routes = counts.routes();
        firstPartitions = IntStream.concat(
                        IntStream.of(routes.buckets()),
                        routes.hotRoutes().stream()
                                .mapToInt(route -> route.subPartitions().left().firstPartition()))
                .toArray();
        groups = new Group[routes.buckets() + firstPartitions.length];
        for (int piece = 0; piece < groups.length; piece++) {
            groups[piece] = new Group();
            groups[piece].pieces.add(piece);
        }
        paddedLater.forEach(partition -> groups[pieceOf(partition)].needsLaterStage = true);
        for (int unit = 0; unit < units.count(); unit++) {
            int first = firstPieceOf(unit);
            units.unit(unit).fetch().spans().forEach(span -> merge(first, pieceOf(span.partition())));
            groups[first].openUnits++;
        }
    }

    /**
     * Takes an attempt whose files count, under a number of the caller's choice. Returns the numbers of the attempts
     * whose files now hold only finished keys, and did not before.
     */
    public List<Integer> add(int attempt, Stages.Claimed claimed) {
        int first = firstPieceOf(claimed.units().get(0));
        claimed.units().forEach(unit -> merge(first, firstPieceOf(unit)));
        Group group = groups[first];
        group.attempts.add(attempt);
        for (int index = 0; index < claimed.units().size(); index++) {
            TileOutcome outcome = claimed.finished().outcomes().get(index);
            group.output = group.output.plus(
                    RowAccounting.outputOf(units.unit(claimed.units().get(index)), outcome));
            group.needsLaterStage |= outcome.defersRows() || outcome.remainder().exists();
            group.openUnits--;
        }
        if (group.openUnits > 0 || group.needsLaterStage) {
            return List.of();
        }
        finishedRows = finishedRows.plus(group.output);
        for (int piece : group.pieces) {
            finished.set(piece);
            finishedRows = finishedRows.plus(RowCounts.NONE.withInput(rows(piece, Side.LEFT), rows(piece, Side.RIGHT)));
        }
        return group.attempts;
    }

    /** The keys of all the attempts that {@link #add} has returned. */
    public FinishedKeys finished() {
        int buckets = routes.buckets();
        Map<Long, Boolean> hotKeys = new HashMap<>();
        for (int hot = 0; hot < routes.hotRoutes().size(); hot++) {
            hotKeys.merge(routes.hotRoutes().get(hot).hash(), finished.get(buckets + 1 + hot), Boolean::logicalOr);
        }
        KeyRanges keys = KeyRanges.ofBuckets(finished.get(0, buckets).stream(), buckets, finished.get(buckets))
                .deciding(hotKeys.keySet().stream().mapToLong(Long::longValue), hotKeys::get);
        return new FinishedKeys(keys.intersection(routes.keys()), finishedRows);
    }

    /**
     * Divides the units so that about one in {@code count} parts of the stage is open at a time. The hot keys go first, a
     * few in each step. The buckets are the last step, in which it is enough that the files are small.
     */
    ClaimableUnits inSteps(int count) {
        List<TaskCost> costs = units.costs();
        double stepLoad = TaskCost.sum(costs).load() / count;
        List<Integer> others = IntStream.range(0, units.count())
                .filter(unit -> !(units.unit(unit) instanceof WorkUnit.Bucket))
                .boxed()
                .sorted(Comparator.comparing((Integer unit) -> !groupOf(unit).needsLaterStage)
                        .thenComparing(unit -> groupOf(unit).pieces.get(0)))
                .toList();
        Map<Integer, Integer> stepByUnit = new HashMap<>();
        int step = -1;
        double load = 0;
        Group last = null;
        for (int unit : others) {
            Group group = groupOf(unit);
            if (last == null
                    || (!group.equals(last) && !group.needsLaterStage && (last.needsLaterStage || load >= stepLoad))) {
                step++;
                load = 0;
            }
            stepByUnit.put(unit, step);
            load += costs.get(unit).load();
            last = group;
        }
        int ofBuckets = step + 1;
        return units.inSteps(IntStream.range(0, units.count())
                .mapToObj(unit -> stepByUnit.getOrDefault(unit, ofBuckets))
                .toList());
    }

    private long rows(int piece, Side side) {
        int buckets = routes.buckets();
        if (piece < buckets) {
            return counts.buckets().whole(piece).expected().on(side).rows();
        }
        Routes.SubPartitions partitions = piece == buckets
                ? routes.nullKeys().on(side)
                : routes.hotRoutes().get(piece - buckets - 1).subPartitions().on(side);
        return ShuffleCounts.total(counts.blocks(partitions)).rows();
    }

    private void merge(int onePiece, int otherPiece) {
        Group one = groups[onePiece];
        Group other = groups[otherPiece];
        if (one.equals(other)) {
            return;
        }
        if (one.pieces.size() < other.pieces.size()) {
            merge(otherPiece, onePiece);
            return;
        }
        other.pieces.forEach(piece -> groups[piece] = one);
        one.pieces.addAll(other.pieces);
        one.attempts.addAll(other.attempts);
        one.output = one.output.plus(other.output);
        one.openUnits += other.openUnits;
        one.needsLaterStage |= other.needsLaterStage;
    }

    private Group groupOf(int unit) {
        return groups[firstPieceOf(unit)];
    }

    private int firstPieceOf(int unit) {
        return pieceOf(units.unit(unit).fetch().spans().get(0).partition());
    }

    private int pieceOf(int partition) {
        int found = Arrays.binarySearch(firstPartitions, partition);
        return partition < routes.buckets() ? partition : routes.buckets() + (found >= 0 ? found : -found - 2);
    }
}
