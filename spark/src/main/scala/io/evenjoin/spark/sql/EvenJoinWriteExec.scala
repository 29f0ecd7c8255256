package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind
import io.evenjoin.spark.metrics.ApplicationMetrics
import io.evenjoin.spark.metrics.JoinMetrics
import io.evenjoin.spark.operator.ProjectedJoin
import io.evenjoin.spark.rerun.{SparksRun, StaleBroadcasts}
import io.evenjoin.storage.commit.Manifest
import io.evenjoin.storage.parquet.DataFile
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.BasicWriteJobStatsTracker
import org.apache.spark.sql.execution.metric.SQLMetric
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

/**
 * Runs the join under it as the command line does: into our Parquet writer, followed by
 * our commit.
 */
case class EvenJoinWriteExec(@transient direct: DirectWrite, child: SparkPlan) extends UnaryExecNode {
  @transient private lazy val written: Array[InternalRow] = {
    val (last, manifest) = StartOver.ifNeeded(this) { planned =>
      val attempt = LookupsAsJoins.in(planned)
      attempt -> attempt.write()
    }
    postMetrics(manifest.files.asScala.toSeq)
    last.direct.target.afterCommit(session, manifest)
    Array.empty
  }

  override def output: Seq[Attribute] = Nil

  /** The metrics of Spark's own write, except the commit times, which our commit does not have. */
  override lazy val metrics: Map[String, SQLMetric] =
    BasicWriteJobStatsTracker.metrics -- Seq(BasicWriteJobStatsTracker.TASK_COMMIT_TIME, BasicWriteJobStatsTracker.JOB_COMMIT_TIME)

  override def executeCollect(): Array[InternalRow] = written

  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(written.toSeq, 1)

  private def write(): Manifest =
    try writeOursOrSparks()
    catch {
      case NonFatal(failure) if SparksRun.isOfExpression(failure) =>
        ApplicationMetrics.of(sparkContext).writeFailed(ErrorKind.USER)
        throw failure
    }

  private def writeOursOrSparks(): Manifest =
    try write(ProjectedJoin.of(child))
    catch {
      case NonFatal(failure) => direct.runInSparkAfter(failure, session).manifest
    }

  private def write(join: ProjectedJoin): Manifest = join.whenReady {
    StaleBroadcasts.check(join.plan)
    val committed = direct.run(session, join)
    if (!committed.alreadyThere) join.operator.postMetrics(committed.manifest.report)
    committed.manifest
  }

  private def postMetrics(files: Seq[DataFile]): Unit = {
    metrics("numFiles").set(files.size.toLong)
    metrics("numOutputBytes").set(files.map(_.bytes).sum)
    metrics("numOutputRows").set(files.map(_.rows).sum)
    metrics("numParts").set(files.filter(_.isInFolder).map(_.folder).distinct.size.toLong)
    JoinMetrics.post(sparkContext, metrics.values)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinWriteExec = copy(child = newChild)
}
