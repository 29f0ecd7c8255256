package io.evenjoin.spark.aggregate

import io.evenjoin.spark.operator.Memoized
import io.evenjoin.spark.rerun.{FailedOperators, SparksRun}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import scala.util.control.NonFatal

/** Gives the rows of a fused [[PartialAggregation]], or those of [[SparksRun]] if its join meets a bad value. */
private final case class SparkAfterErrorExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = FailedOperators.addOnFailure(this)(rows.value)

  @transient private lazy val rows = new Memoized[RDD[InternalRow]](
    try {
      val ours = child.execute()
      // A join's failure shows when its partitions are asked for.
      val _ = ours.partitions
      ours
    } catch {
      case NonFatal(failure) =>
        val node = logicalLink.getOrElse(throw failure)
        val join = node.collectFirst { case join: Join => join }.filter(SparksRun.mayReplace).getOrElse(throw failure)
        SparksRun.orAnewAfter(failure, session, node, join).execute()
    })

  override protected def withNewChildInternal(newChild: SparkPlan): SparkAfterErrorExec = copy(child = newChild)
}
