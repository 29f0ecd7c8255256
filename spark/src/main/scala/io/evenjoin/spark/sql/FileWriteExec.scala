package io.evenjoin.spark.sql

import io.evenjoin.spark.metrics.JoinMetrics
import io.evenjoin.spark.shim.BlockFiles
import io.evenjoin.spark.statement.MicroBatch
import io.evenjoin.storage.commit.Manifest
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{CollectMetricsExec, RDDScanExec, UnaryExecNode}
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.datasources.BasicWriteJobStatsTracker
import org.apache.spark.sql.execution.metric.SQLMetric
import scala.jdk.CollectionConverters._

/** An operator that takes the place of Spark's command for writing files. */
trait FileWriteExec extends UnaryExecNode {
  override def output: Seq[Attribute] = Nil

  /** The metrics of Spark's own write, except the commit times, which our commit does not have. */
  override lazy val metrics: Map[String, SQLMetric] =
    BasicWriteJobStatsTracker.metrics -- Seq(BasicWriteJobStatsTracker.TASK_COMMIT_TIME, BasicWriteJobStatsTracker.JOB_COMMIT_TIME)

  protected final def postMetrics(result: Manifest): Unit = {
    val files = result.files.asScala
    metrics("numFiles").set(files.size.toLong)
    metrics("numOutputBytes").set(files.map(_.bytes).sum)
    metrics("numOutputRows").set(files.map(_.rows).sum)
    metrics("numParts").set(files.filter(_.isInFolder).map(_.folder).distinct.size.toLong)
    JoinMetrics.post(session.sparkContext, metrics.values)
    if (result eq FolderTarget.NothingWritten.manifest) runForItsEffects()
  }

  /** A skipped write still owes Spark the metrics of `observe`, and the state that a stream commits when its micro-batch is read. */
  private def runForItsEffects(): Unit = {
    val operators = new AdaptiveSparkPlanHelper {}.collect(child) { case operator => operator }
    if (operators.exists(_.isInstanceOf[CollectMetricsExec])) child.execute().count(): Unit
    else if (MicroBatch.runningStream(session).nonEmpty) operators.foreach {
      case batch: RDDScanExec => batch.rdd.count()
      case persisted: InMemoryTableScanExec => BlockFiles.rddOf(persisted.relation).count()
      case _ =>
    }
  }
}
