package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.round.Stages.Gathered;
import io.evenjoin.core.round.Stages.KeptMatches;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 *
 * <p>The bitmaps grow with the rows, so only a bounded amount of them comes here. The others are <i>kept</i> on the
 * workers, and {@link Stages#gather} shuffles them to the padding tasks.
 */
final class PaddingPlanner {
    private final JoinSpec spec;
    private final ShuffleCounts counts;
    private final TaskLimits limits;
    private final RowAccounting accounting;
    private final Both<List<ShuffleBlock>> blocks = Both.of(side -> new ArrayList<>());
    private final Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
    private final List<Kept> kept = new ArrayList<>();

    private record Kept(WorkUnit unit, long checksum) {}

    private record Chunk(Side side, List<ShuffleBlock> blocks) {}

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

    /** The partitions of the blocks that have been added, with repeats. */
    IntStream partitions() {
        return Stream.of(Side.values())
                .flatMap(side -> blocks.on(side).stream())
                .mapToInt(block -> block.id().partition());
    }

    void addMatches(WorkUnit unit, TileOutcome outcome) {
        BlockMatches.addAll(matched, outcome.matched());
        if (outcome.keptMatches() != 0) {
            // If it has to run again, it must not find itself over its budget.
            kept.add(new Kept(
                    unit instanceof WorkUnit.Chunks tile ? tile.withBudget(Volume.UNLIMITED) : unit,
                    outcome.keptMatches()));
        }
    }

    /** Returns the padding tasks, if no matches were kept. Call it once, after all tiles have reported. */
    List<Task> tasks() {
        List<Chunk> chunks = chunks();
        return tasks(chunks, chunks.stream().map(this::withReportedMatches).toList());
    }

    /** Likewise, but first gathers any matches that were kept. */
    List<Task> tasks(Stages stages) {
        if (kept.isEmpty()) {
            return tasks();
        }
        List<Chunk> chunks = chunks();
        return tasks(
                chunks,
                stages.gather(keptFor(chunks), chunks.stream().map(this::unit).toList()));
    }

    /** Groups the blocks that may have rows to emit. */
    private List<Chunk> chunks() {
        List<Chunk> chunks = new ArrayList<>();
        for (Side side : Side.values()) {
            boolean keptMatchesAddRows = !kept.isEmpty() && !spec.type().keepsUnmatched(side);
            List<ShuffleBlock> toFetch = new ArrayList<>();
            for (ShuffleBlock block : blocks.on(side)) {
                RoaringBitmap rows = matched.get(block.id());
                long matchedRows = rows == null ? 0 : rows.rangeCardinality(0, block.rows());
                if (keptMatchesAddRows || mayEmit(unpairedRows(side, block.rows(), matchedRows))) {
                    toFetch.add(block);
                } else {
                    accounting.decided(side, block.rows());
                }
            }
            Chunking.inPlace(toFetch, limits.input(limits.taskRows()), counts)
                    .chunks()
                    .forEach(chunk -> chunks.add(new Chunk(side, chunk)));
        }
        return chunks;
    }

    private List<KeptMatches> keptFor(List<Chunk> chunks) {
        Map<ShuffleBlock.Id, Integer> chunkByBlock = new HashMap<>();
        for (int index = 0; index < chunks.size(); index++) {
            for (ShuffleBlock block : chunks.get(index).blocks()) {
                chunkByBlock.put(block.id(), index);
            }
        }
        return kept.stream()
                .map(tile -> new KeptMatches(
                        tile.unit(),
                        tile.checksum(),
                        tile.unit().fetch().spans().stream()
                                .flatMap(span -> counts.blocks(span).stream())
                                .map(ShuffleBlock::id)
                                .filter(chunkByBlock::containsKey)
                                .collect(Collectors.toMap(id -> id, chunkByBlock::get))))
                .toList();
    }

    private List<Task> tasks(List<Chunk> chunks, List<Gathered> units) {
        List<Task> tasks = new ArrayList<>();
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            WorkUnit.Padding unit = units.get(index).unit();
            long unpaired = unpairedRows(
                    chunk.side(), unit.fetch().rows(), units.get(index).matchedRows());
            if (mayEmit(unpaired)) {
                tasks.add(Task.of(
                        unit,
                        (double) unpaired,
                        List.of(counts.location(chunk.blocks().get(0)))));
            } else {
                accounting.decided(chunk.side(), unit.fetch().rows());
            }
        }
        return tasks;
    }

    private Gathered withReportedMatches(Chunk chunk) {
        WorkUnit.Padding unit = unit(chunk);
        return new Gathered(unit, BlockMatches.count(spec, unit.matched()));
    }

    private WorkUnit.Padding unit(Chunk chunk) {
        return new WorkUnit.Padding(
                counts.fetch(chunk.side(), chunk.blocks()),
                chunk.blocks().stream()
                        .map(ShuffleBlock::id)
                        .filter(matched::containsKey)
                        .collect(Collectors.toMap(id -> id, matched::get)));
    }

    private long unpairedRows(Side side, long rows, long matchedRows) {
        return spec.type().keepsUnmatched(side) ? rows - matchedRows : matchedRows;
    }

    private boolean mayEmit(long unpairedRows) {
        return unpairedRows > 0 || spec.narrowerJoins() > 0;
    }
}
