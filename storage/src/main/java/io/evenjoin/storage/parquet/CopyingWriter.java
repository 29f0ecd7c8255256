package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.parquet.CopyPlan.Part;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.InputChunks.Chunk;
import io.evenjoin.storage.parquet.InputChunks.Group;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * Writes {@link StoredPairs}. Each row group of the input becomes one of the result, if enough of its rows are present.
 *
 * <pre>
 *   the input's column chunks ---+--- whole, still compressed ----- ChunkCopier ----+
 *                                +--- some rows, still as ids ----- ChunkThinner ---+--> row group
 *                                +--- decoded, if they must be --+                  |
 *   each row's partner, or padding ------------------------------+- InOrderEncoder -+
 * </pre>
 */
final class CopyingWriter {
    private final RowGroups groups;
    private final FileWriter files;
    private final LongPredicate moreMemory;
    private final ChunkCopier copier;
    private final ChunkThinner thinner;
    private final InOrderEncoder others;
    private final List<ColumnDescriptor> leaves;

    /** The rows of the open part that occur, from its first. */
    private final PickedRows rows = new PickedRows();

    /** What the open stretch and the rows take. */
    private long ownBytes;

    /** @param moreMemory see {@link ResultWriter#ResultWriter(ResultLayout, FileSource, long, LongPredicate)} */
    CopyingWriter(RowGroups groups, FileWriter files, LongPredicate moreMemory) {
        this.groups = groups;
        this.files = files;
        this.moreMemory = bytes -> moreMemory.test(ownBytes + bytes);
        copier = new ChunkCopier(groups, files);
        thinner = new ChunkThinner(groups);
        others = new InOrderEncoder(groups, this.moreMemory);
        leaves = groups.schema().getColumns();
    }

    /**
     * Returns the rows that it has not written.
     *
     * @param pairs {@linkplain StoredPairs#inFiles numbered as in their files}
     */
    BitSet write(StoredPairs pairs) {
        BitSet left = (BitSet) pairs.present().clone();
        InputChunks input = (InputChunks) pairs.stored().files();
        List<Long> stretchRows = input.stretchRows();
        int firstRow = 0;
        for (int index = 0; index < stretchRows.size(); index++) {
            try (InputChunks.Stretch stretch = input.open(index)) {
                int shift = firstRow;
                List<Part> offered = stretch.groups().stream()
                        .map(group -> partOf(group, shift + group.firstRow(), left))
                        .filter(part -> part.rows() > 0
                                && part.rows() <= groups.limits().maxGroupRows())
                        .toList();
                write(
                        pairs,
                        stretch,
                        new CopyPlan(
                                groups.layout(),
                                groups.limits(),
                                pairs.side(),
                                pairs.stored(),
                                pairs.borrowed().columns(),
                                offered),
                        left);
            }
            firstRow += Math.toIntExact(stretchRows.get(index));
        }
        return left;
    }

    private void write(StoredPairs pairs, InputChunks.Stretch stretch, CopyPlan plan, BitSet left) {
        if (plan.parts().isEmpty()) {
            return;
        }
        long aheadBytes = stretch.announce(plan.parts().stream()
                .flatMap(part -> plan.chunks(part).stream())
                .toList());
        others.open(pairs, plan);
        for (Part part : plan.parts()) {
            ownBytes = aheadBytes + (long) Integer.BYTES * part.rows();
            rows.set(pairs.present().get(part.firstRow(), part.endRow()));
            PageMemory memory = new PageMemory();
            others.encode(part, rows.list(), memory).ifPresent(encoded -> {
                write(plan, part, encoded, memory.size());
                left.clear(part.firstRow(), part.endRow());
            });
            groups.releaseOnceWritten(memory);
            groups.keepWithinMemory();
        }
        others.finish();
    }

    private void write(CopyPlan plan, Part part, ColumnChunk[] encoded, long heldBytes) {
        // As in a reader, a page or a chunk must be held whatever is granted.
        LongConsumer charge = bytes -> {
            var unused = moreMemory.test(heldBytes + bytes);
        };
        files.beginGroup(part.rows());
        for (int leaf = 0; leaf < encoded.length; leaf++) {
            Chunk stored = plan.chunk(part, leaf).orElse(null);
            if (stored == null) {
                files.addChunk(encoded[leaf]);
            } else if (plan.copies(part, leaf)) {
                copier.copy(
                        stored,
                        part.rows(),
                        leaves.get(leaf).getPrimitiveType(),
                        plan.keepsCompression(stored),
                        charge);
            } else {
                ColumnChunk thinned = thinner.thin(stored, leaves.get(leaf), rows, copier.memory());
                charge.accept(2 * thinned.metadata().getTotal_compressed_size());
                files.addChunk(thinned);
                copier.sendIfFull();
            }
        }
        files.endGroup();
        groups.pool().countRows(part.rows());
    }

    private static Part partOf(Group group, int firstRow, BitSet present) {
        return new Part(
                group, firstRow, present.get(firstRow, firstRow + group.rows()).cardinality());
    }
}
