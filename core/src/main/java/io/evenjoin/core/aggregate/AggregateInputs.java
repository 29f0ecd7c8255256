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

/** Cuts pieces into strips of at most a batch's rows, since a tile may have more groups than there is room for. */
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
     * @param rows as many on either side: row by row, they are a list of pairs
     * @param times how many pairs each stands for: in a tile, one row of the narrow chunk stands for them all
     * @param ofPartners in a tile, the narrow chunk's totals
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

    /** The rows of the join that the pieces so far stand for. */
    long pairsTaken() {
        return pairsTaken;
    }

    /** Null from the end on. */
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
