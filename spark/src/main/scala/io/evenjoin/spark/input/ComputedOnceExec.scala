package io.evenjoin.spark.input

import io.evenjoin.spark.plan.ComputedOnce
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{SortExec, SparkPlan, SparkStrategy, UnaryExecNode}

/** Reads the shuffle of the first use that ran, which may be its own; see [[ComputedOnce]]. */
final case class ComputedOnceExec(result: ComputedOnce.Result, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def doExecute(): RDD[InternalRow] = result.orElse(child.execute())

  override protected def withNewChildInternal(newChild: SparkPlan): ComputedOnceExec = copy(child = newChild)
}

object ComputedOnceStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ComputedOnce(result, order, shuffle) =>
      val rows = ComputedOnceExec(result, SharedSideExec(Nil, planLater(shuffle)))
      Seq(if (order.isEmpty) rows else SortExec(order, global = false, rows))
    case _ => Nil
  }
}
