package io.evenjoin.spark.operator;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.StaticCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.types.DataTypes;

/** Picks, among a join's conjuncts, the one or two inequalities between the sides that make its band. */
public final class BandFinder {
    private static final Set<ValueEncoding> ORDERED_AS_LONGS = EnumSet.of(
            ValueEncoding.BYTE, ValueEncoding.SHORT, ValueEncoding.INT, ValueEncoding.LONG, ValueEncoding.DECIMAL);
    private static final Set<ValueEncoding> FLOATING = EnumSet.of(ValueEncoding.FLOAT, ValueEncoding.DOUBLE);

    /**
     * A conjunct {@code lesser < greater}, or {@code <=}. Its {@code values} order as longs just as
     * its operands do.
     */
    record Inequality(Expression conjunct, Side lesser, Both<Expression> values, boolean strict) {}

    private BandFinder() {}

    /** Finds a lower and an upper bound on the same columns, or else the first inequality alone. */
    static List<Inequality> in(List<Expression> conjuncts, Function<Expression, Optional<Side>> sideOf) {
        List<Inequality> all = conjuncts.stream()
                .flatMap(each -> inequality(each, sideOf).stream())
                .toList();
        List<List<Inequality>> windows = new ArrayList<>();
        for (Inequality first : all) {
            all.stream()
                    .filter(second -> second.lesser() != first.lesser() && affinity(first, second) > 0)
                    .forEach(second -> windows.add(List.of(first, second)));
        }
        return windows.stream()
                .max(Comparator.comparingLong(window -> affinity(window.get(0), window.get(1))))
                .orElse(all.stream().limit(1).toList());
    }

    /** A long that sorts as SQL sorts doubles: the two zeros equal, and all NaNs equal and greatest. */
    public static long rank(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static Optional<Inequality> inequality(Expression conjunct, Function<Expression, Optional<Side>> sideOf) {
        boolean ascending = conjunct instanceof LessThan || conjunct instanceof LessThanOrEqual;
        if (!ascending && !(conjunct instanceof GreaterThan || conjunct instanceof GreaterThanOrEqual)) {
            return Optional.empty();
        }
        BinaryComparison comparison = (BinaryComparison) conjunct;
        Expression lesser = ascending ? comparison.left() : comparison.right();
        Expression greater = ascending ? comparison.right() : comparison.left();
        ValueEncoding encoding = ValueEncoding.of(lesser.dataType());
        boolean strict = conjunct instanceof LessThan || conjunct instanceof GreaterThan;
        return sideOf.apply(lesser)
                .filter(side -> sideOf.apply(greater).equals(Optional.of(side.other())))
                .filter(side -> lesser.dataType().equals(greater.dataType()))
                .filter(side -> ORDERED_AS_LONGS.contains(encoding) || FLOATING.contains(encoding))
                .map(side -> new Inequality(
                        conjunct, side, Both.of(each -> ranked(each == side ? lesser : greater)), strict));
    }

    /** Scores how likely two bounds are to delimit the same range. */
    private static long affinity(Inequality a, Inequality b) {
        long sharedColumns = Stream.of(Side.values())
                .filter(side -> a.values()
                        .on(side)
                        .references()
                        .equals(b.values().on(side).references()))
                .count();
        boolean sameType = ((BinaryComparison) a.conjunct())
                .left()
                .dataType()
                .equals(((BinaryComparison) b.conjunct()).left().dataType());
        return 2 * sharedColumns + (sameType ? 1 : 0);
    }

    private static Expression ranked(Expression value) {
        if (!FLOATING.contains(ValueEncoding.of(value.dataType()))) {
            return value;
        }
        return StaticCall.of(
                BandFinder.class, "rank", DataTypes.LongType, Expressions.cast(value, DataTypes.DoubleType));
    }
}
