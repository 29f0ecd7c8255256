package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{FolderOutput, InPlaceOutput, MissingFiles}
import java.nio.file.InvalidPathException
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.command.DataWritingCommand
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import scala.util.Try

/**
 * Before any write into a folder, Spark's own too, puts back the old files that a crashed overwrite of ours has moved
 * aside. Otherwise the write would make the missing folder or partition anew, and the old files could never return. A
 * query that reads the folder has taken it for empty, so it lists it again.
 */
final class RestoreOutput(spark: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    for {
      (folder, options) <- plan.collect(Function.unlift(folderOf))
      hadoop = spark.sessionState.newHadoopConfWithOptions(options)
      // A file system that cannot be opened is Spark's to fail on.
      root <- Try(folder.getFileSystem(hadoop).makeQualified(folder))
    } {
      // No job of ours has set anything aside where we may not look, or among names that the locale cannot spell.
      val restored =
        try FolderOutput.supports(hadoop, root) && recover(hadoop, root)
        catch {
          case refusal: EvenJoinException if refusal.code.kind == USER && refusal.code != ErrorCode.OUTPUT_EXISTS => false
          case _: InvalidPathException => false
        }
      if (restored) FolderTarget.listingsOf(root, plan).foreach(_.refresh())
    }
    plan
  }

  /** Throws if old files cannot go back, because somebody has made their folder again and left it empty. */
  private def recover(hadoop: Configuration, out: Path): Boolean = {
    val restored = MissingFiles.restoreIfAny(hadoop, out)
    InPlaceOutput.recover(hadoop, out.toString) || restored
  }

  /** A write's folder, and its options, which may set up the file system. */
  private def folderOf(plan: LogicalPlan): Option[(Path, Map[String, String])] = plan match {
    case write: InsertIntoHadoopFsRelationCommand => Some(write.outputPath -> write.options)
    // Hive's command, whose class may be absent.
    case write: DataWritingCommand =>
      write.productIterator.collectFirst { case table: CatalogTable => table.storage.locationUri }.flatten.map(new Path(_) -> Map.empty)
    case _ => None
  }
}
