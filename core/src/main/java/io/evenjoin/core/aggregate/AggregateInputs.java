package io.evenjoin.core.aggregate;

import static java.util.stream.Collectors.toMap;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Divides the join's output into inputs of at most a batch's rows, because a tile may have more groups than fit in
 * memory. A tile's collapsed side is aggregated once, here.
 */
final class AggregateInputs {
    private final OutputBatches outputs;
    private final Side narrow;
    private final List<AggregateCall> narrowTotals;
    private final int batchRows;
    private Tile tile;
    private Map<AggregateCall, Accumulator> ofPartners;
    private int rowsDone;
    private long pairsTaken;

    /**
     * Some rows to aggregate.
     *
     * @param rows equally many on both sides: row by row, they are a list of pairs
     * @param times how many pairs each stands for; in a tile, one row of the collapsed side stands for all of them
     * @param ofPartners in a tile, the aggregates of the collapsed side's chunk
     */
    record Strip(Both<Chunk> rows, long times, Map<AggregateCall, Accumulator> ofPartners) {}

    AggregateInputs(OutputBatches outputs, PartialAggregate aggregate, int batchRows) {
        this.outputs = outputs;
        narrow = aggregate.narrow();
        narrowTotals = aggregate.totals().stream()
                .filter(total -> total.column().side() == narrow)
                .distinct()
                .toList();
        this.batchRows = batchRows;
    }

    /** Returns how many rows of the join the output so far stands for. */
    long pairsTaken() {
        return pairsTaken;
    }

    /** Returns the next input, or null at the end and after it. */
    Strip next() {
        if (tile == null || rowsDone == tile.chunk(narrow.other()).rows()) {
            tile = null;
            OutputBatch output = outputs.next();
            if (output == null) {
                return null;
            }
            pairsTaken += (output instanceof PackedTile packed ? packed.tile() : output).rows();
            if (output instanceof RowPairs pairs) {
                return new Strip(
                        Both.of(side -> new Chunk(pairs.batch(side), pairs.positions(side), 0, pairs.count())),
                        1,
                        Map.of());
            }
            tile = output instanceof PackedTile packed ? packed.tile() : (Tile) output;
            ofPartners = narrowTotals.stream()
                    .collect(toMap(total -> total, total -> Accumulator.of(total, tile.chunk(narrow))));
            rowsDone = 0;
        }
        return nextOfTile();
    }

    private Strip nextOfTile() {
        Chunk wide = tile.chunk(narrow.other());
        Chunk partners = tile.chunk(narrow);
        int from = wide.from() + rowsDone;
        int rows = Math.min(batchRows, wide.to() - from);
        rowsDone += rows;
        int[] firstPartner = new int[rows];
        Arrays.fill(firstPartner, partners.positions()[partners.from()]);
        return new Strip(
                Both.of(side -> side == narrow
                        ? new Chunk(partners.batch(), firstPartner, 0, rows)
                        : new Chunk(wide.batch(), wide.positions(), from, from + rows)),
                partners.rows(),
                ofPartners);
    }
}
