package io.evenjoin.spark.guard

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.storage.commit.{MissingFileSearch, WholeListing}
import io.evenjoin.storage.commit.WholeListing.{Listing, Part}
import io.evenjoin.storage.table.LocalListing
import java.io.File
import java.net.URI
import java.nio.file.Files
import java.util.Collections
import java.util.concurrent.ConcurrentHashMap
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceIdentityMap
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, GlobFilter, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources
import org.apache.spark.sql.execution.datasources.{FileIndex, InMemoryFileIndex, LogicalRelation}
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.hashing.byteswap64

/** One of Spark's indexes as a reader of [[WholeListing]]. Each listing of an index is checked only once. */
private abstract class CheckedListing(spark: SparkSession, scan: LogicalPlan, index: FileIndex, options: Map[String, String], outputs: Seq[Path])
    extends WholeListing.Reader {
  import CheckedListing._

  private var last: Listing = _
  private var emptyFiles: Seq[FileStatus] = Nil

  protected lazy val hadoop: Configuration = spark.sessionState.newHadoopConfWithOptions(options)

  protected def listed(): InMemoryFileIndex

  /** Whether Spark has just read these folders, so that no query has seen their files yet. */
  protected def isNew(listing: Listing): Boolean

  /** A refresh passes over the roots that are set aside, and [[RestorePaths]] has seen only the first listing. */
  protected def refreshedGlobs: Seq[Path] = Nil

  /** Returns the part of an interrupted commit that the listing has. */
  def settle(): Option[Part] = {
    val whole = wholeListingsOf(index)
    if (whole.contains(fingerprint(listing()))) None
    else {
      var incomplete = WholeListing.settle(hadoop, last, this).toScala
      // A file that the disk failed to describe for a moment looks like one that was added since, which a new listing may have.
      if (lacksFiles() && isNew(last)) {
        refresh()
        incomplete = WholeListing.settle(hadoop, listing(), this).toScala
        lacksFiles(): Unit
      }
      if (incomplete.isEmpty) whole.add(fingerprint(last))
      incomplete
    }
  }

  private def lacksFiles(): Boolean = {
    val names = new GlobFilter(CaseInsensitiveMap(options).getOrElse("pathGlobFilter", "*"))
    // A batch plans all its lines first, when an earlier one has yet to write a link's target.
    def mayComeLater(entry: File) = ReadWholeCommits.isPlanningAhead && Files.notExists(entry.toPath)
    emptyFiles.exists(LocalListing.hidesData) || LocalListing.lacksFiles(
      last.roots, last.files, path => (path.getName.contains("=") || names.accept(path)) && !mayComeLater(new File(path.toUri.getPath)))
  }

  override def listing(): Listing = {
    val files = listed()
    last = listingOf(files)
    emptyFiles = files.allFiles().filter(_.getLen == 0)
    last
  }

  override def writes(folders: java.util.Set[Path]): Boolean = outputs.exists(output => folders.asScala.exists(isSame(output, _)))

  override def refresh(): Unit = index.refresh()

  override def restore(): Unit = {
    val search = new MissingFileSearch(hadoop)
    val unfilled = RestorePaths.withoutOwnFiles(last)
    if (unfilled.nonEmpty) refreshedGlobs.foreach(search.along)
    val restored = search.inPartitionsOf(unfilled.asJava).found
    new RestoreTables(spark).apply(scan)
    if (!restored.isEmpty) refresh()
  }
}

private object CheckedListing {
  private val wholeListings = Collections.synchronizedMap(new ReferenceIdentityMap[FileIndex, java.util.Set[Long]](WEAK, HARD))

  /** For each index of some partitions of a table, what the catalog would select now. */
  private val selections = Collections.synchronizedMap(new ReferenceIdentityMap[FileIndex, () => Seq[Path]](WEAK, HARD))

  /** For each table of the catalog, the partitions whose files Spark has cached. */
  private val listedPartitions: java.util.Map[FileIndex, java.util.Set[Path]] =
    Collections.synchronizedMap(new ReferenceIdentityMap[FileIndex, java.util.Set[Path]](WEAK, HARD))

  final class OfFolders(spark: SparkSession, scan: LogicalPlan, index: InMemoryFileIndex, options: Map[String, String], outputs: Seq[Path])
      extends CheckedListing(spark, scan, index, options, outputs) {
    private var isRefreshed = false
    private val isFirstCheck: Boolean = Option(wholeListings.get(index)).forall(_.isEmpty)

    /** A statement that does not read the files, such as DESCRIBE, must neither fail on them nor restore a table. */
    def settleIfNew(): Unit = if (!wholeListings.containsKey(index) && !isEmptyTable) {
      try settle()
      catch { case failure: EvenJoinException if failure.code != ErrorCode.INPUT_CHANGED => }
    }

    /** A new listing is of no use if the query was planned for other partition columns, or other partitions. */
    override def settle(): Option[Part] = {
      val columns = index.partitionSchema
      val incomplete = super.settle()
      val selection = Option(selections.get(index)).filter(_ => isRefreshed)
      if (index.partitionSchema != columns || selection.exists(_().toSet != index.rootPaths.toSet)) throw partitionsChanged(index)
      incomplete
    }

    /** It is called only for a listing that is new, and may have files of ours. */
    override def restore(): Unit = {
      isRefreshed = true
      super.restore()
    }

    override def hasGlobs(): Boolean = patterns.globs.nonEmpty

    /** A DataFrame keeps its roots through a refresh, and those may have only some folders of a later commit. */
    def failureAfterRefresh: Option[EvenJoinException] =
      Some(patterns).filter(_.globs.nonEmpty && wholeListings.containsKey(index) && !selections.containsKey(index)).flatMap { globs =>
        val now = listing()
        try {
          if (wholeListingsOf(index).asScala.exists(_ != fingerprint(now))) WholeListing.requireAllRoots(hadoop, now, () => globs.expand(hadoop).asJava)
          None
        } catch { case failure: EvenJoinException => Some(failure) }
      }

    /** Once its listing has been whole, [[failureAfterRefresh]] does this check. */
    override def laterRoots(): java.util.Set[Path] =
      if (!wholeListingsOf(index).isEmpty || selections.containsKey(index)) Collections.emptySet[Path]
      else patterns.expand(hadoop).asJava

    override protected def listed(): InMemoryFileIndex = index

    override protected def isNew(listing: Listing): Boolean = isFirstCheck && !selections.containsKey(index)

    override protected def refreshedGlobs: Seq[Path] =
      if (wholeListingsOf(index).isEmpty || selections.containsKey(index)) Nil else patterns.qualified(hadoop)

    private def patterns = PathPatterns.of(index, options)

    private def isEmptyTable = scan match {
      case table: LogicalRelation => table.catalogTable.nonEmpty && index.allFiles().isEmpty
      case _ => false
    }
  }

  /** It has the name of Spark's class, which plans show. */
  final class CatalogFileIndex(spark: SparkSession, scan: LogicalPlan, sparks: datasources.CatalogFileIndex, outputs: Seq[Path])
      extends datasources.CatalogFileIndex(spark, sparks.table, sparks.sizeInBytes) {
    override def refresh(): Unit = sparks.refresh()

    override def filterPartitions(filters: Seq[Expression]): InMemoryFileIndex =
      if (RestoreTables.isSuspended) sparks.filterPartitions(filters) else wholePartitions(filters)

    private def wholePartitions(filters: Seq[Expression]): InMemoryFileIndex = {
      val partitions = new OfPartitions(spark, scan, sparks, filters, outputs)
      val incomplete = partitions.settle()
      for (part <- incomplete if !part.isBeingRepaired) throw part.error
      val selected = partitions.selected
      listedPartitionsOf(sparks).addAll(selected.rootPaths.asJava)
      if (incomplete.isEmpty) wholeListingsOf(selected).add(fingerprint(listingOf(selected)))
      val table = sparks
      selections.put(selected, () => table.filterPartitions(filters).rootPaths)
      selected
    }
  }

  private final class OfPartitions(
      spark: SparkSession, scan: LogicalPlan, index: datasources.CatalogFileIndex, filters: Seq[Expression], outputs: Seq[Path])
      extends CheckedListing(spark, scan, index, Map.empty, outputs) {
    var selected: InMemoryFileIndex = _

    override def finds(folders: java.util.Set[Path]): Boolean = {
      val known = spark.sessionState.catalog.listPartitions(index.table.identifier).map(_.location.getPath).toSet
      folders.asScala.forall(folder => known(folder.toUri.getPath))
    }

    override protected def isNew(listing: Listing): Boolean = !listedPartitionsOf(index).containsAll(listing.roots)

    override protected def listed(): InMemoryFileIndex = {
      selected = index.filterPartitions(filters)
      selected
    }
  }

  def partitionsChanged(index: FileIndex): EvenJoinException = new EvenJoinException(
    ErrorCode.INPUT_CHANGED,
    s"The partitions of ${index.rootPaths.head} changed while they were listed.",
    "Read the table again.")

  /** A default port may be left out. */
  private def isSame(one: Path, other: Path): Boolean = {
    def parts(uri: URI) = (uri.getScheme, Option(uri.getAuthority).map(_.stripSuffix(s":${uri.getPort}")), uri.getPath)
    parts(one.toUri) == parts(other.toUri) && (Set(one.toUri.getPort, other.toUri.getPort) - -1).size <= 1
  }

  private def wholeListingsOf(index: FileIndex) = wholeListings.computeIfAbsent(index, _ => ConcurrentHashMap.newKeySet[Long]())

  private def listedPartitionsOf(table: FileIndex): java.util.Set[Path] = listedPartitions.computeIfAbsent(table, _ => ConcurrentHashMap.newKeySet[Path]())

  def listingOf(index: InMemoryFileIndex) = new Listing(index.rootPaths.toSet.asJava, index.allFiles().map(_.getPath).toSet.asJava)

  private def fingerprint(listing: Listing): Long =
    (listing.roots.asScala.iterator ++ listing.files.asScala.iterator).map(path => byteswap64(path.hashCode.toLong)).sum
}
