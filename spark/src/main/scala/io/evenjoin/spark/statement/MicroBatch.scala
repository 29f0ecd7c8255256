package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{LogicalRDD, SQLExecution}

/** The rows that a stream hands to `foreachBatch`. Unlike those of any other RDD, it is known where they come from. */
private[spark] object MicroBatch {
  def runningStream(spark: SparkSession): Option[String] = Option(spark.sparkContext.getLocalProperty("sql.streaming.queryId"))

  /** The ids of the stream and the batch, which a restart keeps. */
  def runningBatch(spark: SparkSession): Option[String] =
    for (stream <- runningStream(spark); batch <- Option(spark.sparkContext.getLocalProperty("streaming.sql.batchId"))) yield s"$stream $batch"

  /** Gives the stream's query. */
  def unapply(rows: LogicalRDD): Option[LogicalPlan] = for {
    context <- SparkSession.getActiveSession.filter(runningBatch(_).nonEmpty).map(_.sparkContext)
    root <- Option(context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY))
    execution <- Option(SQLExecution.getQueryExecution(root.toLong))
    // Any other execution may not have made its RDD yet.
    if execution.getClass.getSimpleName == "IncrementalExecution" && (execution.toRdd eq rows.rdd)
  } yield execution.analyzed
}
