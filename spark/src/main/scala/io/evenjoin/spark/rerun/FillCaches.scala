package io.evenjoin.spark.rerun

import io.evenjoin.spark.execution.lineage.{LateDuplicates, UnwatchedCaches, WatchedCaches}
import io.evenjoin.spark.plan.TagSharedSides
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanHelper, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.exchange.{ReusedExchangeExec, ShuffleExchangeExec}

/**
 * Fills a cache before a query with a join reads it, if its rows may come out differently; see [[WatchedCaches]].
 * Spark would start a task for each use of a partition that is not yet cached. Two executors then each compute it, and
 * each keeps its own rows.
 */
object FillCaches extends ColumnarRule with AdaptiveSparkPlanHelper {
  private val MaxReplacements: Int = 3

  /** Adaptive execution applies this to the scan of a cache just before it starts that scan's stage. */
  object BeforeStage extends Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = plan match {
      case scan: InMemoryTableScanExec if TagSharedSides.mustBeWatched(scan.relation) => filled(scan, MaxReplacements)
      case _ => plan
    }

    /** No stage has read a cache that proves to be mixed while it is built, so this one can take its successor. */
    private def filled(scan: InMemoryTableScanExec, replacements: Int): InMemoryTableScanExec = {
      fillUnlessMixed(scan)
      if (!MixedCaches.contain(scan.relation)) scan
      else if (replacements == 0) throw StaleBroadcasts.lossUnderResult
      else {
        val anew = scan.copy(relation = MixedCaches.successor(scan.session, scan.relation))
        anew.copyTagsFrom(scan)
        filled(anew, replacements - 1)
      }
    }
  }

  /** Without adaptive execution. With it, all scans are inside stages by now, where this does not look. */
  override def preColumnarTransitions: Rule[SparkPlan] = plan =>
    if (!plan.exists(_.isInstanceOf[JoinOperator])) plan
    else plan.transformUp { case scan: InMemoryTableScanExec if TagSharedSides.mustBeWatched(scan.relation) => FillCacheExec(scan) }

  /** Notes the caches in a side that has begun to run, whose rows cannot come out differently, and the shuffles that ran alone. */
  private[spark] def trustRepeatable(side: SparkPlan): Unit = foreach(side) {
    case scan: InMemoryTableScanExec if !TagSharedSides.mayDiffer(scan.relation) => UnwatchedCaches.trust(scan.baseCacheRDD())
    case stage: ShuffleQueryStageExec =>
      Some(stage.shuffle).collect { case shuffle: ShuffleExchangeExec => shuffle.shuffleDependency }.foreach(LateDuplicates.ranAlone)
    case reused: ReusedExchangeExec => trustRepeatable(reused.child)
    case _ =>
  }

  private[rerun] def fillUnlessMixed(scan: InMemoryTableScanExec): Unit = {
    val cache = StaleBroadcasts.noteWhileBuilt(scan.relation)(scan.baseCacheRDD())
    if (!MixedCaches.contain(scan.relation)) {
      AgelessLineage.watchCache(scan, cache)
      WatchedCaches.fill(cache)
    }
  }
}

/** Fills the cache under it when the plan is prepared, which is before any broadcast above it begins. */
final case class FillCacheExec(child: SparkPlan) extends PassThroughExec {
  override protected def doPrepare(): Unit = scan.foreach(FillCaches.fillUnlessMixed)

  override protected def doExecute(): RDD[InternalRow] = unmixed.execute()

  /** It fails only when it is read, since a join above it can then be planned anew. */
  private def unmixed: SparkPlan = {
    scan.map(_.relation).foreach(StaleBroadcasts.requireUnmixed)
    child
  }

  private def scan: Option[InMemoryTableScanExec] = child.collectFirst { case cached: InMemoryTableScanExec => cached }

  override protected def withNewChildInternal(newChild: SparkPlan): FillCacheExec = copy(child = newChild)
}
