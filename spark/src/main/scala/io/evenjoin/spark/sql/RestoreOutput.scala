package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.storage.commit.{FolderOutput, InPlaceOutput}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.command.DataWritingCommand
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * Before any write into a folder, Spark's own too, puts back the old files that a crashed overwrite of ours has moved
 * aside. Otherwise the write would make the missing folder or partition anew, and the old files could never return. A
 * query that reads the folder has taken it for empty, so it lists it again.
 */
final class RestoreOutput(spark: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    for (folder <- folderOf(plan)) {
      val hadoop = spark.sessionState.newHadoopConf()
      val root = folder.getFileSystem(hadoop).makeQualified(folder)
      // Where we may not look, no job of ours has set anything aside.
      val restored =
        try FolderOutput.supports(hadoop, root) && InPlaceOutput.recover(hadoop, root.toString)
        catch { case refusal: EvenJoinException if refusal.code.kind == USER => false }
      if (restored) FolderTarget.listingsOf(root, plan).foreach(_.refresh())
    }
    plan
  }

  private def folderOf(plan: LogicalPlan): Option[Path] = plan match {
    case write: InsertIntoHadoopFsRelationCommand => Some(write.outputPath)
    // Hive's command, whose class may be absent.
    case write: DataWritingCommand =>
      write.productIterator.collectFirst { case table: CatalogTable => table.storage.locationUri }.flatten.map(new Path(_))
    case _ => None
  }
}
