package io.evenjoin.spark.statement

import scala.util.control.NonFatal

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTableType
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.plans.logical.{DropTable, LogicalPlan}
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{AlterTableDropPartitionCommand, AlterTableRenameCommand, DropTableCommand, TruncateTableCommand}

import io.evenjoin.spark.settings.Setting
import io.evenjoin.storage.commit.{FolderOutput, InPlaceOutput, RunRecord}

/**
 * Records that a DROP, TRUNCATE or RENAME is about to take a managed table's rows from its folder, and plans nothing. A job that empties a table
 * and then fills it must fill it again in a retry, and without this note its missing files could as well have been compacted.
 */
object NoteDeletions extends SparkStrategy {
  private val Whole = Seq(Map.empty[String, String])

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    plan match {
      case drop: DropTableCommand if runId.nonEmpty => note(plan, drop.tableName, Whole)
      case drop: DropTable if runId.nonEmpty =>
        for (name <- Some(drop.child).collect { case name: ResolvedIdentifier if name.catalog.name == "spark_catalog" => name.identifier }) {
          note(plan, TableIdentifier(name.name, name.namespace.headOption), Whole)
        }
      case truncate: TruncateTableCommand => note(plan, truncate.tableName, truncate.partitionSpec.fold(Whole)(Seq(_)))
      case drop: AlterTableDropPartitionCommand if !drop.retainData => note(plan, drop.tableName, drop.specs)
      case rename: AlterTableRenameCommand if runId.nonEmpty && !rename.isView => note(plan, rename.oldName, Whole)
      case _ =>
    }
    Nil
  }

  private def runId = Some(Setting.RUN_ID.text(SparkSession.active.sessionState.conf)).filter(_.nonEmpty)

  /** EXPLAIN plans a command too. A note that cannot be made costs the retry a question, so it fails no command. */
  private def note(command: LogicalPlan, name: TableIdentifier, partitions: Seq[TablePartitionSpec]): Unit =
    try {
      val spark = SparkSession.active
      val catalog = spark.sessionState.catalog
      val runs = RunningStatement.analyzed(spark).exists(_.getClass == command.getClass) && catalog.tableExists(name)
      for (table <- Some(name).filter(_ => runs).map(catalog.getTableMetadata) if table.tableType == CatalogTableType.MANAGED) {
        val (hadoop, root) = (spark.sessionState.newHadoopConfWithOptions(table.storage.properties), new Path(table.location))
        def stored(column: String) = table.partitionColumnNames.find(spark.sessionState.conf.resolver(_, column)).getOrElse(column)
        val folders = partitions.map(_.map { case (column, value) => getPartitionPathString(stored(column), value) })
        def isDeleted(file: String) = folders.exists(_.forall(folder => s"/$file".contains(s"/$folder/")))
        for (id <- runId) {
          val record = new RunRecord(hadoop, root, id)
          record.noteDeletionOf(RunStatement.attemptOf(spark, id, root, record), isDeleted(_))
          RunStatement.note(spark, RunLineage.Deletion(root))
        }
        if (FolderOutput.supports(hadoop, root)) InPlaceOutput.noteDeletionOf(hadoop, root.toString, isDeleted(_))
      }
    } catch { case NonFatal(failure) => logInfo(s"Could not note that rows of $name are deleted", failure) }
}
