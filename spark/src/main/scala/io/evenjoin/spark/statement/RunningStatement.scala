package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** The statement that this thread executes. */
private[spark] object RunningStatement {

  /** Its plan before the optimizer, which has neither the versions of files nor the current time. */
  def analyzed(spark: SparkSession): Option[LogicalPlan] = planOf(spark, SQLExecution.EXECUTION_ID_KEY)

  /** The same of the statement that has started it, as `CREATE TABLE ... AS` starts a write. */
  def outermost(spark: SparkSession): Option[LogicalPlan] = planOf(spark, SQLExecution.EXECUTION_ROOT_ID_KEY)

  private def planOf(spark: SparkSession, idKey: String): Option[LogicalPlan] = for {
    id <- Option(spark.sparkContext.getLocalProperty(idKey))
    execution <- Option(SQLExecution.getQueryExecution(id.toLong))
  } yield execution.analyzed

  /** The query in that plan, if the statement writes files. */
  def query(spark: SparkSession): Option[LogicalPlan] =
    analyzed(spark).flatMap(_.collectFirst { case write: InsertIntoHadoopFsRelationCommand => write.query })
}
