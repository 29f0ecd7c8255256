package io.evenjoin.spark.operator;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.operator.BandFinder.Inequality;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.CollationKey;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.optimizer.NormalizeFloatingNumbers$;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/**
 * Sorts the conjuncts of an ON clause into keys, conditions on one side, the band, and the rest.
 *
 * <p>The conditions on one side become one more key part: true where they hold, and null where they do not. A row that
 * fails them thus goes the way of any null key, to padding or to nowhere, before any pairing.
 */
public final class OnClause {
    private final Both<List<Attribute>> inputs;
    private final Both<List<Expression>> keyParts = Both.of(side -> new ArrayList<>());
    private final List<Boolean> nullsEqual = new ArrayList<>();
    private final Both<List<Expression>> oneSided = Both.of(side -> new ArrayList<>());
    private final List<Expression> residual = new ArrayList<>();

    public OnClause(Expression condition, Both<List<Attribute>> inputs) {
        this.inputs = inputs;
        add(condition);
    }

    public boolean hasKeys() {
        return !nullsEqual.isEmpty();
    }

    public Operands operands(JoinType type) {
        Both<List<Expression>> parts = keyParts.map(ArrayList::new);
        List<Boolean> partNullsEqual = new ArrayList<>(nullsEqual);
        // The optimizer may fold every equality away, as in ON a = b AND false; one constant key then stands in.
        if (!hasKeys() || !oneSided.left().isEmpty() || !oneSided.right().isEmpty()) {
            parts.left().add(trueOrNull(oneSided.left()));
            parts.right().add(trueOrNull(oneSided.right()));
            partNullsEqual.add(false);
        }
        List<Inequality> band = BandFinder.in(residual, this::sideOf);
        Both<SideLayout> layouts = Both.of(side -> SideLayout.of(
                inputs.on(side),
                parts.on(side),
                partNullsEqual,
                nullsEqual.size(),
                band.stream().map(bound -> bound.values().on(side)).toList()));
        List<Expression> rest = new ArrayList<>(residual);
        band.forEach(bound -> rest.remove(bound.conjunct()));
        return new Operands(
                type,
                layouts,
                new Band(band.stream().map(bound -> locate(bound, layouts)).toList()),
                rest);
    }

    private static Band.Bound locate(Inequality bound, Both<SideLayout> layouts) {
        return new Band.Bound(
                bound.lesser(),
                Both.of(side -> SideLayout.indexOf(
                        bound.values().on(side), layouts.on(side).columns())),
                bound.strict());
    }

    private void add(Expression conjunct) {
        if (conjunct instanceof And and) {
            add(and.left());
            add(and.right());
        } else if (!addKey(conjunct)) {
            sideOf(conjunct).map(oneSided::on).orElse(residual).add(conjunct);
        }
    }

    private boolean addKey(Expression conjunct) {
        if (!(conjunct instanceof EqualTo || conjunct instanceof EqualNullSafe)) {
            return false;
        }
        Expression first = ((BinaryComparison) conjunct).left();
        Expression second = ((BinaryComparison) conjunct).right();
        Optional<Side> side = sideOf(first);
        if (sideOf(conjunct).isPresent()
                || side.isEmpty()
                || !sideOf(second).equals(side.map(Side::other))
                || !DataType.equalsStructurally(first.dataType(), second.dataType(), true)) {
            return false;
        }
        keyParts.on(side.get()).add(comparableByBits(first));
        keyParts.on(side.get().other()).add(comparableByBits(second));
        nullsEqual.add(conjunct instanceof EqualNullSafe);
        return true;
    }

    /** The side that can compute this alone. A constant belongs to the left. */
    private Optional<Side> sideOf(Expression expression) {
        List<Attribute> references = Expressions.list(expression.references().toSeq());
        for (Side side : Side.values()) {
            if (references.stream().allMatch(column -> SideLayout.indexOf(column, inputs.on(side)) >= 0)) {
                return Optional.of(side);
            }
        }
        return Optional.empty();
    }

    /** All NaNs are equal in SQL, as are the two zeros, and strings that their collation says are. */
    private static Expression comparableByBits(Expression key) {
        return CollationKey.injectCollationKey(NormalizeFloatingNumbers$.MODULE$.normalize(key));
    }

    private static Expression trueOrNull(List<Expression> conjuncts) {
        Literal yes = new Literal(true, DataTypes.BooleanType);
        return conjuncts.stream()
                .reduce(And::new)
                .<Expression>map(all -> new If(all, yes, new Literal(null, DataTypes.BooleanType)))
                .orElse(yes);
    }
}
