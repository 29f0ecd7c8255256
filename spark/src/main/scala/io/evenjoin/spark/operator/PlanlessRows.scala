package io.evenjoin.spark.operator

import io.evenjoin.spark.shim.SinceSpark40.withPlan
import org.apache.spark.sql.{Dataset, Row}
import org.apache.spark.sql.execution.LogicalRDD

/** A query's rows, for another query whose logged plan must not show this one's. Spark logs the plan behind `toRdd` too. */
object PlanlessRows {
  def of(rows: Dataset[Row]): Dataset[Row] = {
    val query = rows.queryExecution
    withPlan(rows, LogicalRDD(query.analyzed.output, query.executedPlan.execute())(query.sparkSession))
  }
}
