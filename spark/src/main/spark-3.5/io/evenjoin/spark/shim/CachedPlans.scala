package io.evenjoin.spark.shim

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{CachedData, CacheManager}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec
import org.apache.spark.sql.execution.columnar.InMemoryRelation

/** The query whose result is cached. Spark 3.5 keeps only its physical plan, which links to it. */
object CachedPlans {
  private val Key = TreeNodeTag[LogicalPlan]("evenjoin.cacheKey")

  def of(cached: InMemoryRelation): LogicalPlan = cached.cachedPlan match {
    case adaptive: AdaptiveSparkPlanExec => adaptive.context.qe.optimizedPlan
    case plan => plan.flatMap(_.logicalLink).headOption.getOrElse(LocalRelation(cached.output))
  }

  /** No plan of Spark 3.5 remembers a failure. */
  def anewIfFailed(session: SparkSession, cached: InMemoryRelation): InMemoryRelation = cached

  /** Replaces only this cache, unless another query has done so. Spark's public methods would take along those that were made from it. */
  def anew(session: SparkSession, cached: InMemoryRelation): InMemoryRelation = {
    val caches = session.sharedState.cacheManager
    val isThisOne: CachedData => Boolean = { found =>
      val isSame = found.cachedRepresentation.cachedPlan eq cached.cachedPlan
      if (isSame) cached.cachedPlan.setTagValue(Key, found.plan)
      isSame
    }
    val recache = classOf[CacheManager].getDeclaredMethod("recacheByCondition", classOf[SparkSession], classOf[Function1[_, _]])
    recache.setAccessible(true)
    recache.invoke(caches, session, isThisOne)
    cached.cachedPlan.getTagValue(Key).flatMap(caches.lookupCachedData(_)).fold(cached)(_.cachedRepresentation.withOutput(cached.output))
  }
}
