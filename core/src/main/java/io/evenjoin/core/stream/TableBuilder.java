package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * One executor's {@link SharedTable} as it comes about. Each task that needs the table helps with what is missing:
 * first the splits that this executor has not read, and then the parts of the index. So an executor that comes late, or
 * has lost the table, gets it in the same way as the others.
 */
public final class TableBuilder {
    private final JoinSpec spec;
    private final StreamPlan plan;
    private final SharedWork<List<TableChunk>> splits;
    private final SharedWork<IndexPart> parts;
    private final AtomicLong triedBytes = new AtomicLong();
    private volatile boolean isRefused;
    private SharedTable table;

    /** What the task that calls lends to the work. */
    public interface Helper {
        Iterator<Batch> scan(int split);

        /** Charges memory to the table, and returns false if there is not that much. */
        boolean charge(long bytes);

        /** Throws once the task is to stop. */
        void stopIfKilled();
    }

    public TableBuilder(JoinSpec spec, StreamPlan plan, int splits) {
        this.spec = spec;
        this.plan = plan;
        this.splits = new SharedWork<>(splits);
        parts = new SharedWork<>(plan.parts());
    }

    /**
     * Reads a split for the first time. Returns nothing, and stops early, once the table is known not to fit.
     *
     * @param maxBytes the most memory for all the splits that are read in this way
     */
    public Optional<LoadedSplit> tryToLoad(int split, long maxBytes, Helper helper) {
        List<TableChunk> chunks = new ArrayList<>();
        if (isRefused
                || !TableChunk.cut(
                        spec, plan, helper.scan(split), chunk -> fits(chunk, maxBytes, helper) && chunks.add(chunk))) {
            isRefused = true;
            return Optional.empty();
        }
        splits.offer(split, chunks);
        return Optional.of(LoadedSplit.of(chunks));
    }

    /** @param found what {@link #tryToLoad} has returned for each split, on any executor */
    public SharedTable whole(List<LoadedSplit> found, Helper helper) {
        TableChunk[] chunks = load(found, 0, found.size(), helper).toArray(TableChunk[]::new);
        List<IndexPart> index =
                parts.get(0, plan.parts(), part -> IndexPart.of(plan, chunks, part), helper::stopIfKilled);
        synchronized (this) {
            table = table == null ? new SharedTable(spec, plan, chunks, index) : table;
            return table;
        }
    }

    /** Returns some rows of one split, for which it needs no other split and no index. */
    public Iterator<Batch> rowsOf(List<LoadedSplit> found, int split, RoaringBitmap ids, Helper helper) {
        TableChunk[] chunks = load(found, split, split + 1, helper).toArray(TableChunk[]::new);
        long firstId = (long) LoadedSplit.firstChunk(found, split) << TableChunk.ROW_BITS;
        return new TableGatherer(new TableRows(spec, plan.built(), chunks))
                .batches(RoaringBitmap.addOffset(ids, -firstId));
    }

    private boolean fits(TableChunk chunk, long maxBytes, Helper helper) {
        return !isRefused && triedBytes.addAndGet(chunk.heldBytes()) <= maxBytes && helper.charge(chunk.heldBytes());
    }

    private Stream<TableChunk> load(List<LoadedSplit> found, int from, int to, Helper helper) {
        return splits.get(from, to, split -> loadAgain(split, found.get(split), helper), helper::stopIfKilled).stream()
                .flatMap(List::stream);
    }

    /** The join has begun, and the table's size is known to be within its limit. So a refused charge stops nothing. */
    private List<TableChunk> loadAgain(int split, LoadedSplit found, Helper helper) {
        List<TableChunk> chunks = new ArrayList<>();
        helper.charge(found.heldBytes());
        long[] room = {found.heldBytes()};
        boolean fitted = TableChunk.cut(spec, plan, helper.scan(split), chunk -> {
            room[0] -= chunk.heldBytes();
            return room[0] >= 0 && chunks.add(chunk);
        });
        PartnerTest.requireSameKeys(
                plan.built(), fitted && LoadedSplit.of(chunks).equals(found));
        return chunks;
    }
}
