package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.TilePlan;
import io.evenjoin.core.tiling.Chunking;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the one owner for the padding of rows that no single tile owns.
 *
 * <pre>
 *   a left parcel's rows    a b c d
 *   matched in tile 1       1 0 0 0
 *   matched in tile 2       1 0 1 0
 *   in either               1 0 1 0   -->  one task, where the parcel lies, pads b and d
 * </pre>
 *
 * Without a condition every such row is matched, and no task is needed.
 */
final class PaddingPlanner {
    private final JoinType type;
    private final ShuffleCounts counts;
    private final TaskLimits limits;
    private final RowAccounting accounting;
    private final Both<List<ShuffleBlock>> blocks = Both.of(side -> new ArrayList<>());
    private final Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();

    PaddingPlanner(JoinType type, ShuffleCounts counts, TaskLimits limits, RowAccounting accounting) {
        this.type = type;
        this.counts = counts;
        this.limits = limits;
        this.accounting = accounting;
    }

    void add(Side side, List<ShuffleBlock> more) {
        if (type.tracksMatches(side)) {
            blocks.on(side).addAll(more);
        }
    }

    void addMatches(Map<ShuffleBlock.Id, RoaringBitmap> ofTile) {
        ofTile.forEach((id, rows) ->
                matched.computeIfAbsent(id, any -> new RoaringBitmap()).or(rows));
    }

    /** Call once, when all the matches are in. */
    List<Task> tasks() {
        List<Task> tasks = new ArrayList<>();
        for (Side side : Side.values()) {
            List<ShuffleBlock> unsettled = new ArrayList<>();
            for (ShuffleBlock block : blocks.on(side)) {
                if (unpairedRows(side, block) > 0) {
                    unsettled.add(block);
                } else {
                    accounting.settled(side, block.rows());
                }
            }
            Chunking.inPlace(unsettled, limits.input(limits.taskRows()), counts)
                    .chunks()
                    .forEach(chunk -> tasks.add(task(side, chunk)));
        }
        return tasks;
    }

    private Task task(Side side, List<ShuffleBlock> chunk) {
        Map<ShuffleBlock.Id, RoaringBitmap> ofChunk = new HashMap<>();
        chunk.stream()
                .map(ShuffleBlock::id)
                .filter(matched::containsKey)
                .forEach(id -> ofChunk.put(id, matched.get(id)));
        long rows = chunk.stream().mapToLong(block -> unpairedRows(side, block)).sum();
        return Task.of(
                new TilePlan.Padding(counts.fetch(side, chunk), ofChunk),
                (double) rows,
                List.of(counts.location(chunk.get(0))));
    }

    private long unpairedRows(Side side, ShuffleBlock block) {
        RoaringBitmap rows = matched.get(block.id());
        long matchedRows = rows == null ? 0 : rows.getLongCardinality();
        return type.keepsUnmatched(side) ? block.rows() - matchedRows : matchedRows;
    }
}
