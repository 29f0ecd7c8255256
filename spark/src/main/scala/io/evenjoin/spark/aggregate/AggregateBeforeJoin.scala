package io.evenjoin.spark.aggregate

import io.evenjoin.spark.evidence.ShuffleSizes
import io.evenjoin.spark.packed.PackedRelation
import io.evenjoin.spark.plan.{ComparedSums, TagSharedSides, WholeStatements}
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, RowOrdering, SessionWindow, SubqueryExpression}
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count}
import org.apache.spark.sql.catalyst.optimizer.DecimalAggregates
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, DomainJoin, Filter, Join, LogicalPlan, Project, Subquery}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, OUTER_REFERENCE, PLAN_EXPRESSION}
import org.apache.spark.sql.execution.datasources.LogicalRelation

/**
 * Eager aggregation: an optimizer rule that computes COUNT, SUM, AVG, MIN and MAX over a join with a
 * large product, or a packed result, without producing the joined rows. The arguments of COUNT(DISTINCT) become further
 * grouping columns until the merge. Any other aggregate is left as it is.
 *
 * {{{
 *   aggregate functions
 *     | FinalProjection.of           decomposes each into basic aggregates
 *   AggregateSpec
 *     | pushedDown                   aggregates below or inside the join
 *   PartialResult                    weighted aggregation buffers
 *     | merge                        one row for each group
 *   MergedResult
 *     | FinalProjection.apply        evaluates the original functions
 *   result
 * }}}
 */
object AggregateBeforeJoin extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    // Spark turns it into a join of the outer query, and may then drop or filter parts of it. Our nodes would prevent that.
    case subquery: Subquery if subquery.correlated => plan
    // Only the main query shows whether a sum of doubles is compared with another use of itself, and must not be split.
    case _: Subquery => rewrite(plan, isUnshared, !addsDoubles(_))
    case _ => rewrite(withSumsOfSubqueries(plan), if (plan.subqueriesAll.exists(TagSharedSides.mayDiffer)) isUnshared else isJoinOrPacked)
  }

  /** A subquery and its main query may share a side that differs, which shows only when both are optimized. It must stay as it is. */
  private def isUnshared(source: LogicalPlan): Boolean = isJoinOrPacked(source) && !TagSharedSides.mayDiffer(source)

  private def addsDoubles(aggregate: Aggregate): Boolean = aggregate.aggregateExpressions.exists(_.exists {
    case call: AggregateExpression => ComparedSums.addsDoubles(call.aggregateFunction)
    case _ => false
  })

  private def withSumsOfSubqueries(plan: LogicalPlan): LogicalPlan = plan.transformAllExpressionsWithPruning(_.containsPattern(PLAN_EXPRESSION)) {
    case subquery: SubqueryExpression =>
      val inner = withSumsOfSubqueries(subquery.plan)
      subquery.withNewPlan(if (subquery.isCorrelated) inner else rewrite(inner, isUnshared, addsDoubles))
  }

  /** The same rule under adaptive execution, for a join whose product only Spark's shuffle of its sides has shown. */
  object AfterShuffle extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = rewrite(plan, isShuffledJoin)

    private def isShuffledJoin(plan: LogicalPlan): Boolean = plan match {
      case join: Join => join.children.forall(ShuffleSizes.stageOf(_).nonEmpty)
      case _ => false
    }
  }

  /** Whether the node is of the one kind that this rule adds to Spark's. */
  def hasMade(node: LogicalPlan): Boolean = node.isInstanceOf[PartialAggregation]

  private def isJoinOrPacked(plan: LogicalPlan): Boolean = plan match {
    case _: Join => true
    case table: LogicalRelation => table.relation.isInstanceOf[PackedRelation]
    case _ => false
  }

  private def sourceOf(plan: LogicalPlan): LogicalPlan = plan match {
    case _: Project | _: Filter => sourceOf(plan.children.head)
    case source => source
  }

  private def rewrite(plan: LogicalPlan, isOver: LogicalPlan => Boolean, isDue: Aggregate => Boolean = _ => true): LogicalPlan =
    plan.transformUpWithPruning(_.containsPattern(AGGREGATE)) {
      case aggregate: Aggregate if isDue(aggregate) && isOver(sourceOf(aggregate.child)) && isPlain(aggregate) && !isCorrelated(aggregate) =>
        // Spark sums and averages short decimals as longs and doubles. Apply that rule first, to
        // round as Spark does.
        rewritten(DecimalAggregates(aggregate).asInstanceOf[Aggregate]).getOrElse(aggregate)
    }

  /**
   * Excludes streams and session windows. Grouping by one merges overlapping windows, which only
   * the column's metadata shows.
   */
  private def isPlain(aggregate: Aggregate): Boolean =
    !aggregate.isStreaming && aggregate.expressions.forall(AggregateSpec.canMove) &&
      !aggregate.groupingExpressions.flatMap(_.references).exists(_.metadata.contains(SessionWindow.marker))

  /**
   * A correlated subquery is not yet decorrelated, and Spark could not follow its outer references
   * through our nodes.
   */
  private def isCorrelated(plan: LogicalPlan): Boolean =
    plan.containsPattern(OUTER_REFERENCE) || plan.exists(_.isInstanceOf[DomainJoin])

  private def isDistinctCount(call: AggregateExpression): Boolean =
    call.isDistinct && call.aggregateFunction.isInstanceOf[Count] && call.filter.isEmpty && WholeStatements.doesLessAfterJoin &&
      call.aggregateFunction.children.forall(value => !value.foldable && RowOrdering.isOrderable(value.dataType))

  private def rewritten(aggregate: Aggregate): Option[LogicalPlan] = {
    val (distinctCounts, calls) =
      aggregate.aggregateExpressions.flatMap(_.collect { case call: AggregateExpression => call }).distinct.partition(isDistinctCount)
    val (groups, counted) = (aggregate.groupingExpressions, distinctCounts.flatMap(_.aggregateFunction.children).distinct)
    val projections = calls.flatMap(call => FinalProjection.of(call).map(call -> _)).toMap
    val spec = AggregateSpec(groups ++ counted, calls.flatMap(projections.get).flatMap(_.aggregates).distinct)
    val partial = if (projections.size == calls.size) spec.pushedDown(aggregate.child) else None
    partial.map { rows =>
      val (by, values) = rows.groups.splitAt(groups.size)
      val counts = distinctCounts.map { call =>
        Alias(Count(call.aggregateFunction.children.map(each => values(counted.indexOf(each)))).toAggregateExpression(isDistinct = true), "distinct")()
      }
      val merged = rows.merge(spec.aggregates, by, counts)
      def value(expression: Expression): Expression = expression match {
        case call: AggregateExpression if distinctCounts.contains(call) => counts(distinctCounts.indexOf(call)).toAttribute
        case call: AggregateExpression => projections(call)(merged.buffers)
        case _ =>
          val group = groups.indexWhere(_.semanticEquals(expression))
          if (group >= 0 && !expression.foldable) merged.groups(group) else expression.mapChildren(value)
      }
      val columns = aggregate.aggregateExpressions.map {
        case alias: Alias => alias.mapChildren(value).asInstanceOf[Alias]
        case column => Alias(value(column), column.name)(column.exprId, column.qualifier, Some(column.metadata))
      }
      Project(columns, merged.plan)
    }
  }
}
