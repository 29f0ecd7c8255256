package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.{MapTaskReports, ShuffleStatistics}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.LIMIT
import org.apache.spark.sql.execution.{SparkPlan, SubqueryExec}
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeLike, ShuffleExchangeLike}

/**
 * Finds a plan that rests on the first content of a shuffle which may since have had another. Running its stages again
 * would not help, because
 *
 *  - adaptive execution reads no partition that was empty, and drops a limit that the first rows did not reach;
 *  - a broadcast or a subquery keeps what it has collected.
 */
private[spark] object StalePlans {
  def check(plan: SparkPlan, query: LogicalPlan): Unit = {
    val trusted = StaleBroadcasts.nodes(plan).flatMap {
      case stage: ShuffleQueryStageExec if query.containsPattern(LIMIT) => Seq(stage.shuffle)
      case read: AQEShuffleReadExec if !read.isLocalRead =>
        Seq(read.child).collect { case stage: ShuffleQueryStageExec if ShuffleStatistics.bytesByPartition(stage).contains(0L) => stage.shuffle }
      case result @ (_: BroadcastExchangeLike | _: SubqueryExec) => StaleBroadcasts.nodes(result)
      case _ => Nil
    }
    if (trusted.collect { case shuffle: ShuffleExchangeLike => shuffle }.exists(mayHaveChanged))
      throw new EvenJoinException(
        ErrorCode.NOT_REPEATABLE,
        "A shuffle was lost after the plan was adapted to its rows, and may have come out differently again.",
        "Run the query again.")
  }

  private def mayHaveChanged(shuffle: ShuffleExchangeLike): Boolean =
    PlannedShuffles.dependencyOf(shuffle).exists(MapTaskReports.hasLoss(_)) && !PlannedShuffles.hasOneContent(shuffle)
}
