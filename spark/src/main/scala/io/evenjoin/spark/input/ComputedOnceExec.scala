package io.evenjoin.spark.input

import io.evenjoin.spark.plan.ComputedOnce
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}

/** Reads the shuffle of the first use that ran, which may be its own; see [[ComputedOnce]]. */
final case class ComputedOnceExec(result: ComputedOnce.Result, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def doExecute(): RDD[InternalRow] = result.orElse(child.execute())

  override protected def withNewChildInternal(newChild: SparkPlan): ComputedOnceExec = copy(child = newChild)
}

object ComputedOnceStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ComputedOnce(result, shuffle) => Seq(ComputedOnceExec(result, SharedSideExec(Nil, planLater(shuffle))))
    case _ => Nil
  }
}
