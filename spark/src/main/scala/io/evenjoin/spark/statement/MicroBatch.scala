package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{LogicalRDD, SQLExecution}

/**
 * The rows that a stream hands to `foreachBatch`. Unlike those of any other RDD, it is known where they come from.
 *
 * @param name the ids of the stream and the batch, which a restart keeps
 */
private[spark] final class MicroBatch(val name: String, val query: LogicalPlan)

private[spark] object MicroBatch {
  def runningStream(spark: SparkSession): Option[String] = Option(spark.sparkContext.getLocalProperty("sql.streaming.queryId"))

  def unapply(rows: LogicalRDD): Option[MicroBatch] = for {
    context <- SparkSession.getActiveSession.map(_.sparkContext)
    stream <- SparkSession.getActiveSession.flatMap(runningStream)
    batch <- Option(context.getLocalProperty("streaming.sql.batchId"))
    root <- Option(context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY))
    execution <- Option(SQLExecution.getQueryExecution(root.toLong))
    // Any other execution may not have made its RDD yet.
    if execution.getClass.getSimpleName == "IncrementalExecution" && (execution.toRdd eq rows.rdd)
  } yield new MicroBatch(s"$stream $batch", execution.analyzed)
}
