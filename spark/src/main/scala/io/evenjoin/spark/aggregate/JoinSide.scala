package io.evenjoin.spark.aggregate

import io.evenjoin.core.batch.Side
import io.evenjoin.spark.operator.Infallible
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.types._

/** One side of a join, and what a summary of it must keep so that a question can still be answered. */
private final class JoinSide(
    val side: Side,
    val plan: LogicalPlan,
    isPadded: Boolean,
    conjuncts: Seq[Expression],
    question: AggregateSpec) {

  private val keys = conjuncts.flatMap(keyIn)
  private val (measured, unmeasured) = question.measures.partition(measure => canComputeEarly(measure.argument))

  /** The conditions on this side alone. One that can fail must wait for the join, which knows if a row has a partner. */
  private val (earlyTests, lateTests) = conjuncts.filter(computes).partition(canComputeEarly)

  /** What expressions in and after the join are computed from. */
  private val ingredients =
    (lateTests ++ question.groups.filterNot(canComputeEarly) ++ question.filters ++ unmeasured.map(_.argument))
      .flatMap(earlyParts)

  private val kept = (keys ++ earlyTests ++ question.groups.filter(canComputeEarly) ++ ingredients).distinctBy(_.canonicalized)
  private val own = AggregateSpec(kept, (measured :+ Measure.Rows).distinct, isOfSide = true)
  private lazy val deepParts = if (canBeSummarised) own.withoutProducts(plan) else None

  def computes(expression: Expression): Boolean = expression.references.subsetOf(plan.outputSet)

  /** This side's half of an equality between the sides. */
  def keyIn(conjunct: Expression): Option[Expression] = conjunct match {
    case Equality(a, b) if a.references.nonEmpty && b.references.nonEmpty && !computes(conjunct) =>
      Seq(a -> b, b -> a).collectFirst {
        case (half, other) if computes(half) && other.references.intersect(plan.outputSet).isEmpty => half
      }
    case _ => None
  }

  /** Whether it can be computed before the join, and then be padded like any column. */
  def canBeColumn(expression: Expression): Boolean =
    canComputeEarly(expression) && (!isPadded || PreAggregatedSide.ofNulls(expression).eval() == null)

  def isSameForKey(value: Expression): Boolean = keys.exists(_.semanticEquals(value)) && survivesGrouping(value)

  def canBeSummarised: Boolean =
    kept.forall(value => RowOrdering.isOrderable(value.dataType)) && ingredients.forall(survivesGrouping)

  def hasUniqueKeys: Boolean = plan.distinctKeys.exists(_.subsetOf(ExpressionSet(keys)))

  /** Whether its summary has only a few rows a key. */
  def shrinksToItsKeys: Boolean =
    canBeSummarised && kept.forall(value => value.dataType == BooleanType || keys.exists(_.semanticEquals(value)))

  def hidesProduct: Boolean = deepParts.nonEmpty

  def summarised: PreAggregatedSide = {
    val summary = deepParts.getOrElse(own.rowByRow(plan)).total(own.measures)
    new PreAggregatedSide(plan, summary, kept.zip(summary.groups), measured, isPadded)
  }

  /** Before the join, it would also be computed for rows that the join drops. */
  private def canComputeEarly(expression: Expression): Boolean =
    expression.references.nonEmpty && computes(expression) && Infallible(expression)

  private def earlyParts(expression: Expression): Seq[Expression] =
    if (canComputeEarly(expression)) Seq(expression) else expression.children.flatMap(earlyParts)

  /** A group keeps one of its equal values, and a later expression could tell -0.0 from 0.0, or 'a' from 'A'. */
  private def survivesGrouping(value: Expression): Boolean = value.dataType match {
    case FloatType | DoubleType | _: StructType | _: ArrayType | _: UserDefinedType[_] => false
    case other => UnsafeRowUtils.isBinaryStable(other)
  }
}
