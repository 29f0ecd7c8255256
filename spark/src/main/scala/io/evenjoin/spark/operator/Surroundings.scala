package io.evenjoin.spark.operator

import org.apache.hadoop.fs.Path
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, InsertIntoHadoopFsRelationCommand, LogicalRelationWithTable}

/**
 * What the rest of a query assumes of Spark's joins, and cannot of ours. A join is planned without sight of what lies
 * above it, and some joins are made only later, from subqueries; so this leaves marks on the tables below.
 *
 *  - A query may overwrite its own input, since adaptive execution shuffles a join's sides before the write empties its
 *    folder. Our operator would read them afterwards, and find nothing.
 *  - `randomSplit` runs its input once for each part, and needs the same rows in the same partitions each time. Ours
 *    depend on where tasks ran, so some rows would be in two parts and others in none.
 */
object Surroundings extends Rule[LogicalPlan] {
  private val Overwritten = TreeNodeTag[Unit]("evenjoin.overwritten")
  private val Split = TreeNodeTag[Unit]("evenjoin.split")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach {
      case write: InsertIntoHadoopFsRelationCommand if deletesFirst(write) =>
        write.query.foreachWithSubqueries(node => if (readsFrom(write.outputPath, node)) node.setTagValue(Overwritten, ()))
      case sample: Sample if isSortedToSplit(sample.child) => sample.collectLeaves().foreach(_.setTagValue(Split, ()))
      case _ =>
    }
    plan
  }

  def objection(join: Join): Option[String] =
    if (join.exists(_.getTagValue(Overwritten).nonEmpty)) Some("it reads files that its query overwrites")
    else Option.when(isYetToBeSplit(join))("randomSplit needs the same partitions from each run")

  private def isSortedToSplit(plan: LogicalPlan): Boolean = plan match {
    case project: Project => isSortedToSplit(project.child)
    case sort: Sort => !sort.global
    case _ => false
  }

  private def isYetToBeSplit(plan: LogicalPlan): Boolean =
    !plan.isInstanceOf[Sample] && (plan.getTagValue(Split).nonEmpty || plan.children.exists(isYetToBeSplit))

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
