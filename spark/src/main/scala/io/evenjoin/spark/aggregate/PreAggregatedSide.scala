package io.evenjoin.spark.aggregate

import io.evenjoin.spark.rows.Infallible
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * A pre-aggregated side, as the join and the operators above see it. An outer join's padding counts
 * as one row of nulls, on which an expression such as `coalesce(bid, 0)` is not null; so such
 * expressions are computed again for padded rows.
 *
 * @param kept each expression of the original side that it is grouped by, and its column in the
 *   result
 */
private final class PreAggregatedSide(
    val original: LogicalPlan,
    merged: MergedResult,
    kept: Seq[(Expression, Attribute)],
    aggregated: Seq[BasicAggregate],
    isPadded: Boolean) {

  import PreAggregatedSide.ofNulls

  private val count = merged.buffers(BasicAggregate.Rows).head

  def plan: LogicalPlan = merged.plan

  /** How many original rows one of its rows represents. */
  def rows: Expression = unlessPadded(count, Literal(1L))

  def has(aggregate: BasicAggregate): Boolean = aggregated.contains(aggregate)

  def bufferOf(aggregate: BasicAggregate): Seq[Expression] =
    merged.buffers(aggregate).zip(aggregate.map(ofNulls).initialBuffer).map((unlessPadded _).tupled)

  def inCondition(condition: Expression): Expression = replace(condition, kept)((_, column) => column)

  def afterJoin(expression: Expression): Expression =
    replace(expression, kept.filter { case (value, _) => Infallible(value) })((value, column) => unlessPadded(column, ofNulls(value)))

  private def replace(expression: Expression, columns: Seq[(Expression, Attribute)])(
      by: (Expression, Attribute) => Expression): Expression =
    columns
      .collectFirst { case (value, column) if value.semanticEquals(expression) => by(value, column) }
      .getOrElse(expression.mapChildren(replace(_, columns)(by)))

  private def unlessPadded(column: Attribute, ofPadding: Expression): Expression =
    if (isPadded) If(IsNull(count.withNullability(true)), ofPadding, column) else column
}

private object PreAggregatedSide {
  def ofNulls(expression: Expression): Expression =
    expression.transformUp { case column: Attribute => Literal(null, column.dataType) }
}
