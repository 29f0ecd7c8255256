package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** The statement that this thread executes. */
private[spark] object RunningStatement {

  /** Its plan before the optimizer, which has neither the versions of files nor the current time. */
  def analyzed(spark: SparkSession): Option[LogicalPlan] = for {
    id <- Option(spark.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    execution <- Option(SQLExecution.getQueryExecution(id.toLong))
  } yield execution.analyzed

  /** The query in that plan, if the statement writes files. */
  def query(spark: SparkSession): Option[LogicalPlan] =
    analyzed(spark).flatMap(_.collectFirst { case write: InsertIntoHadoopFsRelationCommand => write.query })
}
