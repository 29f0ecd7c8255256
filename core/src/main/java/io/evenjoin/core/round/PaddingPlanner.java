package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.tiling.Chunking;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the tasks that pad unmatched rows which no single tile owns, above all those of a hot key that is split over
 * several tiles. Such a row may have its only match in any of them, so no tile may pad it. Each tile reports a bitmap
 * of its matched rows instead, and this class gives every shuffle block, with the union of its bitmaps, to exactly one
 * {@link WorkUnit.Padding} task. That task emits the rows through {@code UnpairedRows}.
 *
 * <pre>
 *   rows of a left block    a b c d
 *   matched in tile 1       1 0 0 0
 *   matched in tile 2       1 0 1 0
 *   union                   1 0 1 0   -->  one task, on the worker that has the block, pads b and d
 * </pre>
 *
 * The matched rows of a semi join are emitted in the same way. A block with no row to emit gets no task. So an outer
 * join without a condition needs none for a key that both sides have, since all its rows match. With narrower joins
 * every block gets one, because only they know which of its rows they emit.
 */
final class PaddingPlanner {
    private final JoinSpec spec;
    private final ShuffleCounts counts;
    private final TaskLimits limits;
    private final RowAccounting accounting;
    private final Both<List<ShuffleBlock>> blocks = Both.of(side -> new ArrayList<>());
    private final Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();

    PaddingPlanner(JoinSpec spec, ShuffleCounts counts, TaskLimits limits, RowAccounting accounting) {
        this.spec = spec;
        this.counts = counts;
        this.limits = limits;
        this.accounting = accounting;
    }

    /** Adds blocks whose unpaired rows are to be emitted, unless the join type emits none of that side. */
    void add(Side side, List<ShuffleBlock> more) {
        if (spec.type().tracksMatches(side)) {
            blocks.on(side).addAll(more);
        }
    }

    void addMatches(Map<ShuffleBlock.Id, RoaringBitmap> ofTile) {
        ofTile.forEach((id, rows) ->
                matched.computeIfAbsent(id, any -> new RoaringBitmap()).or(rows));
    }

    /** Returns the padding tasks. Call it once, after all tiles have reported their matches. */
    List<Task> tasks() {
        List<Task> tasks = new ArrayList<>();
        for (Side side : Side.values()) {
            List<ShuffleBlock> toFetch = new ArrayList<>();
            for (ShuffleBlock block : blocks.on(side)) {
                if (unpairedRows(side, block) > 0 || spec.narrowerJoins() > 0) {
                    toFetch.add(block);
                } else {
                    accounting.decided(side, block.rows());
                }
            }
            Chunking.inPlace(toFetch, limits.input(limits.taskRows()), counts)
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
                new WorkUnit.Padding(counts.fetch(side, chunk), ofChunk),
                (double) rows,
                List.of(counts.location(chunk.get(0))));
    }

    private long unpairedRows(Side side, ShuffleBlock block) {
        RoaringBitmap rows = matched.get(block.id());
        long matchedRows = rows == null ? 0 : rows.rangeCardinality(0, block.rows());
        return spec.type().keepsUnmatched(side) ? block.rows() - matchedRows : matchedRows;
    }
}
