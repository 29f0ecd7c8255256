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

/** Expands the join's output batches into rows, for a result that {@link OutputVectors} cannot hold. For use in one task. */
public final class OutputRows implements Iterator<InternalRow> {
    private final OutputBatches outputs;
    private final Both<RowView> views;
    private final UnsafeProjection projection;
    private final JoinedRow joined = new JoinedRow();
    private final TaskContext task = TaskContext.get();
    private OutputBatch current;
    private long rowsDone;
    private int lastLeftRow;

    public OutputRows(OutputBatches outputs, Both<SideLayout> layouts, List<Attribute> columns) {
        this.outputs = outputs;
        views = layouts.map(layout -> layout.viewFor(columns));
        projection = SideLayout.projection(layouts, columns);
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
    public InternalRow next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (current instanceof RowPairs pairs) {
            pointAt(pairs.leftRows()[(int) rowsDone], pairs.rightRows()[(int) rowsDone]);
        } else {
            Tile.Chunk left = ((Tile) current).left();
            Tile.Chunk right = ((Tile) current).right();
            pointAt(
                    left.positions()[left.from() + (int) (rowsDone / right.rows())],
                    right.positions()[right.from() + (int) (rowsDone % right.rows())]);
        }
        rowsDone++;
        return projection.apply(joined);
    }

    private void pointAt(int leftRow, int rightRow) {
        TaskKill.throwIfKilled(task);
        if (rowsDone == 0 || leftRow != lastLeftRow) {

            lastLeftRow = leftRow;
            joined.withLeft(views.left().at(current.batch(Side.LEFT), leftRow));
        }
        joined.withRight(views.right().at(current.batch(Side.RIGHT), rightRow));
    }
}
