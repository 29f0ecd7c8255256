package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.InputChunks.Chunk;
import io.evenjoin.storage.parquet.InputChunks.Group;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * Writes {@link StoredPairs}. Each row group of the input becomes one of the result, if all its rows are present.
 *
 * <pre>
 *   the input's column chunks ---+--- still compressed -------- ChunkCopier ----+
 *                                +--- decoded, if they must be --+              +--> row group
 *   each row's partner, or padding ------------------------------+- InOrderEncoder
 * </pre>
 */
final class CopyingWriter {
    private final RowGroups groups;
    private final FileWriter files;
    private final LongPredicate moreMemory;
    private final ChunkCopier copier;
    private final List<ColumnDescriptor> leaves;

    /** @param moreMemory see {@link ResultWriter#ResultWriter(ResultLayout, FileSource, long, LongPredicate)} */
    CopyingWriter(RowGroups groups, FileWriter files, LongPredicate moreMemory) {
        this.groups = groups;
        this.files = files;
        this.moreMemory = moreMemory;
        copier = new ChunkCopier(groups, files);
        leaves = groups.schema().getColumns();
    }

    /** Returns the rows that it has not written. */
    BitSet write(StoredPairs pairs) {
        BitSet left = (BitSet) pairs.present().clone();
        InputChunks input = (InputChunks) pairs.stored().files();
        List<Long> stretchRows = input.stretchRows();
        int firstRow = 0;
        for (int index = 0; index < stretchRows.size(); index++) {
            try (InputChunks.Stretch stretch = input.open(index)) {
                int shift = firstRow;
                List<Group> complete = stretch.groups().stream()
                        .map(group ->
                                new Group(shift + group.firstRow(), group.rows(), group.decodedBytes(), group.chunks()))
                        .filter(group -> rowsOf(group, left).cardinality() == group.rows())
                        .filter(group -> group.rows() <= groups.limits().maxGroupRows())
                        .toList();
                write(pairs, stretch, new CopyPlan(groups.layout(), pairs.side(), pairs.stored(), complete), left);
            }
            firstRow += Math.toIntExact(stretchRows.get(index));
        }
        return left;
    }

    private void write(StoredPairs pairs, InputChunks.Stretch stretch, CopyPlan plan, BitSet left) {
        if (plan.groups().isEmpty()) {
            return;
        }
        long aheadBytes = stretch.announce(plan.groups().stream()
                .flatMap(group -> IntStream.range(0, leaves.size())
                        .boxed()
                        .flatMap(leaf -> plan.chunk(group, leaf).stream())
                        .distinct())
                .toList());
        InOrderEncoder encoder = new InOrderEncoder(groups, pairs, plan, bytes -> moreMemory.test(aheadBytes + bytes));
        for (Group group : plan.groups()) {
            PageMemory memory = new PageMemory();
            encoder.encode(group, memory).ifPresent(encoded -> {
                write(plan, group, encoded, memory.size() + aheadBytes);
                left.clear(group.firstRow(), group.firstRow() + group.rows());
            });
            groups.releaseOnceWritten(memory);
            groups.keepWithinMemory();
        }
        encoder.finish();
    }

    private void write(CopyPlan plan, Group group, ColumnChunk[] encoded, long heldBytes) {
        files.beginGroup(group.rows());
        for (int leaf = 0; leaf < encoded.length; leaf++) {
            Optional<Chunk> stored = plan.chunk(group, leaf);
            if (stored.isEmpty()) {
                files.addChunk(encoded[leaf]);
            } else {
                copier.copy(
                        stored.get(),
                        group.rows(),
                        leaves.get(leaf).getPrimitiveType(),
                        plan.keepsCompression(stored.get()),
                        pageBytes -> {
                            // As in a reader, a page must be held whatever is granted.
                            var unused = moreMemory.test(heldBytes + pageBytes);
                        });
            }
        }
        files.endGroup();
        groups.pool().countRows(group.rows());
    }

    private static BitSet rowsOf(Group group, BitSet rows) {
        return rows.get(group.firstRow(), group.firstRow() + group.rows());
    }
}
