package io.evenjoin.spark.sharing;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.Candidates.Marks;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.projection.PerBatch;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskKill;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.util.LongAccumulator;

/**
 * Takes one join's rows from the {@link Candidates} of a wider one. For use in one task.
 *
 * <pre>
 *   the wider join's pairs --> without rows that a filter drops --> within the band --> residual condition --> PAIRS
 *                              (a tile stays a tile)                                                     |
 *                                                                                                 marks its rows
 *   each of its rows, once all marks are known --> without rows that a filter drops --+--> not marked: UNMATCHED
 *                                                                                     +--> marked: MATCHED_LEFT
 * </pre>
 *
 * Expressions of one side are evaluated on all its rows, even on those that the join by itself would never have looked
 * at. So an error here proves nothing, and only makes the jobs run by themselves.
 */
public final class NarrowerJoin {
    /**
     * What it asks beyond the wider join.
     *
     * @param filters the rows that fail them are neither matched nor padded
     * @param on an inner join of the wider join's columns
     * @param errors counts the rows on which {@code on} has thrown
     */
    public record Spec(Both<List<Expression>> filters, Operands on, LongAccumulator errors) implements Serializable {}

    /**
     * A side's batch with the columns that the condition computes, and the rows of it that can have no partner, or
     * null.
     */
    private record Matchable(Batch batch, boolean[] excluded) {}

    private final Operands on;
    private final int index;
    private final Set<RowKind> kinds;
    private final BiConsumer<RowKind, OutputBatch> output;
    private final BandPairs band;
    private final PairFilter residual;
    private final Both<PerBatch<boolean[]>> dropped;
    private final Both<PerBatch<Matchable>> matchable;
    private final Both<IntArray> kept = Both.of(side -> new IntArray());

    /** @param kinds the kinds of rows that are wanted; it may emit others too */
    NarrowerJoin(Spec spec, int index, Tuning tuning, Set<RowKind> kinds, BiConsumer<RowKind, OutputBatch> output) {
        this.on = spec.on();
        this.index = index;
        this.kinds = kinds;
        this.output = output;
        band = new BandPairs(on.spec(tuning, Packing.NONE, KeyHash.of(1)));
        residual = on.filter();
        dropped = Both.of(side -> new PerBatch<>(failing(spec.filters().on(side))));
        matchable = Both.of(side -> new PerBatch<>(matchable(side)));
    }

    void accept(Candidates candidates) {
        if (candidates.offered() instanceof Tile tile) {
            takePairs(tile, candidates.marks());
            return;
        }
        RowPairs rows = (RowPairs) candidates.offered();
        if (rows.isPadding(Side.RIGHT)) {
            takeUnpaired(rows, Side.LEFT, candidates.marks(), RowKind.UNMATCHED_LEFT);
            takeUnpaired(rows, Side.LEFT, candidates.marks(), RowKind.MATCHED_LEFT);
        } else if (rows.isPadding(Side.LEFT)) {
            takeUnpaired(rows, Side.RIGHT, candidates.marks(), RowKind.UNMATCHED_RIGHT);
        } else {
            takeListed(band.retain(withoutExcluded(rows)), rows, candidates.marks());
        }
    }

    private void takePairs(Tile all, Both<Marks> marks) {
        Tile tile = new Tile(withoutExcluded(all.left(), Side.LEFT), withoutExcluded(all.right(), Side.RIGHT));
        if (tile.rows() == 0) {
            return;
        }
        if (on.band().exists() || !on.residual().isEmpty()) {
            Tile computed = tile.withBatch(Side.LEFT, withComputed(tile, Side.LEFT))
                    .withBatch(Side.RIGHT, withComputed(tile, Side.RIGHT));
            band.list(computed, pairs -> takeListed(pairs, tile, marks));
            return;
        }
        for (Side side : Side.values()) {
            Tile.Chunk chunk = tile.chunk(side);
            marks.on(side).set(index, chunk.positions(), chunk.from(), chunk.to());
        }
        output.accept(RowKind.PAIRS, tile);
    }

    /** @param pairs are within the band, and have the computed columns. Their lists are changed. */
    private void takeListed(RowPairs pairs, OutputBatch offered, Both<Marks> marks) {
        TaskKill.throwIfKilled(TaskContext.get());
        int count = residual.retain(pairs);
        if (count > 0) {
            marks.left().set(index, pairs.leftRows(), 0, count);
            marks.right().set(index, pairs.rightRows(), 0, count);
            output.accept(
                    RowKind.PAIRS,
                    new RowPairs(
                            offered.batch(Side.LEFT),
                            pairs.leftRows(),
                            offered.batch(Side.RIGHT),
                            pairs.rightRows(),
                            count));
        }
    }

    private Batch withComputed(OutputBatch rows, Side side) {
        return matchable.on(side).of(rows.batch(side)).batch();
    }

    private void takeUnpaired(RowPairs all, Side side, Both<Marks> marks, RowKind kind) {
        if (!kinds.contains(kind)) {
            return;
        }
        boolean[] isDropped = dropped.on(side).of(all.batch(side));
        int[] offered = all.positions(side);
        int[] rows = kept.on(side).ofLength(all.count());
        int count = 0;
        for (int i = 0; i < all.count(); i++) {
            rows[count] = offered[i];
            boolean wanted = marks.on(side).isSet(index, offered[i]) == (kind == RowKind.MATCHED_LEFT);
            count += wanted && !has(isDropped, offered[i]) ? 1 : 0;
        }
        output.accept(
                kind,
                RowPairs.of(side, all.batch(side), rows, all.batch(side.other()), all.positions(side.other()), count));
    }

    private Tile.Chunk withoutExcluded(Tile.Chunk chunk, Side side) {
        boolean[] excluded = matchable.on(side).of(chunk.batch()).excluded();
        int[] rows = kept.on(side).ofLength(chunk.rows());
        int count = 0;
        for (int i = chunk.from(); i < chunk.to(); i++) {
            rows[count] = chunk.positions()[i];
            count += has(excluded, rows[count]) ? 0 : 1;
        }
        return new Tile.Chunk(chunk.batch(), rows, 0, count);
    }

    private RowPairs withoutExcluded(RowPairs pairs) {
        boolean[] leftExcluded = matchable.left().of(pairs.left()).excluded();
        boolean[] rightExcluded = matchable.right().of(pairs.right()).excluded();
        int[] left = kept.left().ofLength(pairs.count());
        int[] right = kept.right().ofLength(pairs.count());
        int count = 0;
        for (int i = 0; i < pairs.count(); i++) {
            left[count] = pairs.leftRows()[i];
            right[count] = pairs.rightRows()[i];
            count += has(leftExcluded, left[count]) || has(rightExcluded, right[count]) ? 0 : 1;
        }
        return new RowPairs(withComputed(pairs, Side.LEFT), left, withComputed(pairs, Side.RIGHT), right, count);
    }

    private Function<Batch, Matchable> matchable(Side side) {
        SideLayout layout = on.layouts().on(side);
        UnaryOperator<Batch> computer = layout.columnComputer(0);
        return batch -> {
            Batch computed = computer.apply(new Batch(
                    batch.rows(), batch.columns().subList(0, layout.scanned().size())));
            return new Matchable(
                    computed,
                    Key.either(
                            layout.key().unmatchable(computed), dropped.on(side).of(batch), batch.rows()));
        };
    }

    /**
     * Returns a function that gives the rows of a batch that fail these conjuncts of its side, or null if there are
     * none.
     */
    private Function<Batch, boolean[]> failing(List<Expression> conjuncts) {
        if (conjuncts.isEmpty()) {
            return batch -> null;
        }
        PairFilter filter = on.filter(conjuncts);
        IntArray scratch = new IntArray();
        return batch -> {
            int[] rows = scratch.ofLength(batch.rows());
            Arrays.setAll(rows, row -> row);
            boolean[] fails = new boolean[batch.rows()];
            Arrays.fill(fails, true);
            for (int i = filter.retain(new RowPairs(batch, rows, batch, rows, batch.rows())) - 1; i >= 0; i--) {
                fails[rows[i]] = false;
            }
            return fails;
        };
    }

    private static boolean has(boolean[] rows, int row) {
        return rows != null && rows[row];
    }

    /** An array that is used again and again. */
    private static final class IntArray {
        private int[] array = {};

        int[] ofLength(int least) {
            array = array.length < least ? new int[least] : array;
            return array;
        }
    }
}
