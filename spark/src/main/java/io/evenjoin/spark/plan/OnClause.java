package io.evenjoin.spark.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.TieOrder;
import io.evenjoin.spark.band.AsOf;
import io.evenjoin.spark.band.BandFinder;
import io.evenjoin.spark.band.Inequality;
import io.evenjoin.spark.band.Sides;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Infallible;
import io.evenjoin.spark.rows.NullOnError;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.spark.shim.SinceSpark40;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.util.LongAccumulator;
import scala.Option;

/**
 * Splits the conjuncts of a join condition into equi-join keys, one-sided predicates, the band, and
 * the residual condition.
 *
 * <p>The one-sided predicates become one more key column: true where they hold, and null where they
 * do not. A row that fails them is thus padded or dropped like any null key, before any pairing. So
 * is a row on which they or the band's operands throw, and {@link ErrorCheck} later decides whether
 * Spark would have raised that error. A UDF is called only on pairs, as in Spark: it may fail once
 * and not the next time, so its errors cannot be checked later.
 */
public final class OnClause {
    private static final Literal TRUE = Literal.TrueLiteral();

    private final Both<List<Attribute>> inputs;
    private final Sides sides;
    private final Both<List<Expression>> keyParts = Both.of(side -> new ArrayList<>());
    private final List<Boolean> nullsEqual = new ArrayList<>();
    private final Both<List<Expression>> oneSided = Both.of(side -> new ArrayList<>());

    private final List<Expression> predicates = new ArrayList<>();

    private Optional<AsOf> asOf = Optional.empty();

    public OnClause(Expression condition, Both<List<Attribute>> inputs) {
        this.inputs = inputs;
        sides = Sides.ofColumns(inputs);
        add(condition);
    }

    /** Splits a condition on the two sides of a logical join. */
    public static OnClause of(Join join, Expression condition) {
        return new OnClause(
                condition,
                Both.of(side ->
                        Expressions.list(side.of(join.left(), join.right()).output())));
    }

    public boolean hasKeys() {
        return !nullsEqual.isEmpty();
    }

    /** Every conjunct that is not a key, in the order written. */
    public List<Expression> predicates() {
        return predicates;
    }

    public boolean isAsOf() {
        return asOf.isPresent();
    }

    boolean hasBand() {
        return !bands().candidates().get(0).isEmpty();
    }

    /** Whether it has a two-sided predicate but no band and no other windows, so that each pair of a key must be tested. */
    public boolean testsEveryPair() {
        BandFinder bands = bands();
        return bands.candidates().get(0).isEmpty()
                && !bands.residual(List.of()).isEmpty()
                && bands.alternatives(List.of()).isEmpty();
    }

    /**
     * Whether it has keys, and otherwise only one-sided predicates and a single candidate band, so that the residual at
     * most settles its ties.
     */
    public boolean isKeysAndBand() {
        BandFinder bands = bands();
        List<Inequality> band = bands.candidates().get(0);
        return hasKeys()
                && bands.candidates().size() == 1
                && (bands.residual(band).isEmpty() || bands.rejects(band) == Band.Rejects.TIES);
    }

    /** Whether it asks more than equal keys. */
    boolean hasPredicates() {
        return !predicates.isEmpty();
    }

    public boolean keyCanFail(Side side) {
        return !keyParts.on(side).stream().allMatch(Infallible::apply);
    }

    /** Whether a conjunct other than the keys can throw. */
    public boolean canFail() {
        return !predicates.stream().allMatch(Infallible::apply);
    }

    /** Whether a conjunct other than the keys throws on some everyday values. */
    boolean refusesValues() {
        return predicates.stream().anyMatch(Infallible::refusesValues);
    }

    /** Whether a conjunct other than the keys calls a UDF. */
    boolean callsUdf() {
        return predicates.stream().anyMatch(Expressions::callsUdf);
    }

    /**
     * The join's operands. {@code errors} count each side's rows that throw; the left one also
     * counts the pairs of a semi or anti join.
     */
    public Operands operands(JoinType type, Both<LongAccumulator> errors) {
        return operands(type, errors, bands().candidates().get(0), 1);
    }

    /**
     * The same with one of the {@link #bands}.
     *
     * @param keptShare see {@link Band}
     */
    public Operands operands(JoinType type, Both<LongAccumulator> errors, List<Inequality> band, double keptShare) {
        Both<SideLayout> ofBand = layouts(band, errors);
        Optional<Expression> exact = asOf.filter(any -> band.get(0).mayTie())
                .map(marker -> withoutErrors(marker.rightValue(band.get(0)), Side.RIGHT, errors));
        List<List<Inequality>> alternatives = bands().alternatives(band);
        Both<SideLayout> layouts = Both.of(side -> ofBand.on(side)
                .with(Stream.concat(
                                exact.filter(any -> side == Side.RIGHT).stream(),
                                alternatives.stream()
                                        .flatMap(List::stream)
                                        .map(bound -> bound.values().on(side)))
                        .toList()));
        List<List<Band.Bound>> windows = alternatives.stream()
                .map(window ->
                        window.stream().map(bound -> find(bound, layouts)).toList())
                .toList();
        TieOrder ties = asOf.map(marker -> marker.tieOrder(layouts.right(), band.get(0), exact))
                .orElse(Band.NONE.ties());
        return new Operands(
                type,
                layouts,
                new Band(bounds(band, layouts), isAsOf(), ties, bands().rejects(band), windows, keptShare),
                bands().residual(band),
                errors.left());
    }

    private static Band.Bound find(Inequality bound, Both<SideLayout> layouts) {
        return new Band.Bound(
                bound.lesser(),
                Both.of(side -> SideLayout.indexOf(
                        bound.values().on(side), layouts.on(side).columns())),
                bound.strict());
    }

    public BandFinder bands() {
        List<Expression> ofPairs = new ArrayList<>(predicates);
        ofPairs.removeIf(predicate ->
                oneSided.left().contains(predicate) || oneSided.right().contains(predicate));
        return new BandFinder(ofPairs, asOf.map(AsOf::inequality), sides);
    }

    /** The sides' layouts. The operands of these inequalities become the key's required columns, in order. */
    public Both<SideLayout> layouts(List<Inequality> inequalities, Both<LongAccumulator> errors) {
        boolean hasOneSided = !oneSided.left().isEmpty() || !oneSided.right().isEmpty();
        return Both.of(side -> layout(
                side,
                hasOneSided ? Optional.of(guarded(TRUE, side, errors)) : Optional.empty(),
                inequalities.stream()
                        .map(bound -> bound.values().on(side))
                        .map(value -> withoutErrors(value, side, errors))
                        .toList()));
    }

    private Expression withoutErrors(Expression value, Side side, Both<LongAccumulator> errors) {
        return Infallible.apply(value) ? value : guarded(value, side, errors);
    }

    /** The inequalities from which these layouts were made, as bounds on their columns. */
    public static List<Band.Bound> bounds(List<Inequality> inequalities, Both<SideLayout> layouts) {
        return IntStream.range(0, inequalities.size())
                .mapToObj(i -> new Band.Bound(
                        inequalities.get(i).lesser(),
                        layouts.map(layout -> layout.key().required().get(i)),
                        inequalities.get(i).strict()))
                .toList();
    }

    /**
     * An inner join that evaluates what Spark's does: the keys on rows, and all else on pairs, in the clause's order.
     */
    public Operands asWritten(LongAccumulator errors) {
        return new Operands(
                JoinType.INNER,
                Both.of(side -> layout(side, Optional.empty(), List.of())),
                Band.NONE,
                predicates,
                errors);
    }

    private SideLayout layout(Side side, Optional<Expression> extraPart, List<Expression> required) {
        List<Expression> parts = new ArrayList<>(keyParts.on(side));
        List<Boolean> partNullsEqual = new ArrayList<>(nullsEqual);
        // The optimizer may remove every equality, as in ON a = b AND false. The key is then a
        // constant.
        if (extraPart.isPresent() || !hasKeys()) {
            parts.add(extraPart.orElse(TRUE));
            partNullsEqual.add(false);
        }
        return SideLayout.of(inputs.on(side), parts, partNullsEqual, nullsEqual.size(), required);
    }

    /**
     * The value where the side's own predicates hold, and null where they do not or where anything
     * throws.
     */
    private Expression guarded(Expression value, Side side, Both<LongAccumulator> errors) {
        Expression guarded = oneSided.on(side).stream()
                .reduce(And::new)
                .<Expression>map(all -> new If(all, value, new Literal(null, value.dataType())))
                .orElse(value);
        return Infallible.apply(guarded) ? guarded : new NullOnError(guarded, Option.apply(errors.on(side)));
    }

    private void add(Expression conjunct) {
        if (conjunct instanceof And and) {
            add(and.left());
            add(and.right());
        } else if (conjunct instanceof AsOf marker) {
            asOf = Optional.of(marker);
            predicates.add(marker.inequality());
        } else if (!(conjunct instanceof ConditionMarker) && !addKey(conjunct)) {
            predicates.add(conjunct);
            sideOf(conjunct)
                    .filter(side -> !Expressions.callsUdf(conjunct))
                    .ifPresent(side -> oneSided.on(side).add(conjunct));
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

    private Optional<Side> sideOf(Expression expression) {
        return Optional.ofNullable(sides.of(expression).getOrElse(() -> null));
    }

    /**
     * Normalises a key so that equal values have equal bits: all NaNs, the two zeros, and strings
     * that their collation calls equal.
     */
    private static Expression comparableByBits(Expression key) {
        return SinceSpark40.collationKey(CatalystRules.normalizeFloats(key));
    }
}
