package io.evenjoin.spark.iceberg

import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.tableformat.StockPlan
import io.evenjoin.storage.tableformat.ForcedWrites
import org.apache.iceberg.spark.source.HasIcebergCatalog
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, V2CreateTableAsSelectPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy, UnaryExecNode}
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import scala.collection.mutable.ListBuffer

/**
 * Plans CREATE and REPLACE TABLE AS of a join in a catalog of Iceberg's. Spark commits the staged table only after our
 * write to it has ended, so the metadata of that commit is forced to disk here.
 */
final class StagedTableStrategy(spark: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case create: V2CreateTableAsSelectPlan if create.query.containsPattern(JOIN) && !isSwitchedOff =>
      Seq(create.name).collect {
        case name: ResolvedIdentifier if name.catalog.isInstanceOf[HasIcebergCatalog] =>
          ForceIcebergCommitExec(StockPlan.of(spark, plan))
      }
    case _ => Nil
  }

  private def isSwitchedOff: Boolean = Setting.MODE.choice(spark.sessionState.conf, "auto", "always", "never") == "never"
}

/** Runs Spark's command, and then forces the metadata of the table that it has made, if the write was ours. */
final case class ForceIcebergCommitExec(child: SparkPlan) extends V2CommandExec with UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def run(): Seq[InternalRow] = {
    val written = ListBuffer.empty[(IcebergFiles, List[ForcedWrites])]
    ForceIcebergCommitExec.staged.set(written)
    val rows =
      try child.executeCollect().toSeq
      finally {
        ForceIcebergCommitExec.staged.remove()
        written.flatMap(_._2).foreach(_.close())
      }
    written.foreach(_._1.forceCommit())
    rows
  }

  override protected def withNewChildInternal(newChild: SparkPlan): ForceIcebergCommitExec = copy(child = newChild)
}

private object ForceIcebergCommitExec {

  /** The writes of the command that this thread runs. The catalog is not asked: that could fail after the commit. */
  private val staged = new ThreadLocal[ListBuffer[(IcebergFiles, List[ForcedWrites])]]

  def noteWrite(files: IcebergFiles): Unit = Option(staged.get).foreach(_ += files -> files.forceWrites())
}
