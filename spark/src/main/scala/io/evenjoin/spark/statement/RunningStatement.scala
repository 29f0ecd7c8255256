package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** The statement that this thread executes. */
private[spark] object RunningStatement {

  /** Its plan before the optimizer, which has neither the versions of files nor the current time. */
  def analyzed(spark: SparkSession): Option[LogicalPlan] = id(spark).flatMap(execution).map(_.analyzed)

  /** Likewise, of the command that has started it, if one has. */
  def outermost(spark: SparkSession): Option[LogicalPlan] =
    Option(spark.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY)).map(_.toLong).flatMap(execution).map(_.analyzed)

  def id(spark: SparkSession): Option[Long] = Option(spark.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)).map(_.toLong)

  def isRunning(id: Long): Boolean = execution(id).nonEmpty

  private def execution(id: Long) = Option(SQLExecution.getQueryExecution(id))

  /** One of that plan's inserts. None if it has several into the same target. */
  def asAnalysed(spark: SparkSession, write: InsertIntoHadoopFsRelationCommand): Option[InsertIntoHadoopFsRelationCommand] = {
    val found = analyzed(spark).toSeq.flatMap(_.collect {
      case own: InsertIntoHadoopFsRelationCommand if own.outputPath == write.outputPath && own.staticPartitions == write.staticPartitions => own
    })
    found.headOption.filter(_ => found.size == 1)
  }

  /** The query in that plan, if the statement writes files. */
  def query(spark: SparkSession): Option[LogicalPlan] =
    analyzed(spark).flatMap(_.collectFirst { case write: InsertIntoHadoopFsRelationCommand => write.query })
}
