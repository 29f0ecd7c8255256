package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.OtherExtensions
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.MapOutputs
import org.apache.spark.sql.execution.{SparkPlan, SubqueryExec}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeLike, ReusedExchangeExec, ShuffleExchangeLike}

/**
 * Finds a broadcast or a subquery of Spark's that may hold a mixture of two computations, because a shuffle under it was
 * lost while it was collected. The ages of the collecting tasks are unknown, so any loss counts, but only of a shuffle
 * that may come out differently, or of one under it, after which some of its map tasks may have run twice. Such a result
 * cannot be discarded, so the join must be planned anew.
 */
private[spark] object StaleBroadcasts extends AdaptiveSparkPlanHelper {
  private final class Found extends RuntimeException

  def caused(failure: Throwable): Boolean =
    Iterator.iterate(failure)(_.getCause).takeWhile(_ != null).exists(_.isInstanceOf[Found])

  /** Waits for those results, and throws `NOT_REPEATABLE` if one is in doubt. */
  def check(plan: SparkPlan): Unit = {
    nodes(plan).foreach {
      case broadcast: BroadcastExchangeLike => checkUnder(broadcast, () => broadcast.executeBroadcast[Any]())
      case subquery: SubqueryExec => checkUnder(subquery, () => subquery.executeCollect())
      case scan: InMemoryTableScanExec => requireUnmixed(scan.relation)
      case _ =>
    }
    if (newCheckpoints(plan).count(RddLeaves.mendsLoss) > 0) throw lossUnderResult
  }

  /** Any job of Spark's completes the lazy checkpoints under it: one that samples for a range, or one outside this plan. */
  private def newCheckpoints(plan: SparkPlan): Seq[SparkPlan] = rddScans(plan).filter(RddLeaves.hasNewCheckpoint)

  /**
   * Does the same for those in a cache's query, which `build` waits for unless they are there already. A later loss does
   * not count. The cache keeps its broadcasts, so it becomes one of the [[MixedCaches]]. The lock is the one under which Spark
   * builds a cache, and keeps a second reader from taking the loss for an older one.
   */
  private[rerun] def noteWhileBuilt[T](cache: InMemoryRelation)(build: => T): T = (cache.cacheBuilder: AnyRef).synchronized {
    def inDoubt = MixedCaches.plansOf(cache).filter(plan => newCheckpoints(plan).exists(RddLeaves.hasLoss) || nodes(plan).exists {
      case result @ (_: BroadcastExchangeLike | _: SubqueryExec) => isInDoubt(result) || rddScans(result).exists(RddLeaves.hasLoss)
      case _ => false
    })
    val before = inDoubt
    val built = build
    inDoubt.filterNot(plan => before.exists(_ eq plan)).foreach { plan =>
      MixedCaches.add(plan)
      rddScans(plan).foreach(RddLeaves.mendsLoss)
    }
    built
  }

  private[rerun] def requireUnmixed(cache: InMemoryRelation): Unit = if (MixedCaches.contain(cache)) throw lossUnderResult

  /** Another engine's scan fills a cache unseen, so any loss inside that cache counts, whenever it came. */
  private def checkForeignScan(scan: SparkPlan): Unit =
    scan.logicalLink.toSeq.flatMap(ScannedFiles.withoutStages(_).collect { case cache: InMemoryRelation => cache }).foreach { cache =>
      MixedCaches.plansOf(cache).filter(plan => rddScans(plan).count(RddLeaves.mendsLoss) > 0 || isInDoubt(plan)).foreach(MixedCaches.add)
      requireUnmixed(cache)
    }

  private def checkUnder(result: SparkPlan, await: () => Any): Unit = if (differing(result).nonEmpty || rddScans(result).nonEmpty) {
    val _ = await()
    requireNoLossUnder(result)
  }

  /**
   * Throws after any loss in the plan, also one inside a cache or an RDD, where nothing shows whether it has done harm:
   * if the outputs of shuffles have no ages, or if the plan has another engine's shuffles.
   */
  private[rerun] def requireNoUnseenLoss(plan: SparkPlan): Unit = {
    val all = nodes(plan)
    all.filter(node => node.children.isEmpty && OtherExtensions.haveMade(node)).foreach(checkForeignScan)
    if (!MapOutputs.areNamedByAttempt || all.exists(PlannedShuffles.isForeign)) {
      val mended = all.count(AgelessLineage.mendsLoss)
      requireNoLossUnder(plan)
      if (mended > 0) throw lossUnderResult
    }
  }

  private def requireNoLossUnder(result: SparkPlan): Unit =
    if (rddScans(result).count(RddLeaves.mendsLoss) > 0 || isInDoubt(result)) throw lossUnderResult

  private[rerun] def lossUnderResult = new EvenJoinException(
    ErrorCode.NOT_REPEATABLE,
    "A shuffle under a broadcast, a subquery or a side was lost, and may have come out differently again.",
    "Run the query again.",
    new Found)

  private def isInDoubt(result: SparkPlan): Boolean = {
    val shuffles = differing(result).flatMap(nodes).collect { case shuffle: ShuffleExchangeLike => shuffle }
    shuffles.exists(PlannedShuffles.dependencyOf(_).exists(!MapOutputs.lost(_).isEmpty)) && !shuffles.forall(PlannedShuffles.hasOneContent)
  }

  private def rddScans(result: SparkPlan): Seq[SparkPlan] = nodes(result).filter(RddLeaves.hasShuffles)

  private def differing(result: SparkPlan): Seq[ShuffleExchangeLike] = nodes(result).collect {
    case shuffle: ShuffleExchangeLike if PlannedShuffles.mayDiffer(shuffle) => shuffle
  }

  def nodes(plan: SparkPlan): Seq[SparkPlan] = collectWithSubqueries(plan) {
    case reused: ReusedExchangeExec => nodes(reused.child)
    case node => Seq(node)
  }.flatten
}
