package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.TagSharedSides
import io.evenjoin.spark.shim.CachedPlans
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}

/**
 * The cached DataFrames whose plan may hold a mixture of two computations, in a broadcast or in a shuffle that cannot be
 * discarded. Filling one again would not help, so it is replaced by a new cache of the same query.
 */
private object MixedCaches {
  private val Mixed = TreeNodeTag[Unit]("evenjoin.mixedCache")

  def add(cachedPlan: SparkPlan): Unit = cachedPlan.setTagValue(Mixed, ())

  def contain(cache: InMemoryRelation): Boolean = plansOf(cache).exists(_.getTagValue(Mixed).nonEmpty)

  /** Its own, and those of the caches that it was made from. */
  def plansOf(cache: InMemoryRelation): Seq[SparkPlan] = cache.cachedPlan +: sourcesOf(cache).flatMap(plansOf)

  /** The new cache is equal to the old, and Spark keeps a node if a rule returns an equal one. */
  def replacedIn(spark: SparkSession, query: LogicalPlan): LogicalPlan =
    query.transformUpWithSubqueries { case cache: InMemoryRelation if contain(cache) => Project(cache.output, successor(spark, cache)) }

  /** Later queries get it too. A cache that the user has unpersisted meanwhile is its own successor. */
  def successor(spark: SparkSession, cache: InMemoryRelation): InMemoryRelation = {
    sourcesOf(cache).filter(contain).foreach(successor(spark, _))
    val anew = (cache.cacheBuilder: AnyRef).synchronized(CachedPlans.anew(spark, cache))
    TagSharedSides.watch(anew)
    RddLeaves(anew): Unit
    anew
  }

  private def sourcesOf(cache: InMemoryRelation): Seq[InMemoryRelation] =
    StaleBroadcasts.nodes(cache.cachedPlan).collect { case scan: InMemoryTableScanExec => scan.relation }
}
