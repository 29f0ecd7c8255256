package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.WholeStatements
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference, AttributeSet, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, Sort, UnaryNode}
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{REPARTITION_BY_COL, ShuffleExchangeExec}
import org.apache.spark.sql.types.IntegerType

/**
 * The shuffle of a written `ORDER BY` over our join. Spark's own would compute all rows twice, the first time only to find
 * the bounds of its ranges. It takes no bounds from outside, so ours shuffles by a column whose hash is the row's range.
 *
 * {{{
 *   Sort, global   -->   Sort, in each task
 *   +- join              +- Exchange by the hash of range
 *                           +- WithRange
 *                              +- join
 * }}}
 */
private[sql] final case class RangeShuffle(order: Seq[SortOrder], range: Attribute, partitions: Int, child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output :+ range

  override def producedAttributes: AttributeSet = AttributeSet(range)

  /** With this origin, adaptive execution only merges neighbouring partitions, which keeps their order. */
  def planned(rows: SparkPlan): SparkPlan =
    ShuffleExchangeExec(HashPartitioning(Seq(range), partitions), WithRangeExec(order, range, partitions, rows), REPARTITION_BY_COL)

  override protected def withNewChildInternal(newChild: LogicalPlan): RangeShuffle = copy(child = newChild)
}

private[sql] object RangeShuffle {

  /** The same query with this shuffle, if its last step but for projections is a sort of our join's rows. */
  def in(query: LogicalPlan): LogicalPlan = query match {
    case _ if !WholeStatements.doesLessAfterJoin || !query.deterministic => query
    case _: Project => query.mapChildren(in)
    case sort: Sort if sort.global && WrittenJoin.of(sort.output, sort.child).isRight =>
      val range = AttributeReference("range", IntegerType, nullable = false)()
      sort.copy(global = false, child = Project(sort.output, RangeShuffle(sort.order, range, query.conf.numShufflePartitions, sort.child)))
    case _ => query
  }
}
