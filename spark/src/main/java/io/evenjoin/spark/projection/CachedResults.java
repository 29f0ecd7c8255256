package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * Evaluates a function of one column about once for each value, and not for each row: a lookup of a campaign, or {@code
 * upper(site)}. As in {@link ColumnLoop}, no row is copied, and the results stand at their rows' own positions.
 *
 * <pre>
 *   the row's number or dictionary id --> its slot --+-- the same value: -------------------+--> the row's position
 *                                                    +-- another: evaluate, fill the slot --+
 * </pre>
 *
 * The cache is direct-mapped. It holds at most one result for a row, and texts only as dictionary ids. Once a result
 * breaks either limit, this output batch and all later ones go to the {@link RowMapper}.
 */
final class CachedResults implements Projection {
    private static final int SLOTS = 1 << 16;

    /** Two more slots follow those of the values: one for null, and one for any text that has no dictionary id. */
    private static final int NULL_SLOT = SLOTS;

    private static final int UNKEYED_SLOT = SLOTS + 1;
    private static final long MAX_POSITION_BYTES = 2 * MappedRows.MAX_BYTES;

    /**
     * @param rowByRow the fallback for padding, for a batch whose results would not fit in memory, and for a function
     *     that cannot be cached
     */
    record Spec(RowMapper.Spec rowByRow) implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            RowMapper mapper = rowByRow.open(task);
            long positionBytes = suits() ? task.allowed(cacheBytes() + MAX_POSITION_BYTES) - cacheBytes() : 0;
            return positionBytes > 0 ? new CachedResults(rowByRow, mapper, task, positionBytes) : mapper;
        }

        @Override
        public long memoryBytes() {
            return rowByRow.memoryBytes() + (suits() ? cacheBytes() + MAX_POSITION_BYTES : 0);
        }

        private boolean suits() {
            return rowByRow.onlyInput() >= 0
                    && ResultArrays.canHold(rowByRow.function().output());
        }

        private long cacheBytes() {
            return (Long.BYTES + 1L) * SLOTS
                    + ResultArrays.memoryBytes(rowByRow.function().output(), SLOTS);
        }
    }

    private final Side side;
    private final int input;
    private final ProjectionPlan.Task task;
    private final RowMapper mapper;
    private final int maxRows;
    private final long[] keys = new long[SLOTS];
    private final boolean[] filled = new boolean[UNKEYED_SLOT + 1];
    private final ResultArrays bySlot;
    private final PerBatch<Batch> extended = new PerBatch<>(this::begin);
    private final BitSet evaluated = new BitSet();
    private ResultArrays byPosition;
    private Dictionary inputDictionary;
    private boolean dropsRows;
    private boolean givenUp;
    private int[] keptRows = {};
    private int[] keptPartners = {};

    private CachedResults(RowMapper.Spec spec, RowMapper mapper, ProjectionPlan.Task task, long positionBytes) {
        this.mapper = mapper;
        this.task = task;
        side = spec.side();
        input = spec.onlyInput();
        List<Attribute> output = spec.function().output();
        maxRows = (int) (positionBytes / ResultArrays.rowBytes(output));
        bySlot = new ResultArrays(output, UNKEYED_SLOT + 1);
        byPosition = bySlot.another(0);
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        Batch batch = rows.batch(side);
        if (givenUp || batch.rows() > maxRows || (rows instanceof RowPairs pairs && pairs.isPadding(side))) {
            mapper.apply(rows, next);
            return;
        }
        Batch withResults = extended.of(batch);
        Tile.Chunk chunk = rows instanceof RowPairs pairs
                ? new Tile.Chunk(batch, pairs.positions(side), 0, pairs.count())
                : ((Tile) rows).chunk(side);
        givenUp = !evaluate(chunk);
        if (givenUp) {
            mapper.apply(rows, next);
            return;
        }
        OutputBatch kept = dropsRows ? withoutDropped(rows, chunk) : rows;
        task.addedRows += kept.rows() - rows.rows();
        if (kept.rows() > 0) {
            next.accept(kept.withBatch(side, withResults));
        }
    }

    private Batch begin(Batch batch) {
        evaluated.clear();
        if (byPosition.capacity() < batch.rows()) {
            byPosition = bySlot.another(Math.min(maxRows, batch.rows() + batch.rows() / 4));
        }
        return batch.plus(byPosition.columns());
    }

    /** Returns false if a result does not fit. */
    private boolean evaluate(Tile.Chunk chunk) {
        Column values = chunk.batch().column(input);
        for (int i = chunk.from(); i < chunk.to(); i++) {
            int row = chunk.positions()[i];
            if (!evaluated.get(row)) {
                int slot = slotOf(values, row);
                if ((slot == UNKEYED_SLOT || !filled[slot]) && !fill(slot, chunk.batch(), row)) {
                    return false;
                }
                byPosition.copy(row, bySlot, slot);
                evaluated.set(row);
            }
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // A dictionary is one object throughout a task.
    private int slotOf(Column values, int row) {
        if (values.isNull(row)) {
            return NULL_SLOT;
        }
        if (values instanceof LongColumn numbers) {
            return claim(numbers.values()[row]);
        }
        if (values instanceof DictionaryColumn coded && coded.ids()[row] != Dictionary.ABSENT) {
            if (inputDictionary == null) {
                inputDictionary = coded.dictionary();
            }
            return coded.dictionary() == inputDictionary ? claim(coded.ids()[row]) : UNKEYED_SLOT;
        }
        return UNKEYED_SLOT;
    }

    /** Returns the key's slot, after evicting any other key from it. */
    private int claim(long key) {
        int slot = (int) (key ^ key >>> 16 ^ key >>> 32 ^ key >>> 48) & (SLOTS - 1);
        if (keys[slot] != key) {
            keys[slot] = key;
            filled[slot] = false;
        }
        return slot;
    }

    private boolean fill(int slot, Batch batch, int row) {
        InternalRow result = mapper.firstResult(batch, row);
        dropsRows |= result == null;
        filled[slot] = true;
        return bySlot.set(slot, result) && (result == null || !mapper.hasFurtherResult());
    }

    private OutputBatch withoutDropped(OutputBatch rows, Tile.Chunk chunk) {
        int[] partners = rows instanceof RowPairs pairs ? pairs.positions(side.other()) : chunk.positions();
        if (keptRows.length < chunk.rows()) {
            keptRows = new int[chunk.rows()];
            keptPartners = new int[chunk.rows()];
        }
        int kept = 0;
        for (int i = chunk.from(); i < chunk.to(); i++) {
            keptRows[kept] = chunk.positions()[i];
            keptPartners[kept] = partners[i];
            kept += byPosition.isDropped(chunk.positions()[i]) ? 0 : 1;
        }
        return rows instanceof Tile tile
                ? tile.with(side, new Tile.Chunk(chunk.batch(), keptRows, 0, kept))
                : RowPairs.of(side, chunk.batch(), keptRows, rows.batch(side.other()), keptPartners, kept);
    }
}
