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

/**
 * Computes and encodes the pair columns of an {@link ExtendedTile}, for one slice after another. Only they have a value
 * for each pair.
 */
final class PairColumnEncoder {
    private final RowGroups groups;
    private final SideEncoder encoder;

    PairColumnEncoder(RowGroups groups, ExtendedTile first) {
        this.groups = groups;
        encoder = new SideEncoder(first::isPairColumn, groups, groups.limits().pageBytes());
    }

    /**
     * Adds a slice's chunks to the columns. As in those of the sides, each outer row goes beside all the inner ones in
     * turn. Their size is not known in advance, so it stops once they fill a row group, and returns the number of pairs
     * that it has taken.
     */
    int encode(ExtendedTile tile, Side innerSide, Chunk inner, Chunk outer, ColumnChunk[] columns, PageMemory memory) {
        int[] innerRows = Arrays.copyOfRange(inner.positions(), inner.from(), inner.to());
        int[] outerRow = new int[innerRows.length];
        int[] inOrder = IntStream.range(0, innerRows.length).toArray();
        int pairs = inner.rows() * outer.rows();
        int done = 0;
        for (boolean full = false; done < pairs && !full; ) {
            int first = done % innerRows.length;
            int[] rest = first == 0 ? innerRows : Arrays.copyOfRange(innerRows, first, innerRows.length);
            Arrays.fill(outerRow, outer.positions()[outer.from() + done / innerRows.length]);
            Batch values = tile.columns()
                    .of(RowPairs.of(innerSide, inner.batch(), rest, outer.batch(), outerRow, rest.length));
            // The columns before them are never read.
            Batch inPlace = new Batch(values.rows(), Collections.nCopies(tile.firstColumn(), values.column(0)))
                    .plus(values.columns());
            encoder.addInner(new Chunk(inPlace, inOrder, 0, values.rows()), 1);
            done += values.rows();
            if (done == pairs || encoder.bufferedBytes() >= groups.limits().bufferBytes()) {
                groups.chooser().choose(encoder.chunks(), done == pairs);
                encoder.encodeBuffer(memory);
                full = heldBytes() >= groups.limits().groupBytes();
            }
        }
        encoder.finishChunks(columns, memory);
        return done;
    }

    private long heldBytes() {
        return encoder.chunks().stream().mapToLong(ChunkEncoder::heldBytes).sum();
    }
}
