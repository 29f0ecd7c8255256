package io.evenjoin.spark.scan

import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.storage.scan.FooterCache
import io.evenjoin.storage.version.FileVersions
import org.apache.commons.codec.digest.DigestUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.FileSourceOptions
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeMap, Expression, PredicateHelper, RuntimeReplaceable, SubqueryExpression, Unevaluable}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LeafNode, LogicalPlan}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2ScanRelation, FileScan}
import org.apache.spark.sql.types.StructType
import scala.jdk.CollectionConverters._

/**
 * The files that one scan of a plan reads, with their versions. Partitions that it prunes may
 * change freely.
 *
 * @param partitionValues those of each file's rows. A catalog may change them without touching a file.
 * @param leftToReaders whether a subquery selects the partitions. Only the readers learn which, so
 *   their checks must suffice for a file that was replaced.
 */
final class ScannedFiles private (
    files: Seq[FileStatus],
    partitionValues: Seq[String],
    private[scan] val versions: FileVersions,
    mayBeMissing: Boolean,
    leftToReaders: Boolean,
    hadoop: Configuration) {

  /** The files' names, versions and partition values, as text that is the same in any application. */
  def describe(ignored: Path => Boolean): Seq[String] =
    files.zip(partitionValues).collect { case (file, values) if !ignored(file.getPath) => versions.describe(file) + values }.sorted

  /** For a reader that lists the files itself, and so fails on a missing one if it needs it. */
  private[scan] def allowingMissing = new ScannedFiles(files, partitionValues, versions, mayBeMissing = true, leftToReaders, hadoop)

  /** For a reader that has just listed the files by itself. As in tasks, a change of times alone is left to [[requireUnchanged]]. */
  private[scan] def requireSameFiles(): Unit = FileVersions.of(files.map(_.getPath).asJava, hadoop).byPath.forEach { (file, found) =>
    versions.find(file).filter(version => !(mayBeMissing && found.isMissing) && !version.isSameFileAs(found)).ifPresent(_.require(file, found))
  }

  private[scan] def checkInTasks(spark: SparkSession): VersionCheck = VersionCheck(spark, versions, hadoop, mayBeMissing)

  def requireUnchanged(): Unit = {
    val now = FileVersions.of(files.map(_.getPath).asJava, hadoop)
    now.byPath.forEach { (file, found) =>
      versions.find(file).ifPresent { version =>
        if (!(mayBeMissing && found.isMissing) && (!leftToReaders || version.isSameFileAs(found))) version.require(file, found)
      }
    }
  }
}

object ScannedFiles extends PredicateHelper {

  /**
   * An option that marks a changed relation. All Parquet formats compare equal, so Spark would
   * otherwise drop the change.
   */
  private val Versioned = "evenjoin.versioned" -> "true"

  /**
   * Whether files can be replaced in place. A table format never reuses a file name, and so needs
   * no versions.
   */
  def mayChange(index: FileIndex): Boolean = index.isInstanceOf[InMemoryFileIndex] || index.isInstanceOf[CatalogFileIndex]

  /** The same plan, bound to the versions that its files have now. */
  def withVersions(plan: LogicalPlan): LogicalPlan = {
    val pinned = new PinnedScans
    FirstVersionSources(plan).transformDownWithSubqueries {
      case filter @ Filter(condition, table: LeafNode) => filter.copy(child = withVersions(table, Some(condition), pinned))
      case table: LeafNode => withVersions(table, None, pinned)
    }
  }

  /** The same for a plan that has run, and is bound to older versions. */
  def withNewVersions(plan: LogicalPlan): LogicalPlan = withVersions(withoutStages(plan).transformDownWithSubqueries {
    case table: HiveTableRelation =>
      table.copy(tableMeta = table.tableMeta.copy(ignoredProperties = table.tableMeta.ignoredProperties - PinnedScans.Key))
    case table: LogicalRelation => withoutVersions(table)
  })

  private def withoutVersions(table: LogicalRelation): LogicalRelation = table.relation match {
    case source: HadoopFsRelation =>
      val format = source.fileFormat match {
        case _: VersionedParquet => new ParquetFileFormat
        case other => other
      }
      val options = source.options - Versioned._1 - PinnedScans.Key
      table.copy(relation = source.copy(fileFormat = format, options = options)(source.sparkSession))
    case _ => table
  }

  /**
   * The files of each scan in a plan and its subqueries. A scan that has no versions yet takes the
   * current ones.
   */
  def of(spark: SparkSession, plan: LogicalPlan): java.util.List[ScannedFiles] = within(spark, plan).asJava

  /** The listing of each table of files in a plan and its subqueries. */
  def indexes(plan: LogicalPlan): Seq[FileIndex] =
    withoutStages(plan).collectWithSubqueries { case table: LogicalRelation => table.relation }.collect {
      case files: HadoopFsRelation => files.location
      case files: RelationOfFiles => files.location
    }

  /** The plan as it was before adaptive execution ran parts of it. */
  def withoutStages(plan: LogicalPlan): LogicalPlan =
    plan.transformDownWithSubqueries { case stage: LogicalQueryStage => withoutStages(stage.logicalPlan) }

  /** The size of the files that a scan under the given filter reads. None if the table is not one of files. */
  def bytesOf(table: LogicalRelation, condition: Option[Expression]): Option[Long] = Some(table.relation).collect {
    case source: HadoopFsRelation => list(source.location, partitionFilters(table, source, condition)).map(_._1.getLen).sum
  }

  private def withVersions(leaf: LeafNode, condition: Option[Expression], pinned: PinnedScans): LeafNode = leaf match {
    case table: LogicalRelation => withVersions(table, condition, pinned)
    case table: HiveTableRelation if !table.tableMeta.ignoredProperties.contains(PinnedScans.Key) =>
      val option = pinned.add(table.tableMeta.identifier, listHiveTable(SparkSession.active, table, condition))
      table.copy(tableMeta = table.tableMeta.copy(ignoredProperties = table.tableMeta.ignoredProperties + option))
    case _ => leaf
  }

  private def withVersions(table: LogicalRelation, condition: Option[Expression], pinned: PinnedScans): LogicalRelation =
    table.relation match {
      case source: HadoopFsRelation if mayChange(source.location) && !Seq(Versioned._1, PinnedScans.Key).exists(source.options.contains) =>
        val files = scanned(source.sparkSession, list(source.location, partitionFilters(table, source, condition)), None, source.options)
        val (format, option) =
          if (source.fileFormat.getClass == classOf[ParquetFileFormat]) (new VersionedParquet(files.versions, FooterCache.NONE), Versioned)
          else (source.fileFormat, pinned.add(PinnedScans.FileSources, files))
        table.copy(relation = source.copy(fileFormat = format, options = source.options + option)(source.sparkSession))
      case _ => table
    }

  private def within(spark: SparkSession, plan: LogicalPlan): Seq[ScannedFiles] = plan.subqueries.flatMap(within(spark, _)) ++ (plan match {
    case Filter(condition, table: LogicalRelation) => ofTable(table, Some(condition))
    case table: LogicalRelation => ofTable(table, None)
    case Filter(condition, table: HiveTableRelation) => ofHiveTable(spark, table, Some(condition))
    case table: HiveTableRelation => ofHiveTable(spark, table, None)
    case stage: LogicalQueryStage => within(spark, stage.logicalPlan)
    case table: DataSourceV2ScanRelation =>
      Seq(table.scan).collect {
        case scan: FileScan if mayChange(scan.fileIndex) =>
          scanned(spark, list(scan.fileIndex, scan.partitionFilters), None, table.relation.options.asScala.toMap)
      }
    case _ => plan.children.flatMap(within(spark, _))
  })

  private def ofTable(table: LogicalRelation, condition: Option[Expression]): Option[ScannedFiles] = table.relation match {
    case source: HadoopFsRelation if mayChange(source.location) =>
      val filters = partitionFilters(table, source, condition)
      val versions = VersionedFormat.versionsOf(source.fileFormat)
      val leftToReaders = versions.nonEmpty && filters.exists(SubqueryExpression.hasSubquery)
      val pinned = PinnedScans.versions(source.options)
      Some(scanned(source.sparkSession, list(source.location, filters), versions.orElse(pinned), source.options, leftToReaders))
    case _ => None
  }

  /**
   * The files of a scan of a Hive table. If a subquery selects its partitions, some of the files are not read, and so
   * may go missing.
   */
  private def ofHiveTable(spark: SparkSession, table: HiveTableRelation, condition: Option[Expression]): Seq[ScannedFiles] = {
    val scans = pinnedOf(table).getOrElse(Seq(listHiveTable(spark, table, condition)))
    if (hivePartitionFilters(table, condition).exists(SubqueryExpression.hasSubquery)) scans.map(_.allowingMissing) else scans
  }

  private[scan] def pinnedOf(table: HiveTableRelation): Option[Seq[ScannedFiles]] =
    PinnedScans.of(table.tableMeta.ignoredProperties, table.tableMeta.identifier)

  /** Hive's readers list the table's folder, or those of the partitions that the scan selects, by themselves. */
  private def listHiveTable(spark: SparkSession, table: HiveTableRelation, condition: Option[Expression]): ScannedFiles = {
    val filters = hivePartitionFilters(table, condition).filterNot(SubqueryExpression.hasSubquery)
    lazy val partitions =
      table.prunedPartitions.getOrElse(spark.sessionState.catalog.listPartitionsByFilter(table.tableMeta.identifier, filters))
    val folders = if (table.isPartitioned) partitions.map(_.location) else table.tableMeta.storage.locationUri.toSeq
    val index = new InMemoryFileIndex(spark, folders.map(new Path(_)), Map("recursiveFileLookup" -> "true"), None)
    val values = if (!table.isPartitioned) Nil else partitions.map(partition => (partition.location, partition.spec.toSeq.sorted).toString)
    val ofAll = if (values.isEmpty) "" else DigestUtils.sha256Hex(values.sorted.mkString)
    scanned(spark, index.allFiles().filter(_.getLen > 0).map(_ -> ofAll), None, Map.empty)
  }

  private def hivePartitionFilters(table: HiveTableRelation, condition: Option[Expression]): Seq[Expression] =
    partitionFilters(table.output, table.tableMeta.partitionSchema, condition)

  private def scanned(
      spark: SparkSession,
      listed: Seq[(FileStatus, String)],
      versions: Option[FileVersions],
      options: Map[String, String],
      leftToReaders: Boolean = false): ScannedFiles = {
    val settings = hadoop(spark, options)
    val mayBeMissing = spark.withActive(new FileSourceOptions(options).ignoreMissingFiles)
    val (files, values) = listed.unzip
    new ScannedFiles(files, values, versions.getOrElse(FileVersions.asListed(files.asJava, settings)), mayBeMissing, leftToReaders, settings)
  }

  private def partitionFilters(table: LogicalRelation, source: HadoopFsRelation, condition: Option[Expression]): Seq[Expression] =
    partitionFilters(table.output, source.partitionSchema, condition)

  private def partitionFilters(columns: Seq[Attribute], partitions: StructType, condition: Option[Expression]): Seq[Expression] = {
    // An index knows its columns by their stored names, which a query may spell in another case.
    val stored = AttributeMap(columns.map(column => column -> column))
    val filters = condition.toSeq.flatMap(splitConjunctivePredicates).filter(_.deterministic)
    val named = filters.map(_.transform { case column: Attribute => stored.getOrElse(column, column) })
    DataSourceUtils.getPartitionFiltersAndDataFilters(partitions, named)._1.filter(selectsPartitions)
  }

  /** Spark evaluates anything else, such as a Python UDF, on the rows of all partitions. */
  private def selectsPartitions(filter: Expression): Boolean = !filter.exists {
    case _: Attribute | _: SubqueryExpression => false
    // Only a plan that is not yet optimized has one, and it cannot be evaluated. All partitions then count.
    case _: RuntimeReplaceable => true
    case other => other.isInstanceOf[Unevaluable]
  }

  /** Each file with its partition's values. */
  private def list(index: FileIndex, partitionFilters: Seq[Expression]): Seq[(FileStatus, String)] =
    index.listFiles(partitionFilters.filterNot(SubqueryExpression.hasSubquery), Nil).flatMap { partition =>
      val values = if (partition.values.numFields == 0) "" else partition.values.toSeq(index.partitionSchema).map(textOf).mkString
      partition.files.map(_.fileStatus).filter(_.getLen > 0).map(_ -> values)
    }

  private def textOf(value: Any): String = value match {
    case null => " null"
    case bytes: Array[Byte] => textOf(bytes.mkString(","))
    case _ => s" ${value.toString.length}:$value"
  }

  private def hadoop(spark: SparkSession, options: Map[String, String]) = spark.sessionState.newHadoopConfWithOptions(options)
}
