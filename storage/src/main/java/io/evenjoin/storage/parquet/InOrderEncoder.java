package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.CopyPlan.Part;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes the columns that go beside copied or thinned ones, in the order of the input's rows: all those of the partners,
 * and any of the stored side that must be decoded. Such a row group cannot end early, so it is given up if it grows too large.
 */
final class InOrderEncoder {
    private static final int WINDOW_ROWS = 4096;

    private static final int WINDOW_GROWTH_DIVISOR = 64;

    /** A reader holds a whole row group, too. */
    private static final long MAX_ENCODED_BYTES = 256 << 20;

    private final RowGroups groups;
    private final LongPredicate moreMemory;
    private final int[] ids = new int[WINDOW_ROWS];

    /** How many rows' partners are gathered at once. Those that prove too large for a buffer were gathered in vain. */
    private int windowRows = WINDOW_ROWS;

    private StoredPairs pairs;
    private PartnerRows found;
    private List<Integer> partnerColumns;
    private List<Integer> decodedColumns;
    private Iterator<Batch> decoded;

    // They serve the next pairs too if those have the same fields, and so keep their choices of encodings.
    private Set<ResultColumn> ownFields;
    private Set<ResultColumn> partnerFields;
    private SideEncoder own;
    private SideEncoder partners;

    InOrderEncoder(RowGroups groups, LongPredicate moreMemory) {
        this.groups = groups;
        this.moreMemory = moreMemory;
    }

    void open(StoredPairs next, CopyPlan plan) {
        pairs = next;
        Set<ResultColumn> ofPartners = groups.layout().fields().stream()
                .map(ResultField::source)
                .filter(field -> field.side() != next.side()
                        && !next.borrowed().columns().containsKey(field.index()))
                .collect(Collectors.toSet());
        if (!plan.encodedFields().equals(ownFields) || !ofPartners.equals(partnerFields)) {
            ownFields = plan.encodedFields();
            partnerFields = ofPartners;
            partnerColumns = groups.layout().storedColumns(partnerFields::contains).stream()
                    .boxed()
                    .toList();
            decodedColumns = groups.layout().storedColumns(ownFields::contains).stream()
                    .boxed()
                    .toList();
            startAfresh();
        }
        found = next.partners().only(partnerColumns);
        BitSet wanted = new BitSet();
        plan.parts().forEach(part -> wanted.set(part.firstRow(), part.endRow()));
        wanted.and(next.present());
        decoded = decodedColumns.isEmpty()
                ? Collections.emptyIterator()
                : next.stored().read(decodedColumns, wanted);
    }

    /**
     * Returns the encoded chunks by their index in the schema, or nothing if it has given up. It must be called for each of
     * the plan's parts in turn.
     *
     * @param rows those of the part that occur, from its first
     */
    Optional<ColumnChunk[]> encode(Part part, int[] rows, PageMemory memory) {
        if (!encodeOwn(part, memory) || !encodePartners(part, rows, memory)) {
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
        own = new SideEncoder(ownFields::contains, groups, groups.limits().pageBytes());
        partners =
                new SideEncoder(partnerFields::contains, groups, groups.limits().pageBytes());
    }

    /** Reads all the part's rows even if it gives up. */
    private boolean encodeOwn(Part part, PageMemory memory) {
        boolean fits = true;
        int left = decodedColumns.isEmpty() ? 0 : part.rows();
        while (left > 0) {
            Batch batch = decoded.next().placedAt(decodedColumns);
            for (int from = 0; fits && from < batch.rows(); ) {
                from = addOwn(batch, from, batch.rows());
                fits = encodeIfDue(own, from == left, memory);
            }
            left -= batch.rows();
        }
        CountCheck.require(left, "rows of a batch lay in the next row group");
        return fits;
    }

    private boolean encodePartners(Part part, int[] rows, PageMemory memory) {
        if (partnerFields.isEmpty() || pairs.arePadded(part.firstRow(), part.endRow())) {
            partners.addPadding(part.rows());
            return encodeIfDue(partners, true, memory);
        }
        boolean fits = true;
        for (int done = 0; fits && done < part.rows(); ) {
            windowRows = Math.min(WINDOW_ROWS, windowRows + 1 + windowRows / WINDOW_GROWTH_DIVISOR);
            int count = Math.min(windowRows, part.rows() - done);
            for (int i = 0; i < count; i++) {
                ids[i] = pairs.partnerOf()[part.firstRow() + rows[done + i]];
            }
            done += addPartners(count);
            fits = encodeIfDue(partners, done == part.rows(), memory);
        }
        return fits;
    }

    /** Buffers the batch's rows {@code [from, to)}, or as many of the first as fit in a buffer, and returns their end. */
    private int addOwn(Batch batch, int from, int to) {
        if (!own.fits(stretch(batch, from, to), groups.limits().bufferBytes())) {
            return addOwn(batch, from, (from + to) >>> 1);
        }
        own.addInner(stretch(batch, from, to), 1);
        return to;
    }

    /** Likewise for the partners with the first {@link #ids}. */
    private int addPartners(int most) {
        int maxBytes = groups.limits().bufferBytes();

        int count = found.gather(ids, 0, most, maxBytes / 2);
        Chunk distinct = stretch(found.batch(), 0, found.batch().rows());
        if (!partners.fits(distinct, maxBytes)) {
            windowRows = count / 2;
            return addPartners(windowRows);
        }
        partners.addWithPadding(distinct, found.positions(), count);
        return count;
    }

    private Chunk stretch(Batch batch, int from, int to) {
        return new Chunk(batch, groups.pageEncoder().identity(to), from, to);
    }

    /** Returns false if the row group must be given up. */
    private boolean encodeIfDue(SideEncoder side, boolean last, PageMemory memory) {
        if (!last && side.bufferedBytes() < groups.limits().bufferBytes()) {
            return true;
        }
        if (!side.chunks().stream().allMatch(ChunkEncoder::acceptsBuffer)) {
            return false;
        }
        groups.chooser().choose(side.chunks(), last);
        side.encodeBuffer(memory);

        long bytes = Stream.concat(own.chunks().stream(), partners.chunks().stream())
                .mapToLong(ChunkEncoder::heldBytes)
                .sum();
        // The memory of a tile's slices is free meanwhile.
        long beyond = bytes - 2L * groups.limits().sliceBytes();
        return beyond <= 0 || (bytes <= MAX_ENCODED_BYTES && moreMemory.test(beyond));
    }
}
