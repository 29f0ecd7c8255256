package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind
import io.evenjoin.spark.metrics.{ApplicationMetrics, JoinMetrics}
import io.evenjoin.spark.rerun.SparksRun
import io.evenjoin.storage.commit.Manifest
import io.evenjoin.storage.parquet.DataFile
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.UnaryExecNode
import org.apache.spark.sql.execution.datasources.BasicWriteJobStatsTracker
import org.apache.spark.sql.execution.metric.SQLMetric
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

/** An operator that runs the plan under it into our Parquet writer, followed by our commit. */
trait CommittingExec extends UnaryExecNode {
  def direct: DirectWrite

  override def output: Seq[Attribute] = Nil

  /** The metrics of Spark's own write, except the commit times, which our commit does not have. */
  override lazy val metrics: Map[String, SQLMetric] =
    BasicWriteJobStatsTracker.metrics -- Seq(BasicWriteJobStatsTracker.TASK_COMMIT_TIME, BasicWriteJobStatsTracker.JOB_COMMIT_TIME)

  /** The operator that writes in its place, if what it finds at its start calls for another plan. */
  protected def settled: CommittingExec = this

  protected def write(): Manifest

  protected final def runToCommit(): Unit = {
    val (last, manifest) =
      try StartOver.ifNeeded(this) { planned =>
        val attempt = planned.settled
        attempt -> attempt.write()
      } catch {
        case NonFatal(failure) if SparksRun.isOfExpression(failure) =>
          ApplicationMetrics.of(session.sparkContext).writeFailed(ErrorKind.USER)
          throw failure
      }
    postMetrics(manifest.files.asScala.toSeq)
    last.direct.target.afterCommit(session, manifest)
  }

  private def postMetrics(files: Seq[DataFile]): Unit = {
    metrics("numFiles").set(files.size.toLong)
    metrics("numOutputBytes").set(files.map(_.bytes).sum)
    metrics("numOutputRows").set(files.map(_.rows).sum)
    metrics("numParts").set(files.filter(_.isInFolder).map(_.folder).distinct.size.toLong)
    JoinMetrics.post(session.sparkContext, metrics.values)
  }
}
