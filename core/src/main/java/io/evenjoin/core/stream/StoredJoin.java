package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Joins a slice for a writer that copies or thins its column chunks. The {@link StreamJoin} sees only the columns that it tests,
 * and its output is noted as numbers.
 *
 * <pre>
 *   tested columns --> StreamJoin --+--> each row's first pair, or its padding --> StoredPairs, with nothing decoded
 *                                   +--> further pairs ---> those rows, decoded --> RowPairs
 *                                   +--> routed keys -----> those rows, decoded --> the shuffle
 * </pre>
 *
 * Whether it gives up depends on the rows alone, so a rerun routes the same batches.
 */
public final class StoredJoin {
    /** A row with further pairs is decoded all the same, and stored twice if its column chunks are copied. */
    private static final double MAX_SHARE_WITH_FURTHER_PAIRS = 0.25;

    private static final int ABSENT = RowPairs.PADDING - 1;

    private final JoinSpec spec;
    private final Side side;
    private final SharedTable table;
    private final StoredRows stored;
    private final List<Integer> tested;
    private final Consumer<OutputBatch> output;
    private final StreamJoin join;
    private final PartnerRows partners;
    private final FurtherPairs further;
    private final int[] partnerOf;
    private final BitSet present = new BitSet();
    private final BitSet routed = new BitSet();
    private int readRows;
    private int presentRows;
    private long partnerBytes;

    /** @param tested each side's columns that the keys, the band and the filter read */
    public StoredJoin(
            JoinSpec spec,
            PairFilter filter,
            Both<List<Integer>> tested,
            SharedTable table,
            StoredRows stored,
            Consumer<OutputBatch> output) {
        this.spec = spec;
        this.table = table;
        this.stored = stored;
        this.output = output;
        side = table.side.other();
        this.tested = tested.on(side);
        join = new StreamJoin(
                spec.with(Both.of(any -> Map.of())),
                filter,
                table,
                new TableGatherer(table.rows, tested.on(table.side)));
        Tuning tuning = spec.tuning();
        partners = new PartnerRows(
                new TableGatherer(table),
                table::rowBytes,
                Batch.rowsFitting(spec.columnTypes().on(table.side).size(), tuning.batchRows()),
                TableGatherer.batchBytes(tuning));
        further = new FurtherPairs(side, stored, this.tested, partners, maxFurtherPairs(stored.rows(), tuning), output);
        partnerOf = new int[Math.toIntExact(stored.rows())];
    }

    /** The memory for the further pairs of so many rows. It is needed beside that of the {@link StoredPairs}. */
    public static long furtherBytes(long rows, Tuning tuning) {
        return FurtherPairs.memoryBytes(maxFurtherPairs(rows, tuning));
    }

    private static int maxFurtherPairs(long rows, Tuning tuning) {
        return (int) Math.min(Math.min(4 * rows + 1, 1024L * tuning.batchRows()), 1 + tuning.taskMemoryBytes() / 128);
    }

    /**
     * Emits the slice's output. Returns false, and has then emitted nothing, if the first rows show that copying does not pay.
     *
     * @param rowBytes the mean size of a row in a batch, which it cannot measure
     */
    public boolean join(CopyPolicy.Mode mode, double rowBytes) {
        for (Iterator<Batch> batches = stored.read(tested, null); batches.hasNext(); ) {
            Batch batch = batches.next();
            int end = readRows + batch.rows();
            int ifAllPresent = presentRows + batch.rows();
            Arrays.fill(partnerOf, readRows, end, ABSENT);
            int count = join.joinUnrouted(batch.placedAt(tested), pairs -> note(batch, (RowPairs) pairs));
            for (int i = 0; i < count; i++) {
                routed.set(readRows + join.routedRows()[i]);
            }
            present.set(readRows, end);
            for (int row = readRows; presentRows < ifAllPresent && row < end; row++) {
                present.set(row, partnerOf[row] != ABSENT);
            }
            readRows = end;
            if (mode != CopyPolicy.Mode.ALWAYS && !further.hasEmitted() && !pays()) {
                return false;
            }
        }
        CountCheck.require(partnerOf.length - readRows, "stored rows were not read");
        if (presentRows < stored.files().rows()) {
            // No chunk can be copied whole, so a row need not be stored twice.
            further.takeFirstPairs(this::takeFirstPair);
        }
        stored.files().expectAnotherRead(further.rowCount() > 0 || !routed.isEmpty());
        if (presentRows > 0) {
            double bytes = rowBytes * presentRows + (double) partnerBytes;
            output.accept(new StoredPairs(side, stored, present, partners, partnerOf, bytes));
        }
        further.emit();
        return true;
    }

    /** Has the counts and the table's matches. */
    public StreamJoin counted() {
        return join;
    }

    public BitSet routedRows() {
        return routed;
    }

    private boolean pays() {
        return further.rowCount()
                <= MAX_SHARE_WITH_FURTHER_PAIRS * readRows + spec.tuning().batchRows();
    }

    private int takeFirstPair(int row) {
        int id = partnerOf[row];
        partnerOf[row] = ABSENT;
        present.clear(row);
        presentRows--;
        partnerBytes -= table.rowBytes(id);
        return id;
    }

    private void note(Batch batch, RowPairs pairs) {
        if (pairs.isPadding(table.side)) {
            notePadding(pairs.positions(side), pairs.count());
        } else {
            notePairs(batch, pairs.positions(side), pairs.positions(table.side), pairs.count());
        }
    }

    private void notePadding(int[] positions, int count) {
        for (int i = 0; i < count; i++) {
            partnerOf[readRows + positions[i]] = RowPairs.PADDING;
        }
        presentRows += count;
    }

    private void notePairs(Batch batch, int[] positions, int[] others, int count) {
        int[] ids = join.tableRows();
        for (int i = 0; i < count; i++) {
            int row = readRows + positions[i];
            int id = ids[others[i]];
            if (partnerOf[row] == ABSENT) {
                partnerOf[row] = id;
                presentRows++;
                partnerBytes += table.rowBytes(id);
            } else {
                further.add(row, id, batch, positions, i);
            }
        }
    }
}
