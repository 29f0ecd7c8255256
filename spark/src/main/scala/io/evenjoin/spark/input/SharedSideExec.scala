package io.evenjoin.spark.input

import io.evenjoin.spark.rerun.FetchInOrderExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.physical.{ClusteredDistribution, Distribution, UnspecifiedDistribution}
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.exchange.{ReusedExchangeExec, ShuffleExchangeLike}

/**
 * A side that must be computed once for all its uses; see [[TagSharedSides]]. It asks for the shuffle that Spark's own
 * join would ask for, so Spark reuses one for all of them, whoever runs their joins. It reads that shuffle as
 * [[MapOutputsExec]] does.
 *
 * @param keys none if the child is that shuffle already
 */
final case class SharedSideExec(keys: Seq[Expression], child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  /** It names the number of partitions, or a side of one partition, such as a limit, would not be shuffled. */
  override def requiredChildDistribution: Seq[Distribution] = Seq(
    if (keys.isEmpty) UnspecifiedDistribution
    else ClusteredDistribution(keys, requireAllClusterKeys = true, requiredNumPartitions = Some(conf.numShufflePartitions)))

  /** As under Spark's join, there is no shuffle if the side is partitioned by its keys already. */
  override protected def doExecute(): RDD[InternalRow] = shuffleOf(child).fold(child.execute())(MapOutputsExec.read(_, child))

  private def shuffleOf(plan: SparkPlan): Option[ShuffleExchangeLike] = plan match {
    case shuffle: ShuffleExchangeLike => Some(shuffle)
    case stage: ShuffleQueryStageExec => Some(stage.shuffle)
    case reused: ReusedExchangeExec => shuffleOf(reused.child)
    case read: AQEShuffleReadExec => shuffleOf(read.child)
    case read: FetchInOrderExec => shuffleOf(read.child)
    case _ => None
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SharedSideExec = copy(child = newChild)
}
