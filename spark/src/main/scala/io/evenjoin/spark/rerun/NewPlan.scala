package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.{ComputedOnce, OtherExtensions}
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ApplyColumnarRulesAndInsertTransitions, CommandExecutionMode, QueryExecution, SparkPlan}
import org.apache.spark.sql.execution.adaptive.InsertAdaptiveSparkPlan
import org.apache.spark.sql.execution.reuse.ReuseExchangeAndSubquery

/**
 * Plans an optimized query without adaptive execution. Spark's method for that is meant for subqueries, and leaves the
 * reuse of exchanges to the main query. Without that reuse, a side with generated ids would have other ids in each use.
 */
private[spark] object NewPlan {
  /** Other extensions' columnar rules are left out, since evenjoin's write and its checks know only Spark's operators. */
  def of(spark: SparkSession, query: LogicalPlan): SparkPlan =
    if (OtherExtensions.areIn(spark)) new WithoutOtherExtensions(spark, query).executedPlan
    else ReuseExchangeAndSubquery(QueryExecution.prepareExecutedPlan(spark, anew(spark, query)))

  /** With adaptive execution, where the session uses it and has no other extension's columnar rules. */
  def adaptive(spark: SparkSession, query: LogicalPlan): SparkPlan =
    if (OtherExtensions.areIn(spark)) of(spark, query) else new Optimized(spark, query).executedPlan

  private def anew(spark: SparkSession, query: LogicalPlan): LogicalPlan = MixedCaches.replacedIn(spark, ComputedOnce.anewIn(query))

  private class Optimized(spark: SparkSession, query: LogicalPlan) extends QueryExecution(spark, query, mode = CommandExecutionMode.SKIP) {
    override lazy val analyzed: LogicalPlan = query
    override lazy val optimizedPlan: LogicalPlan = anew(spark, query)
  }

  private final class WithoutOtherExtensions(spark: SparkSession, query: LogicalPlan) extends Optimized(spark, query) {
    override protected def preparations: Seq[Rule[SparkPlan]] = super.preparations.flatMap {
      case _: InsertAdaptiveSparkPlan => None
      case columnar: ApplyColumnarRulesAndInsertTransitions =>
        Some(columnar.copy(columnarRules = columnar.columnarRules.filter(OtherExtensions.isOurs)))
      case rule => Some(rule)
    }
  }
}
