package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.shim.TaskKill;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/** Expands pieces into rows, for the operators above ours. For use in one task. */
public final class OutputRows implements Iterator<InternalRow> {
    private final OutputBatches pieces;
    private final Both<RowView> views;
    private final UnsafeProjection projection;
    private final JoinedRow joined = new JoinedRow();
    private final TaskContext task = TaskContext.get();
    private OutputBatch piece;
    private long rowsDone;
    private int leftShown;

    public OutputRows(OutputBatches pieces, Both<SideLayout> layouts, List<Attribute> output) {
        this.pieces = pieces;
        views = layouts.map(layout -> layout.viewFor(output));
        projection = SideLayout.projection(layouts, output);
    }

    @Override
    public boolean hasNext() {
        if (piece == null || rowsDone == piece.rows()) {
            piece = pieces.next();
            rowsDone = 0;
        }
        return piece != null;
    }

    @Override
    public InternalRow next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (piece instanceof RowPairs pairs) {
            show(pairs.leftRows()[(int) rowsDone], pairs.rightRows()[(int) rowsDone]);
        } else {
            Tile.Chunk left = ((Tile) piece).left();
            Tile.Chunk right = ((Tile) piece).right();
            show(
                    left.positions()[left.from() + (int) (rowsDone / right.rows())],
                    right.positions()[right.from() + (int) (rowsDone % right.rows())]);
        }
        rowsDone++;
        return projection.apply(joined);
    }

    private void show(int leftRow, int rightRow) {
        TaskKill.throwIfKilled(task);
        if (rowsDone == 0 || leftRow != leftShown) {

            leftShown = leftRow;
            joined.withLeft(views.left().at(piece.batch(Side.LEFT), leftRow));
        }
        joined.withRight(views.right().at(piece.batch(Side.RIGHT), rightRow));
    }
}
