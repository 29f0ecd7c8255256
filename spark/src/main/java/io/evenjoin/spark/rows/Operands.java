package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.util.LongAccumulator;

/**
 * All that a task needs to know of the SQL join.
 *
 * @param residual the conjuncts that are evaluated on pairs
 * @param pairErrors counts the residual's errors in a semi or anti join, where a later match makes an error moot
 */
public record Operands(
        JoinType type, Both<SideLayout> layouts, Band band, List<Expression> residual, LongAccumulator pairErrors)
        implements Serializable {
    public JoinSpec spec(Tuning tuning, Packing packing, KeyHash hash) {
        return new JoinSpec(
                type,
                layouts.map(SideLayout::columnTypes),
                layouts.map(SideLayout::key),
                band,
                !residual.isEmpty(),
                tuning,
                packing,
                hash);
    }

    /** Whether there is a condition, and no window keeps it from being tested on every pair of a key. */
    public boolean testsEveryPair() {
        return !residual.isEmpty() && !band.narrows();
    }

    /** The columns of a side's batches that decide which rows are partners. */
    public List<Integer> testedColumns(Side side) {
        SideLayout layout = layouts.on(side);
        Set<Integer> tested = new TreeSet<>(SideLayout.readBy(residual, layout.scanned()));
        IntStream.range(layout.scanned().size(), layout.columns().size()).forEach(tested::add);
        layout.key().parts().forEach(part -> tested.add(part.column()));
        tested.addAll(layout.key().required());
        band.bounds().forEach(bound -> tested.add(bound.columns().on(side)));
        if (side == Side.RIGHT) {
            band.ties().parts().forEach(part -> tested.add(part.column()));
        }
        return List.copyOf(tested);
    }

    /** Compiles the residual condition. For use in one task. */
    public PairFilter filter() {
        return filter(residual);
    }

    /** Compiles any conjuncts over the sides' scanned columns. For use in one task. */
    public PairFilter filter(List<Expression> conjuncts) {
        return conjuncts.stream().reduce(And::new).map(this::filter).orElse(RowPairs::count);
    }

    private PairFilter filter(Expression condition) {
        Supplier<PairFilter> oneByOne = () -> new ConditionFilter(predicate(condition), condition, layouts);
        return PairLoop.of(List.of(condition), layouts.map(SideLayout::scanned))
                .<PairFilter>map(loop -> type.emitsPairs() ? loop::retain : new LoopUntilError(loop, oneByOne.get()))
                .orElseGet(oneByOne);
    }

    private Predicate<InternalRow> predicate(Expression condition) {
        Predicate<InternalRow> plain = Expressions.predicate(
                Expressions.bind(condition, SideLayout.sideBySide(layouts)), TaskContext.getPartitionId())::eval;
        return type.emitsPairs() ? plain : new FalseOnError(plain, pairErrors);
    }
}
