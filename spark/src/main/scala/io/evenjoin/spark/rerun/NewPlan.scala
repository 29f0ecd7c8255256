package io.evenjoin.spark.rerun

import io.evenjoin.spark.shim.SinceSpark40.classicSession
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{QueryExecution, SparkPlan}
import org.apache.spark.sql.execution.reuse.ReuseExchangeAndSubquery

/**
 * Plans an optimized query without adaptive execution. Spark's method for that is meant for subqueries, and leaves the
 * reuse of exchanges to the main query. Without that reuse, a side with generated ids would have other ids in each use.
 */
private[spark] object NewPlan {
  def of(spark: SparkSession, query: LogicalPlan): SparkPlan = ReuseExchangeAndSubquery(QueryExecution.prepareExecutedPlan(spark, query))
}
