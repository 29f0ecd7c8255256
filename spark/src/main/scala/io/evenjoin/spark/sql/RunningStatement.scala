package io.evenjoin.spark.sql

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.SQLExecution

/** The statement that this thread executes. */
private object RunningStatement {

  /** Its plan before the optimizer, which has neither the versions of files nor the current time. */
  def analyzed(spark: SparkSession): Option[LogicalPlan] = for {
    id <- Option(spark.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    execution <- Option(SQLExecution.getQueryExecution(id.toLong))
  } yield execution.analyzed
}
