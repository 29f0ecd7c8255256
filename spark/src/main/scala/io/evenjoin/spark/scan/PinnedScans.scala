package io.evenjoin.spark.scan

import io.evenjoin.storage.version.FileVersions
import java.util.{Collections, UUID, WeakHashMap}
import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._

/**
 * The file versions that one statement pinned when it was planned, for the scans that have no [[VersionedParquet]] to
 * carry them. Spark copies and rebuilds a relation but keeps its options, so each such relation gets one option, which
 * names this object.
 */
private final class PinnedScans {
  private val id = UUID.randomUUID.toString
  private val byTable = TrieMap.empty[Any, List[ScannedFiles]]
  PinnedScans.Live.put(id, byTable)

  /**
   * Records a scan's files, and returns the option for its relation. That is the same for all of a statement's scans,
   * so that Spark can still reuse a shuffle.
   */
  def add(table: Any, files: ScannedFiles): (String, String) = {
    byTable(table) = files :: byTable.getOrElse(table, Nil)
    PinnedScans.Key -> id
  }
}

private[spark] object PinnedScans {
  val Key = "evenjoin.pinned"

  /** Stands for all tables but Hive's, since the optimizer may change a relation's listing and its columns. */
  private[scan] case object FileSources

  /**
   * The pinned files of each statement, by id. The keys are weak, so an entry lasts as long as some plan holds its id.
   */
  private val Live = Collections.synchronizedMap(new WeakHashMap[String, TrieMap[Any, List[ScannedFiles]]])

  private[scan] def of(options: Map[String, String], table: Any): Option[Seq[ScannedFiles]] =
    options.get(Key).flatMap(id => Option(Live.get(id))).flatMap(_.get(table))

  private[scan] def versions(options: Map[String, String]): Option[FileVersions] =
    of(options, FileSources).map(scans => new FileVersions(new java.util.HashMap(scans.flatMap(_.versions.byPath.asScala).toMap.asJava)))
}
