package io.evenjoin.spark.aggregate

import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, SessionWindow}
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.optimizer.DecimalAggregates
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, DomainJoin, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, OUTER_REFERENCE}

/**
 * Computes COUNT, SUM, AVG, MIN and MAX over a large join or a packed result without making its pairs. Any other
 * aggregate is left as it is.
 *
 * {{{
 *   aggregates --FinalProjection--> Measures --AggregateSpec--> PartialResult, each for many rows --> Summary --FinalProjection--> their values
 * }}}
 */
object AggregateBeforeJoin extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUpWithPruning(_.containsPattern(AGGREGATE)) {
    case aggregate: Aggregate if isPlain(aggregate) && !isCorrelated(aggregate) =>
      // Spark sums and averages short decimals as longs and doubles. To round as it does, start from the same.
      rewritten(DecimalAggregates(aggregate).asInstanceOf[Aggregate]).getOrElse(aggregate)
  }

  /** Grouping by a session window merges the windows that overlap, and only a mark on the column says so. */
  private def isPlain(aggregate: Aggregate): Boolean =
    !aggregate.isStreaming && aggregate.expressions.forall(AggregateSpec.canMove) &&
      !aggregate.groupingExpressions.flatMap(_.references).exists(_.metadata.contains(SessionWindow.marker))

  /** Spark has yet to tie such a subquery to its outer query, and could not follow its columns through our nodes. */
  private def isCorrelated(plan: LogicalPlan): Boolean =
    plan.containsPattern(OUTER_REFERENCE) || plan.exists(_.isInstanceOf[DomainJoin])

  private def rewritten(aggregate: Aggregate): Option[LogicalPlan] = {
    val calls = aggregate.aggregateExpressions.flatMap(_.collect { case call: AggregateExpression => call }).distinct
    val readouts = calls.flatMap(call => FinalProjection.of(call).map(call -> _)).toMap
    val question = AggregateSpec(aggregate.groupingExpressions, calls.flatMap(readouts.get).flatMap(_.measures).distinct)
    val parts = if (readouts.size == calls.size) question.withoutProducts(aggregate.child) else None
    parts.map(_.total(question.measures)).map { summary =>
      def value(expression: Expression): Expression = expression match {
        case call: AggregateExpression => readouts(call)(summary.states)
        case _ =>
          val group = question.groups.indexWhere(_.semanticEquals(expression))
          if (group >= 0 && !expression.foldable) summary.groups(group) else expression.mapChildren(value)
      }
      val columns = aggregate.aggregateExpressions.map {
        case alias: Alias => alias.mapChildren(value).asInstanceOf[Alias]
        case column => Alias(value(column), column.name)(column.exprId, column.qualifier, Some(column.metadata))
      }
      Project(columns, summary.plan)
    }
  }
}
