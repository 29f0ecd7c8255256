package io.evenjoin.spark.rerun

import io.evenjoin.spark.execution.lineage.RepeatedShuffles
import io.evenjoin.spark.plan.TagSharedSides
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.ShuffleDependency
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{ShuffleExchangeExec, ShuffleExchangeLike}

/**
 * What is known of the shuffles in a plan. Only Spark's own exchange is known to send the same rows to the same partitions
 * each time, and only it is sure to get evenjoin's checksums. Any other, such as Comet's, may come out differently.
 */
private object PlannedShuffles {
  def isForeign(node: SparkPlan): Boolean = node.isInstanceOf[ShuffleExchangeLike] && !node.isInstanceOf[ShuffleExchangeExec]

  def mayDiffer(shuffle: ShuffleExchangeLike): Boolean = isForeign(shuffle) || queryOf(shuffle).forall(TagSharedSides.mayDiffer)

  /** The query whose rows are shuffled. An exchange that Spark has added has no link of its own. */
  def queryOf(shuffle: SparkPlan): Option[LogicalPlan] = shuffle.find(_.logicalLink.nonEmpty).flatMap(_.logicalLink).map(ScannedFiles.withoutStages)

  /** None until it has written something. Asking earlier would begin to compute it. */
  def dependencyOf(shuffle: ShuffleExchangeLike): Option[ShuffleDependency[_, _, _]] = shuffle match {
    case sparks: ShuffleExchangeExec => if (sparks.metrics("dataSize").value > 0) Some(sparks.shuffleDependency) else None
    case foreign =>
      val written = foreign.runtimeStatistics
      if (written.sizeInBytes <= 0 && written.rowCount.forall(_ <= 0)) None
      else RddLeaves.shufflesOf(foreign.getShuffleRDD(Array.empty)).headOption
  }

  def hasOneContent(shuffle: ShuffleExchangeLike): Boolean =
    dependencyOf(shuffle).forall(written => !isForeign(shuffle) && RepeatedShuffles.hasOneContent(written))
}
