package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.execution.lineage.{LateDuplicates, Lineage, StaleShuffles, UnwatchedCaches}
import io.evenjoin.spark.plan.{LateJoins, UnlessOff}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.{LazyCheckpoints, MapOutputs, MapperOrderRdd}
import java.util.{Collections, WeakHashMap}
import org.apache.spark.ShuffleDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{ExternalRDD, ExternalRDDScanExec, LogicalRDD, RDDScanExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}
import org.apache.spark.storage.StorageLevel
import scala.jdk.CollectionConverters._

/**
 * Looks at the RDDs that a query with a join reads, before its first stage. They are older than the query, and so may be
 * the losses of their shuffles. Only this look tells those from a loss during the stages that Spark runs ahead of our join.
 */
object RddLeaves extends Rule[LogicalPlan] {
  private val Before = TreeNodeTag[Look]("evenjoin.rddBefore")

  /** The checkpoints that were completed during a loss. Their lineage is gone, so they cannot be computed again. */
  private val mixed = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap[RDD[_], java.lang.Boolean]))

  private final class Look(val rdd: RDD[_]) {
    val lineage: Seq[RDD[_]] = lineageOf(rdd)
    val shuffles: Seq[ShuffleDependency[_, _, _]] = shufflesOf(rdd)
    val caches: Seq[RDD[_]] = cachesOf(rdd)
    private val unfinished = lineage.filterNot(_.isCheckpointed)
    private val lost = shuffles.map(MapOutputs.lost)

    def hasLostOutput: Boolean = shuffles.map(MapOutputs.lost) != lost

    def newCheckpoints: Seq[RDD[_]] = unfinished.filter(_.isCheckpointed)
  }

  def beforePlanning(query: LogicalPlan): Unit =
    if (query.exists(_.isInstanceOf[LogicalQueryStage])) foreachRdd(ScannedFiles.withoutStages(query))(settleCheckpoints)
    else if (LateJoins.mayJoin(query)) UnlessOff(this)(query): Unit

  /** A checkpoint that a stage has completed before any loss is safe from later ones. The new look is first, so that no loss falls between. */
  private def settleCheckpoints(leaf: LogicalPlan, rdd: RDD[_]): Unit = leaf.getTagValue(Before).filter(_.newCheckpoints.nonEmpty).foreach { before =>
    val now = new Look(rdd)
    if (!before.hasLostOutput) leaf.setTagValue(Before, now)
  }

  override def apply(plan: LogicalPlan): LogicalPlan = {
    foreachRdd(plan)(look)
    plan
  }

  /** Completes the lazy checkpoints that our write has read, as the job of Spark's write would. None may keep a mixture unnoticed. */
  def completeCheckpoints(query: LogicalPlan): Unit = foreachRdd(ScannedFiles.withoutStages(query)) { (leaf, rdd) =>
    leaf.getTagValue(Before).filter(_.hasLostOutput).foreach { _ =>
      StaleShuffles.newestUnder(rdd)
      new Look(rdd).caches.foreach(UnwatchedCaches.age)
      AgelessLineage.watchRdd(leaf, rdd)
    }
    val before = new Look(rdd)
    LazyCheckpoints.complete(rdd)
    if (before.hasLostOutput) before.newCheckpoints.foreach(mixed.add(_))
  }

  private def foreachRdd(plan: LogicalPlan)(visit: (LogicalPlan, RDD[_]) => Unit): Unit =
    plan.collectWithSubqueries { case node => node }.foreach {
      case leaf: LogicalRDD => visit(leaf, leaf.rdd)
      case leaf: ExternalRDD[_] => visit(leaf, leaf.rdd)
      case cached: InMemoryRelation =>
        // These are the leaves that its operators link to. Spark 4 keeps other copies as the cache's query.
        StaleBroadcasts.nodes(cached.cachedPlan)
          .collect { case scan @ (_: RDDScanExec | _: ExternalRDDScanExec[_] | _: InMemoryTableScanExec) => scan }
          .flatMap(_.logicalLink).foreach(foreachRdd(_)(visit))
      case _ =>
    }

  /** Whether the operator reads an RDD that has shuffles. */
  def hasShuffles(scan: SparkPlan): Boolean = lookOf(scan).exists(_.shuffles.nonEmpty)

  /** Whether one of those has lost an output since the look. */
  def hasLoss(scan: SparkPlan): Boolean = lookOf(scan).exists(_.hasLostOutput)

  /** Whether a checkpoint under it has been completed since the look, so that its shuffles are out of sight. */
  def hasNewCheckpoint(scan: SparkPlan): Boolean = lookOf(scan).exists(_.newCheckpoints.nonEmpty)

  /** Like [[hasLoss]]. If it has one, what may be a mixture under the RDD is discarded. */
  def mendsLoss(scan: SparkPlan): Boolean = lookOf(scan).filter(_.hasLostOutput).exists { look =>
    look.newCheckpoints.foreach(mixed.add(_))
    StaleShuffles.newestUnder(look.rdd)
    true
  }

  private def lookOf(scan: SparkPlan): Option[Look] =
    scan.logicalLink.filter(_ => scan.children.isEmpty).flatMap(_.getTagValue(Before))

  private def look(leaf: LogicalPlan, rdd: RDD[_]): Unit = {
    val first = new Look(rdd)
    if (first.lineage.exists(mixed.contains(_)))
      throw new EvenJoinException(
        ErrorCode.NOT_REPEATABLE,
        "A shuffle was lost while a lazy checkpoint was filled, and may have come out differently again.",
        "Make the checkpoint again, and run the query again.")
    first.caches.foreach(UnwatchedCaches.age)
    first.shuffles.foreach(LateDuplicates.lastLossSeenAt)
    AgelessLineage.watchRdd(leaf, rdd)
    // Discarding counts as a loss too.
    leaf.setTagValue(Before, new Look(rdd))
  }

  private[rerun] def shufflesOf(rdd: RDD[_]): Seq[ShuffleDependency[_, _, _]] = walk(rdd).shuffles.asScala.toList

  private[rerun] def lineageOf(rdd: RDD[_]): Seq[RDD[_]] = walk(rdd).rdds.asScala.toList

  private[rerun] def cachesOf(rdd: RDD[_]): Seq[RDD[_]] =
    lineageOf(rdd).filter(each => each.getStorageLevel != StorageLevel.NONE && !each.isCheckpointed)

  private def walk(rdd: RDD[_]) = Lineage.of(rdd, showsInputs(_), _ => true)

  /** False for an RDD of ours, whose rows are checked where they are read. Asking a packed result would run its join. */
  private[rerun] def showsInputs(rdd: RDD[_]): Boolean = !rdd.getClass.getName.startsWith("io.evenjoin.") || rdd.isInstanceOf[MapperOrderRdd]
}
