package io.evenjoin.spark.sql

import io.evenjoin.spark.{JoinProgress, PlannedJoin}
import io.evenjoin.spark.write.{CommittedJoin, InputFiles, WriteRequest}
import java.util.UUID
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** A Parquet write of a join's own columns. */
final case class DirectWrite(write: InsertIntoHadoopFsRelationCommand, join: Join, selection: Selection) {

  /** The text of a query does not decide its result, so no two writes count as the same job. */
  def request: WriteRequest = {
    val options = java.util.Map.of("sql", s"${join.joinType.sql} JOIN ON ${join.condition.get.sql}", "write", s"${UUID.randomUUID}")
    new WriteRequest(write.outputPath.toString, write.mode == SaveMode.Overwrite, "", "", options)
  }

  override def toString: String = s"${write.outputPath}, ${write.mode}"
}

/** Runs the [[EvenJoinExec]] under it as the command line does: into the tile writer, and then one atomic commit. */
case class EvenJoinWriteExec(@transient direct: DirectWrite, child: SparkPlan) extends UnaryExecNode {
  @transient private lazy val written: Array[InternalRow] = operator.whenReady {
    val join = PlannedJoin.of(DataTypeUtils.fromAttributes(direct.write.outputColumns), ForcedJoin.of(operator, direct.selection))
    val result = CommittedJoin.run(session, join, InputFiles.of(direct.join), direct.request, JoinProgress.NONE)
    operator.show(result.manifest.report)
    forgetOldFiles()
    Array.empty
  }

  override def output: Seq[Attribute] = Nil

  override def executeCollect(): Array[InternalRow] = written

  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(written.toSeq, 1)

  private def operator = child.asInstanceOf[EvenJoinExec]

  private def forgetOldFiles(): Unit = {
    val path = direct.write.outputPath
    direct.write.fileIndex.foreach(_.refresh())
    session.sharedState.cacheManager.recacheByPath(session, path, path.getFileSystem(session.sessionState.newHadoopConf()))
  }

  override protected def withNewChildInternal(newChild: SparkPlan): EvenJoinWriteExec = copy(child = newChild)
}
