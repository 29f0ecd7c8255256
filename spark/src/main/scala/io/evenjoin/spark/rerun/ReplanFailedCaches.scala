package io.evenjoin.spark.rerun

import io.evenjoin.spark.shim.CachedPlans
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}

/**
 * Plans a cache anew if it is mixed, or would only throw an earlier query's failure of our join. Spark does the same for a cache
 * whose plan is adaptive. One that was made from it follows when it is next used.
 */
final class ReplanFailedCaches(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = MixedCaches.replacedIn(session, plan).transformUp {
    case cached: InMemoryRelation if hasFailedJoin(cached.cachedPlan) =>
      val anew = CachedPlans.anewIfFailed(session, cached)
      // The new cache is equal to the old, and Spark keeps a node if a rule returns an equal one.
      if (anew eq cached) cached else Project(cached.output, anew)
  }

  private def hasFailedJoin(plan: SparkPlan): Boolean = plan.exists {
    case scan: InMemoryTableScanExec => hasFailedJoin(scan.relation.cachedPlan)
    case adaptive: AdaptiveSparkPlanExec => adaptive.inputPlan.collect { case scan: InMemoryTableScanExec => scan }.exists(hasFailedJoin)
    case operator => FailedOperators.contains(operator)
  }
}
