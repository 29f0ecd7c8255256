package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.ProjectedJoin
import io.evenjoin.spark.rerun.StaleBroadcasts
import io.evenjoin.storage.commit.Manifest
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import scala.util.control.NonFatal

/** Runs the join under it as the command line does, so that its tiles reach the writer whole. */
case class EvenJoinWriteExec(@transient direct: DirectWrite, child: SparkPlan) extends CommittingExec {
  @transient private lazy val written: Array[InternalRow] = {
    runToCommit()
    Array.empty
  }

  private[sql] def source: WrittenJoin = direct.source.asInstanceOf[WrittenJoin]

  override def executeCollect(): Array[InternalRow] = written

  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(written.toSeq, 1)

  override protected def settled: CommittingExec = LookupsAsJoins.in(StartOver.ifChangedByOthers(this))

  override protected def write(): Manifest =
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

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinWriteExec = copy(child = newChild)
}
