package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.optimizer.RewritePredicateSubquery
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.{AS_OF_JOIN, EXISTS_SUBQUERY, IN_SUBQUERY, JOIN}

/**
 * The joins that are no `Join` yet when our rules of the optimizer run. Spark makes one of an `IN` or `EXISTS` only
 * afterwards, and an `ASOF JOIN` becomes one in the planner.
 */
object LateJoins {

  /** Whether the plan has a join, or may get one. */
  def mayJoin(plan: LogicalPlan): Boolean = plan.containsAnyPattern(JOIN, AS_OF_JOIN, IN_SUBQUERY, EXISTS_SUBQUERY)

  /** The plan with the joins that Spark will make of its subqueries, for a rule to decide by. */
  def madeIn(plan: LogicalPlan): LogicalPlan = RewritePredicateSubquery(plan)
}
