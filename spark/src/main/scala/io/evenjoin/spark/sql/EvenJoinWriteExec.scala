package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.EvenJoinExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Runs the [[EvenJoinExec]] under it as the command line does: into the tile writer, and then one atomic commit. */
case class EvenJoinWriteExec(@transient direct: DirectWrite, child: SparkPlan) extends UnaryExecNode {
  @transient private lazy val written: Array[InternalRow] = operator.whenReady {
    operator.show(direct.run(session, operator).manifest.report)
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
