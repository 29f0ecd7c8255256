package io.evenjoin.spark.aggregate

import io.evenjoin.spark.operator.Infallible
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * A side's summary, as the join and what follows see it. Padding stands for one row of nulls, of which an expression
 * such as `coalesce(bid, 0)` is not null; so wherever the summary is padded, that is computed anew.
 *
 * @param kept each expression of the original side that the summary is grouped by, and its column there
 */
private final class PreAggregatedSide(
    val original: LogicalPlan,
    summary: Summary,
    kept: Seq[(Expression, Attribute)],
    measured: Seq[Measure],
    isPadded: Boolean) {

  import PreAggregatedSide.ofNulls

  private val count = summary.states(Measure.Rows).head

  def plan: LogicalPlan = summary.plan

  /** How many rows one of its rows stands for. */
  def rows: Expression = unlessPadded(count, Literal(1L))

  def has(measure: Measure): Boolean = measured.contains(measure)

  def stateOf(measure: Measure): Seq[Expression] =
    summary.states(measure).zip(measure.map(ofNulls).ofOneRow).map((unlessPadded _).tupled)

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
