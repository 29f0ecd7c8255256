package io.evenjoin.spark.guard

import io.evenjoin.storage.commit.MissingFiles
import io.evenjoin.storage.table.LocalListing
import java.io.File
import java.util.Collections
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, InMemoryFileIndex, LogicalRelation}
import scala.jdk.CollectionConverters._

/**
 * Lists a flat local folder again if Spark's listing is partial; see [[LocalListing]]. Each listing is checked once, in the
 * analysis that has made it, because a DataFrame must not get the files that are added later.
 */
final class RelistFolders(spark: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    for {
      files <- plan.collect { case scan: LogicalRelation => scan.relation }.collect { case files: HadoopFsRelation => files }
      index <- Some(files.location).collect { case index: InMemoryFileIndex => index }
      if files.partitionSchema.isEmpty && index.rootPaths.exists(_.toUri.getScheme == "file") && RelistFolders.checked.add(index)
    } for (_ <- 1 until LocalListing.ATTEMPTS if isPartial(index, files.options)) index.refresh()
    plan
  }

  private def isPartial(index: InMemoryFileIndex, options: Map[String, String]): Boolean = {
    val roots = index.rootPaths.toSet
    index.allFiles().groupBy(_.getPath.getParent).exists { case (folder, listed) =>
      roots(folder) && folder.toUri.getScheme == "file" && {
        if (!new File(folder.toUri.getPath).exists) {
          MissingFiles.restoreIfAny(spark.sessionState.newHadoopConfWithOptions(options), folder)
        }
        LocalListing.isPartial(folder, listed.asJava)
      }
    }
  }
}

private[spark] object RelistFolders {

  /** By identity, because two listings of the same paths are equal. */
  private val checked =
    Collections.synchronizedSet(Collections.newSetFromMap(new ReferenceIdentityMap[InMemoryFileIndex, java.lang.Boolean](WEAK, HARD)))
}
