package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.shim.TaskKill;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;

/**
 * The join's output with its tiles expanded into positions, a batch at a time. Each is valid until {@link #hasNext} is
 * called.
 *
 * <pre>
 *   tile   a b x p q r      left positions   0 0 0 1 1 1
 *                           right positions  0 1 2 0 1 2
 * </pre>
 */
final class ListedPairs implements Iterator<RowPairs> {
    /** Also bounds how long a killed task goes on. */
    private static final int TILE_BATCH_ROWS = 1024;

    private final OutputBatches outputs;
    private final Both<int[]> ofTile = Both.of(side -> new int[TILE_BATCH_ROWS]);
    private final TaskContext task = TaskContext.get();
    private OutputBatch current;
    private long rowsDone;

    ListedPairs(OutputBatches outputs) {
        this.outputs = outputs;
    }

    @Override
    public boolean hasNext() {
        if (current == null || rowsDone == current.rows()) {
            current = outputs.next();
            rowsDone = 0;
        }
        return current != null;
    }

    @Override
    public RowPairs next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        TaskKill.throwIfKilled(task);
        RowPairs pairs = current instanceof Tile tile
                ? tile.pairsFrom(rowsDone, ofTile.left(), ofTile.right())
                : (RowPairs) current;
        rowsDone += pairs.count();
        return pairs;
    }
}
