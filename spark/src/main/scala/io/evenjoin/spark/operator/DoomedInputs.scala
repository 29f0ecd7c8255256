package io.evenjoin.spark.operator

import org.apache.hadoop.fs.Path
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, InsertIntoHadoopFsRelationCommand, LogicalRelationWithTable}

/**
 * Marks the tables whose files their own query overwrites. People do that, and get away with it since adaptive execution
 * shuffles a join's sides before the write empties its folder. Our operator would read them afterwards, and find nothing.
 */
object DoomedInputs extends Rule[LogicalPlan] {
  private val Doomed = TreeNodeTag[Unit]("evenjoin.doomed")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case write: InsertIntoHadoopFsRelationCommand if deletesFirst(write) =>
        write.query.foreachWithSubqueries(node => if (readsFrom(write.outputPath, node)) node.setTagValue(Doomed, ()))
      case _ =>
    }
    plan
  }

  def areReadBy(plan: LogicalPlan): Boolean = plan.exists(_.getTagValue(Doomed).nonEmpty)

  /** A dynamic overwrite of partitions deletes only when it commits. */
  private def deletesFirst(write: InsertIntoHadoopFsRelationCommand): Boolean = {
    val partitionMode = CaseInsensitiveMap(write.options).getOrElse("partitionOverwriteMode", conf.partitionOverwriteMode.toString)
    val isDynamic = partitionMode.equalsIgnoreCase("dynamic") && write.staticPartitions.size < write.partitionColumns.size
    write.mode == SaveMode.Overwrite && !isDynamic
  }

  /** Asks for the files last, since a catalog may have to list them. */
  private def readsFrom(folder: Path, node: LogicalPlan): Boolean = node match {
    case LogicalRelationWithTable(files: HadoopFsRelation, _) =>
      files.location.rootPaths.exists(root => holds(folder, root) || holds(root, folder)) &&
        files.inputFiles.exists(file => holds(folder, SparkPath.fromUrlString(file).toPath))
    case _ => false
  }

  /** By the path alone, since a file system can be named in several ways. */
  private def holds(folder: Path, path: Path): Boolean = s"${path.toUri.getPath}/".startsWith(s"${folder.toUri.getPath}/")
}
