package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.InputChunks.Group;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Encodes the columns that go beside copied ones, in the order of the input's rows: all those of the partners, and any of
 * the stored side that cannot be copied. Such a row group cannot end early, so it is given up if it grows too large.
 */
final class InOrderEncoder {
    private static final int WINDOW_ROWS = 4096;

    /** A reader holds a whole row group, too. */
    private static final long MAX_ENCODED_BYTES = 256 << 20;

    private final RowGroups groups;
    private final StoredPairs pairs;
    private final CopyPlan plan;
    private final LongPredicate moreMemory;
    private final List<Integer> decodedColumns;
    private final Iterator<Batch> decoded;

    private SideEncoder own;
    private SideEncoder partners;

    InOrderEncoder(RowGroups groups, StoredPairs pairs, CopyPlan plan, LongPredicate moreMemory) {
        this.groups = groups;
        this.pairs = pairs;
        this.plan = plan;
        this.moreMemory = moreMemory;
        decodedColumns =
                groups.layout().storedColumns(plan::encodes).stream().boxed().toList();
        BitSet wanted = new BitSet();
        plan.groups().forEach(group -> wanted.set(group.firstRow(), group.firstRow() + group.rows()));
        decoded = decodedColumns.isEmpty()
                ? Collections.emptyIterator()
                : pairs.stored().reader().read(decodedColumns, wanted);
        startAfresh();
    }

    /**
     * Returns the encoded chunks by their index in the schema, or nothing if it has given up. It must be called for each of
     * the plan's groups in turn.
     */
    Optional<ColumnChunk[]> encode(Group group, PageMemory memory) {
        boolean fits = true;
        int end = group.firstRow() + group.rows();
        int row = group.firstRow();
        while (row < end) {
            Batch batch = decodedColumns.isEmpty()
                    ? new Batch(Math.min(WINDOW_ROWS, end - row), List.of())
                    : decoded.next().placedAt(decodedColumns);

            for (int from = 0; fits && from < batch.rows(); ) {
                from = add(batch, row, from, batch.rows());
                boolean last = row + from == end;
                if (last
                        || own.bufferedBytes() + partners.bufferedBytes()
                                >= groups.limits().bufferBytes()) {
                    fits = encodeBuffer(last, memory);
                }
            }
            row += batch.rows();
        }
        CountCheck.require(row - end, "rows of a batch lay in the next row group");
        if (!fits) {
            startAfresh();
            return Optional.empty();
        }
        ColumnChunk[] columns = groups.newColumns();
        own.finishChunks(columns, memory);
        partners.finishChunks(columns, memory);
        return Optional.of(columns);
    }

    /** Lets the reader end its checks and close its file. */
    void finish() {
        decoded.forEachRemaining(batch -> CountCheck.require(batch.rows(), "rows were read beyond the last row group"));
    }

    private void startAfresh() {
        own = new SideEncoder(plan::encodes, groups, groups.limits().pageBytes());
        partners = new SideEncoder(pairs.side().other(), groups, groups.limits().pageBytes());
    }

    /** Buffers the batch's rows {@code [from, to)}, or as many of the first as fit in a buffer, and returns their end. */
    private int add(Batch batch, int firstRow, int from, int to) {
        int maxBytes = groups.limits().bufferBytes();
        if (!own.fits(stretch(batch, from, to), maxBytes)) {
            return add(batch, firstRow, from, (from + to) >>> 1);
        }
        PartnerRows found = pairs.partners();
        int count = found.gather(pairs.partnerOf(), firstRow + from, firstRow + to, maxBytes / 2);
        Chunk distinct = stretch(found.batch(), 0, found.batch().rows());
        if (!partners.fits(distinct, maxBytes)) {
            return add(batch, firstRow, from, from + count / 2);
        }
        own.addInner(stretch(batch, from, from + count), 1);
        partners.addWithPadding(distinct, found.positions(), count);
        return from + count;
    }

    private Chunk stretch(Batch batch, int from, int to) {
        return new Chunk(batch, groups.pageEncoder().identity(to), from, to);
    }

    /** Returns false if the row group must be given up. */
    private boolean encodeBuffer(boolean last, PageMemory memory) {
        List<ChunkEncoder> chunks = new ArrayList<>(own.chunks());
        chunks.addAll(partners.chunks());
        if (!chunks.stream().allMatch(ChunkEncoder::acceptsBuffer)) {
            return false;
        }
        groups.chooser().choose(chunks, last);
        own.encodeBuffer(memory);
        partners.encodeBuffer(memory);
        long bytes = chunks.stream().mapToLong(ChunkEncoder::heldBytes).sum();
        // The memory of a tile's slices is free meanwhile.
        long beyond = bytes - 2L * groups.limits().sliceBytes();
        return beyond <= 0 || (bytes <= MAX_ENCODED_BYTES && moreMemory.test(beyond));
    }
}
