package io.evenjoin.spark.operator

import io.evenjoin.spark.input.{MapOutputsExec, SharedSideExec}
import io.evenjoin.spark.plan.TagOrderedFetches
import org.apache.spark.sql.catalyst.expressions.{Ascending, Attribute, RowNumber, RowOrdering, SortOrder, XxHash64}
import org.apache.spark.sql.catalyst.expressions.aggregate.{DeclarativeAggregate, Final, First, Last, MaxMinBy}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, FilterExec, ProjectExec, SortExec, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.types.DoubleType

/**
 * Makes a side that sums doubles or picks one row of each group come out the same in a rerun.
 *
 * Each map task sends one partial result for a group, and Spark combines these as they arrive. After a lost executor
 * they arrive in another order, and the query would nearly always end in `NOT_REPEATABLE`. So we order them by their
 * content, which is one of the orders that a cluster might have given anyway. This only makes the error rarer: a rerun
 * is compared in every byte all the same.
 *
 * {{{
 *   shuffle --> sort by a hash of the partial results --> hash aggregate ----------------------+--> join
 *   shuffle --> Spark's sort, with its ties broken -----> sort aggregate, or row_number() = 1 -+
 * }}}
 *
 * If Spark has already shuffled such a side for the join, it combined the partial results in no order. We leave that
 * shuffle unread, and combine them again.
 */
object OrderPartialResults extends ColumnarRule with AdaptiveSparkPlanHelper {

  /** Only a columnar rule sees the final plan both with adaptive execution and without. */
  override def preColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    // A sum that the query compares with another computation of itself must round as that one does.
    case join: EvenJoinExec if !join.condition.references.exists(isDouble) => join.mapChildren(ordered)
  }

  private def ordered(side: SparkPlan): SparkPlan = side match {
    // Its other use would not be sorted. Both get their order from FetchInOrder.
    case _ if TagOrderedFetches.isTagged(side).contains(true) => side
    case _: ProjectExec | _: WindowExec | _: UnionExec | _: SharedSideExec => side.mapChildren(ordered)
    case shuffled: MapOutputsExec => Some(ordered(shuffled.mapTasks)).filterNot(_.fastEquals(shuffled.mapTasks)).getOrElse(side)
    case filter: FilterExec if !filter.references.exists(isDouble) => side.mapChildren(ordered)
    case aggregate: HashAggregateExec if gains(aggregate) =>
      side.mapChildren(SortExec(Seq(SortOrder(new XxHash64(partialResults(aggregate)), Ascending)), global = false, _))
    case aggregate: SortAggregateExec if gains(aggregate) => side.mapChildren(breakTies)
    case WindowGroupLimitExec(_, _, _: RowNumber, 1, _, sort: SortExec) if mayPickOtherRow(sort) => side.mapChildren(breakTies)
    case _ => side
  }

  private def gains(aggregate: BaseAggregateExec): Boolean = {
    val functions = aggregate.aggregateExpressions.map(_.aggregateFunction)
    val picks = functions.exists {
      case _: First | _: Last | _: MaxMinBy => true
      case _ => false
    }
    aggregate.groupingExpressions.nonEmpty &&
    aggregate.aggregateExpressions.forall(_.mode == Final) &&
    functions.forall(_.isInstanceOf[DeclarativeAggregate]) &&
    (if (picks) mayPickOtherRow(aggregate) else partialResults(aggregate).exists(isDouble))
  }

  /**
   * Whether we may pick another row of a group than Spark would. Not under a local master, where Spark's choice is
   * repeatable and no executor can be lost; nor after an ORDER BY, where users expect the first row in that order.
   */
  private def mayPickOtherRow(plan: SparkPlan): Boolean =
    !plan.session.sparkContext.isLocal && collectFirst(plan) { case sort: SortExec if sort.global => sort }.isEmpty

  private def partialResults(aggregate: BaseAggregateExec): Seq[Attribute] =
    aggregate.child.output.drop(aggregate.groupingExpressions.length)

  private def breakTies(input: SparkPlan): SparkPlan = input match {
    case sort: SortExec =>
      val others = sort.output.filter(column => RowOrdering.isOrderable(column.dataType) && !sort.sortOrder.exists(_.child == column))
      sort.copy(sortOrder = sort.sortOrder ++ others.map(SortOrder(_, Ascending)))
    case _ => input
  }

  private def isDouble(column: Attribute): Boolean = column.dataType == DoubleType
}
