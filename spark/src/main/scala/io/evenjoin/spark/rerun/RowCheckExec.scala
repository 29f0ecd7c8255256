package io.evenjoin.spark.rerun

import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** An operator that hands on its child's rows as they are, or fails. */
trait PassThroughExec extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
}

/** One that checks, records or orders the rows on their way. */
trait RowCheckExec extends PassThroughExec {
  /** Spark must reuse an exchange even if only one of its copies is checked. */
  override protected def doCanonicalize(): SparkPlan = child.canonicalized
}
