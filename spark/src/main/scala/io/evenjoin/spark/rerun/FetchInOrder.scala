package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.TagOrderedFetches
import io.evenjoin.spark.shim.MapperOrderRdd
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, ShuffledRowRDD, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.exchange.{ReusedExchangeExec, ShuffleExchangeExec}

/**
 * Gives the uses of one operator their rows in the same order; see [[TagOrderedFetches]]. On a cluster, Spark hands a task
 * the blocks of a shuffle as they arrive. We read them in the order of their map tasks, as Spark does under a local master.
 */
object FetchInOrder extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = ordered(_, isWanted = false)

  private def ordered(plan: SparkPlan, isWanted: Boolean): SparkPlan = plan match {
    case _: FetchInOrderExec => plan
    case _: AQEShuffleReadExec | _: ShuffleQueryStageExec => read(plan, isWanted)
    case _: ShuffleExchangeExec => read(plan.mapChildren(ordered(_, isWanted = false)), isWanted)
    // Our join orders its sides' rows by itself.
    case _: JoinOperator => plan.mapChildren(ordered(_, isWanted = false))
    case _ => plan.mapChildren(ordered(_, TagOrderedFetches.isTagged(plan).getOrElse(isWanted)))
  }

  private def read(shuffle: SparkPlan, isWanted: Boolean): SparkPlan =
    if (isWanted && sparksExchange(shuffle).nonEmpty && !shuffle.session.sparkContext.isLocal) FetchInOrderExec(shuffle) else shuffle

  private[rerun] def sparksExchange(shuffle: SparkPlan): Option[ShuffleExchangeExec] = shuffle match {
    case read: AQEShuffleReadExec => sparksExchange(read.child)
    case reused: ReusedExchangeExec => sparksExchange(reused.child)
    case stage: ShuffleQueryStageExec => sparksExchange(stage.shuffle)
    case _ => Some(shuffle).collect { case exchange: ShuffleExchangeExec => exchange }
  }
}

final case class FetchInOrderExec(child: SparkPlan) extends RowCheckExec {
  /** Another extension may have replaced the exchange since. */
  override protected def doExecute(): RDD[InternalRow] =
    FetchInOrder.sparksExchange(child).fold(child.execute())(new MapperOrderRdd(child.execute().asInstanceOf[ShuffledRowRDD], _))

  override protected def withNewChildInternal(newChild: SparkPlan): FetchInOrderExec = copy(child = newChild)
}
