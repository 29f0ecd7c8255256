package io.evenjoin.spark.statement

import scala.util.control.NonFatal

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTableType
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{AlterTableDropPartitionCommand, TruncateTableCommand}

import io.evenjoin.storage.commit.{FolderOutput, InPlaceOutput}

/**
 * Records that a TRUNCATE or DROP PARTITION is about to delete the rows of an interrupted commit, and plans nothing. Without this note, the
 * next write could not tell that from a compaction, and would ask the user.
 */
object NoteDeletions extends SparkStrategy {
  private val Whole = Seq(Map.empty[String, String])

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    plan match {
      case truncate: TruncateTableCommand => note(plan, truncate.tableName, truncate.partitionSpec.fold(Whole)(Seq(_)))
      case drop: AlterTableDropPartitionCommand if !drop.retainData => note(plan, drop.tableName, drop.specs)
      case _ =>
    }
    Nil
  }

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
        if (FolderOutput.supports(hadoop, root)) InPlaceOutput.noteDeletionOf(hadoop, root.toString, isDeleted(_))
      }
    } catch { case NonFatal(failure) => logInfo(s"Could not note that rows of $name are deleted", failure) }
}
