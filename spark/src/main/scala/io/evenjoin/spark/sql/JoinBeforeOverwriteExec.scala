package io.evenjoin.spark.sql

import io.evenjoin.spark.aggregate.EvenJoinAggregateExec
import io.evenjoin.spark.operator.EvenJoinExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.command.DataWritingCommandExec
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles, WriteFilesExec}

/**
 * Runs our joins before Spark's own overwrite empties its folder. Adaptive execution shuffles the
 * sides of Spark's joins that early, so users overwrite a table that they read, and expect a query
 * that fails on its input to leave the old files. Our operator shuffles when it is asked for its
 * RDD, and the write is then given that same RDD.
 */
final case class JoinBeforeOverwriteExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def executeCollect(): Array[InternalRow] = afterJoins(child.executeCollect())

  override protected def doExecute(): RDD[InternalRow] = afterJoins(child.execute())

  private def afterJoins[T](write: => T): T = {
    child.foreach(EvenJoinExec.noteOverwriteAbove)
    // Adaptive execution fills caches first, but Spark uses it only for a plan with an exchange, and our join has none.
    if (conf.adaptiveExecutionEnabled)
      child.collect { case scan: InMemoryTableScanExec => scan }.foreach(_.baseCacheRDD().foreachPartition(_ => ()))
    queries.foreach(query => (if (query.supportsColumnar) query.executeColumnar() else query.execute()).partitions)
    write
  }

  /** Under the writer of another extension, only our joins are known to be executable by themselves. */
  private def queries: Seq[SparkPlan] = child.children.flatMap {
    case files: WriteFilesExec => Seq(files.child)
    case other => joinsIn(other)
  }

  private def joinsIn(plan: SparkPlan): Seq[SparkPlan] = plan match {
    case _: EvenJoinExec | _: EvenJoinAggregateExec => Seq(plan)
    case _ => plan.children.flatMap(joinsIn)
  }

  override protected def withNewChildInternal(newChild: SparkPlan): JoinBeforeOverwriteExec = copy(child = newChild)
}

/**
 * Inserts [[JoinBeforeOverwriteExec]]. Only a columnar rule sees the final plan both with adaptive
 * execution and without.
 */
object JoinBeforeOverwrite extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = inserted(_)

  private def inserted(plan: SparkPlan): SparkPlan = plan match {
    case DataWritingCommandExec(write: InsertIntoHadoopFsRelationCommand, files)
        if write.mode == SaveMode.Overwrite && write.query.isInstanceOf[WriteFiles] && WriteFallbackReasons.runsOurJoin(files) =>
      JoinBeforeOverwriteExec(plan)
    case _: JoinBeforeOverwriteExec => plan
    // Gluten puts an operator of its own above the root while the columnar rules run.
    case _ if plan.children.size == 1 => plan.mapChildren(inserted)
    case other => other
  }
}
