package io.evenjoin.spark.guard

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{MissingFileSearch, WholeListing}
import io.evenjoin.storage.commit.WholeListing.Listing
import java.util.Collections
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{FileIndex, HadoopFsRelation, InMemoryFileIndex, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

/**
 * Puts back the folders that an overwrite has set aside, for a read by paths or globs. An index can list its roots again, but
 * cannot be given others, so a read whose glob has missed a folder fails. That happens in the analysis that has made the
 * listing, so that no DataFrame keeps it.
 */
final class RestorePaths(spark: SparkSession) extends Rule[LogicalPlan] {
  import RestorePaths._

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (!RestoreTables.isSuspended) plan.foreach {
      case scan: LogicalRelation if !scan.isStreaming =>
        try Some(scan.relation).collect { case files: HadoopFsRelation => restoreOnce(files.location, files.options, scan.catalogTable.nonEmpty) }
        catch {
          case NonFatal(failure) =>
            // The session keeps a table's index.
            scan.catalogTable.foreach(table => spark.sessionState.catalog.refreshTable(table.identifier))
            throw failure
        }
      case scan: DataSourceV2Relation =>
        Some(scan.table).collect { case files: FileTable =>
          restoreOnce(files.fileIndex, scan.options.asCaseSensitiveMap.asScala.toMap, isTable = false)
        }
      case _ =>
    }
    plan
  }

  private def restoreOnce(index: FileIndex, options: Map[String, String], isTable: Boolean): Unit = index match {
    case listed: InMemoryFileIndex if listed.getClass == classOf[InMemoryFileIndex] && !options.get("__globPaths__").contains("false") =>
      val patterns = PathPatterns.of(index, options)
      val isRecursive = options.exists { case (key, value) => key.equalsIgnoreCase("recursiveFileLookup") && value.equalsIgnoreCase("true") }
      // RestoreTables does any other table, and only for a statement that needs its files.
      if (!isTable || isRecursive || patterns.globs.nonEmpty) index.synchronized {
        if (!outcomes.containsKey(index)) outcomes.put(index, Try(restore(listed, options, patterns, isRecursive)))
        outcomes.get(index).get
      }
    case _ =>
  }

  private def restore(index: InMemoryFileIndex, options: Map[String, String], patterns: PathPatterns, isRecursive: Boolean): Unit = {
    val listing = CheckedListing.listingOf(index)
    val roots = listing.roots.asScala.toSet
    val folders = roots -- listing.files.asScala
    val hadoop = spark.sessionState.newHadoopConfWithOptions(options)
    val search = new MissingFileSearch(hadoop)
    val isOn = ReadWholeCommits.isOn(spark)

    val matches = patterns.qualified(hadoop).flatMap(search.along(_).asScala).filterNot(roots)
    val missed = matches.find(isIn(search.found.asScala)).orElse(if (isOn) notNew(matches, index, patterns, hadoop) else None)
      .orElse(matches.headOption.filter(_ => isOn && WholeListing.lacksAFolder(hadoop, listing, matches.asJava)))
    for (path <- missed) {
      throw new EvenJoinException(
        ErrorCode.INPUT_CHANGED,
        s"The paths to read may have missed files in $path, which an overwrite had set aside, or a job was committing. They are there now.",
        "Read them again.")
    }

    val lacksFiles =
      if (isRecursive) {
        val filled = listing.files.asScala.map(_.getParent)
        search.inTreesOf(folders.asJava).asScala.exists(file => isOn && !filled(file.getParent))
      } else {
        // A table whose partitions were all away looks flat, if its root has a file.
        val unfilled = withoutOwnFiles(listing)
        val takenForFlat = search.withPartitions((folders -- unfilled).asJava).asScala
        search.inPartitionsOf((unfilled ++ takenForFlat).asJava)
        takenForFlat.nonEmpty
      }
    if (lacksFiles || !search.found.isEmpty) {
      val columns = index.partitionSchema
      index.refresh()
      if (index.partitionSchema != columns) throw CheckedListing.partitionsChanged(index)
    }
  }

  /** One of the further matches that was there before Spark's expansion. Some are never found by Hadoop, such as checksum files. */
  private def notNew(matches: Seq[Path], index: FileIndex, patterns: PathPatterns, hadoop: Configuration): Option[Path] = {
    lazy val expansions = GlobExpansions.of(index)
    lazy val foundByHadoop = patterns.expand(hadoop)
    matches.find(path => MissingFileSearch.isVisible(path) && expansions.exists(_.mayHaveMissed(path)) && foundByHadoop(path))
  }
}

private[spark] object RestorePaths {

  /** By identity, because two listings of the same paths are equal. */
  private val outcomes = Collections.synchronizedMap(new ReferenceIdentityMap[FileIndex, Try[Unit]](WEAK, HARD))

  /** The roots that have partitions, or nothing. */
  def withoutOwnFiles(listing: Listing): Set[Path] =
    listing.roots.asScala.toSet -- listing.files.asScala -- listing.flatFolders.asScala

  def isIn(folders: collection.Set[Path])(path: Path): Boolean = path != null && (folders(path) || isIn(folders)(path.getParent))
}
