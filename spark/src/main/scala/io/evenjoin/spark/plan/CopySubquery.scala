package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Subquery}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Gives a subquery nodes of its own. Spark copies a query's plan before it optimizes it, but not the plans of its
 * subqueries. These share their tables with every other query on the same view or DataFrame, which would then inherit
 * the tags that we set.
 */
object CopySubquery extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = if (plan.isInstanceOf[Subquery]) plan.clone() else plan
}
