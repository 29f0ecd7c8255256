package io.evenjoin.spark.operator

import org.apache.spark.sql.catalyst.expressions.{Ascending, SortOrder, XxHash64}
import org.apache.spark.sql.catalyst.expressions.aggregate.{DeclarativeAggregate, First, Last, MaxMinBy}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, ProjectExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.types.DoubleType

/**
 * Makes a side's sums of doubles round alike in a rerun, by sorting the partial sums before they are added.
 *
 * They would otherwise be added as their shuffle blocks arrive, and a lost executor would nearly always end in
 * `NOT_REPEATABLE`. This only makes that error rarer: the rerun is compared in every byte all the same.
 *
 * {{{
 *   shuffle --> sort by a hash of the partial sums --> final aggregate --> join
 * }}}
 */
object SumInFixedOrder extends ColumnarRule {

  /** Only a columnar rule sees the final plan both with adaptive execution and without. */
  override def preColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    // A sum that the query compares with another computation of itself must round as that one does.
    case join: EvenJoinExec if !join.condition.references.exists(_.dataType == DoubleType) => join.mapChildren(sorted)
  }

  private def sorted(side: SparkPlan): SparkPlan = side match {
    case _: ProjectExec => side.mapChildren(sorted)
    case aggregate: HashAggregateExec if aggregate.groupingExpressions.nonEmpty && !picksByPosition(aggregate) =>
      val sums = aggregate.child.output.drop(aggregate.groupingExpressions.length).filter(_.dataType == DoubleType)
      if (sums.isEmpty) side else side.mapChildren(SortExec(Seq(SortOrder(new XxHash64(sums), Ascending)), global = false, _))
    case _ => side
  }

  /** Users count on such functions seeing the rows in the order that Spark gives them. */
  private def picksByPosition(aggregate: HashAggregateExec): Boolean =
    aggregate.aggregateExpressions.map(_.aggregateFunction).exists {
      case _: First | _: Last | _: MaxMinBy => true
      case function => !function.isInstanceOf[DeclarativeAggregate]
    }
}
