package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;

/** Computes and encodes the further columns of an {@link ExtendedTile}, for one slice after another. Only they have a value for each pair. */
final class PairColumnEncoder {
    private final RowGroups groups;
    private final SideEncoder encoder;
    private final int maxRows;

    PairColumnEncoder(RowGroups groups, ExtendedTile first) {
        this.groups = groups;
        encoder = new SideEncoder(first::isFurther, groups, groups.limits().pageBytes());
        maxRows = Math.max(
                1, groups.limits().groupBytes() / Long.BYTES / first.columns().count());
    }

    /** The most rows of a slice whose values are sure to fit in a row group. */
    int maxRows() {
        return maxRows;
    }

    /** Adds a slice's chunks to the columns. As in those of the sides, each outer row goes beside all the inner ones in turn. */
    void encode(ExtendedTile tile, Side innerSide, Chunk inner, Chunk outer, ColumnChunk[] columns, PageMemory memory) {
        int[] innerRows = Arrays.copyOfRange(inner.positions(), inner.from(), inner.to());
        int[] outerRow = new int[innerRows.length];
        int[] inOrder = IntStream.range(0, innerRows.length).toArray();
        for (int i = outer.from(); i < outer.to(); i++) {
            Arrays.fill(outerRow, outer.positions()[i]);
            Batch values = tile.columns()
                    .of(RowPairs.of(innerSide, inner.batch(), innerRows, outer.batch(), outerRow, innerRows.length));
            // The columns before them are never read.
            Batch inPlace = new Batch(values.rows(), Collections.nCopies(tile.firstColumn(), values.column(0)))
                    .plus(values.columns());
            encoder.addInner(new Chunk(inPlace, inOrder, 0, inOrder.length), 1);
            boolean last = i == outer.to() - 1;
            if (last || encoder.bufferedBytes() >= groups.limits().bufferBytes()) {
                groups.chooser().choose(encoder.chunks(), last);
                encoder.encodeBuffer(memory);
            }
        }
        encoder.finishChunks(columns, memory);
    }
}
