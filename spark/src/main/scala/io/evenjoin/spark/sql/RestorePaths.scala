package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.MissingFiles
import java.util.Collections
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, InMemoryFileIndex, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import scala.jdk.CollectionConverters._

/**
 * Puts back the partitions that an overwrite has set aside, for a read by paths or globs. Spark has expanded a glob by now,
 * and does not always keep it, so a read that may have missed a partition fails. That happens in the analysis that has
 * made the listing, so that no DataFrame keeps it.
 */
final class RestorePaths(spark: SparkSession) extends Rule[LogicalPlan] {
  import RestorePaths._

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (!RestoreTables.isSuspended) plan.foreach {
      case scan: LogicalRelation if scan.catalogTable.isEmpty && !scan.isStreaming =>
        Some(scan.relation).collect { case files: HadoopFsRelation => restoreOnce(files.location, files.options) }
      case scan: DataSourceV2Relation =>
        Some(scan.table).collect { case files: FileTable => restoreOnce(files.fileIndex, scan.options.asCaseSensitiveMap.asScala.toMap) }
      case _ =>
    }
    plan
  }

  private def restoreOnce(index: FileIndex, options: Map[String, String]): Unit =
    if (index.getClass == classOf[InMemoryFileIndex] && !options.get("__globPaths__").contains("false") && checked.add(index)) {
      val roots = index.rootPaths.toSet
      val files = index.asInstanceOf[InMemoryFileIndex].allFiles().map(_.getPath).toSet
      val filled = files.map(_.getParent)
      val folders = roots.map(root => if (files(root)) root.getParent else root).filter(folder => isPartition(folder) || !filled(folder))
      val isPlainPath = roots.size == 1 && options.get("path").exists(!_.exists(GlobCharacters.contains(_)))
      lazy val hadoop = spark.sessionState.newHadoopConfWithOptions(options)
      val restored = (if (isPlainPath) folders & roots else folders.map(tableOf)).filter(MissingFiles.restoreIfAny(hadoop, _))
      for (table <- restored.find(!roots(_))) {
        throw new EvenJoinException(
          ErrorCode.INPUT_CHANGED,
          s"An overwrite had set a partition of $table aside while the paths in it were listed. It is there again.",
          "Read them again.")
      }
      if (restored.nonEmpty) index.refresh()
    }
}

private object RestorePaths {
  private val GlobCharacters = "{}[]*?\\"

  /** By identity, because two listings of the same paths are equal. */
  private val checked =
    Collections.synchronizedSet(Collections.newSetFromMap(new ReferenceIdentityMap[FileIndex, java.lang.Boolean](WEAK, HARD)))

  private def isPartition(folder: Path): Boolean = folder.getName.matches("(?s)[^.].*=.*")

  private def tableOf(folder: Path): Path = if (isPartition(folder)) tableOf(folder.getParent) else folder
}
