package io.evenjoin.spark.aggregate

import io.evenjoin.core.batch.Side
import io.evenjoin.spark.rows.Infallible
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types._
import scala.collection.compat._

/**
 * One side of a join, and the grouping columns that its pre-aggregation must keep for the join and
 * the aggregate above it.
 */
private final class JoinSide(
    val side: Side,
    val plan: LogicalPlan,
    isPadded: Boolean,
    conjuncts: Seq[Expression],
    spec: AggregateSpec) {

  private val keys = conjuncts.flatMap(keyIn)
  private val (aggregated, remaining) = spec.aggregates.partition(aggregate => canComputeEarly(aggregate.argument))

  /**
   * The predicates on this side alone. One that can throw must wait for the join, which knows
   * whether a row has a match.
   */
  private val (earlyPredicates, latePredicates) = conjuncts.filter(computes).partition(canComputeEarly)

  /** The inputs of the expressions that are evaluated in or after the join. */
  private val lateInputs =
    (latePredicates ++ spec.groups.filterNot(canComputeEarly) ++ spec.filters ++ remaining.map(_.argument))
      .flatMap(earlyInputs)

  private val kept = (keys ++ earlyPredicates ++ spec.groups.filter(canComputeEarly) ++ lateInputs).distinctBy(_.canonicalized)
  private val own = AggregateSpec(kept, (aggregated :+ BasicAggregate.Rows).distinct)
  private lazy val pushedFurther = if (canPreAggregate) own.pushedDown(plan) else None

  def computes(expression: Expression): Boolean = expression.references.subsetOf(plan.outputSet)

  /** This side's operand, if the conjunct is an equality between the sides. */
  def keyIn(conjunct: Expression): Option[Expression] = conjunct match {
    case Equality(a, b) if a.references.nonEmpty && b.references.nonEmpty && !computes(conjunct) =>
      Seq(a -> b, b -> a).collectFirst {
        case (half, other) if computes(half) && other.references.intersect(plan.outputSet).isEmpty => half
      }
    case _ => None
  }

  /**
   * Whether the expression can be computed before the join, and then be padded with null like any
   * column.
   */
  def canBeColumn(expression: Expression): Boolean =
    canComputeEarly(expression) && (!isPadded || PreAggregatedSide.ofNulls(expression).eval() == null)

  def isDeterminedByKey(value: Expression): Boolean = keys.exists(_.semanticEquals(value)) && survivesGrouping(value)

  def canPreAggregate: Boolean =
    kept.forall(value => RowOrdering.isOrderable(value.dataType)) && lateInputs.forall(survivesGrouping)

  def hasUniqueKeys: Boolean = plan.distinctKeys.exists(_.subsetOf(ExpressionSet(keys)))

  /** Whether pre-aggregation leaves only a few rows for each key. */
  def shrinksToItsKeys: Boolean =
    canPreAggregate && kept.forall(value => value.dataType == BooleanType || keys.exists(_.semanticEquals(value)))

  def canPushFurther: Boolean = pushedFurther.nonEmpty

  def preAggregated: PreAggregatedSide = {
    val merged = pushedFurther.getOrElse(own.rowByRow(plan)).merge(own.aggregates)
    new PreAggregatedSide(plan, merged, kept.zip(merged.groups), aggregated, isPadded)
  }

  /**
   * Below the join, an expression is also evaluated on rows that the join drops, so it must not
   * throw.
   */
  private def canComputeEarly(expression: Expression): Boolean =
    expression.references.nonEmpty && computes(expression) && Infallible(expression)

  private def earlyInputs(expression: Expression): Seq[Expression] =
    if (canComputeEarly(expression)) Seq(expression) else expression.children.flatMap(earlyInputs)

  /**
   * Whether equal values are identical. A group keeps just one, and a later expression could tell
   * -0.0 from 0.0, or 'a' from 'A'.
   */
  private def survivesGrouping(value: Expression): Boolean = value.dataType match {
    case FloatType | DoubleType | _: StructType | _: ArrayType | _: UserDefinedType[_] => false
    case other => SinceSpark40.isBinaryStable(other)
  }
}
