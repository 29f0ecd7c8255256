package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, FILE_FORMAT, FILE_LAYOUT, FILE_OPTIONS, TARGET}
import io.evenjoin.spark.shim.WriteCommands
import io.evenjoin.spark.write.{PartitionText, Partitioning}
import io.evenjoin.storage.parquet.FileOptions
import java.util.Locale
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Cast, Empty2Null, Expression, FileSourceMetadataAttribute, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, Sort}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources.{BucketingUtils, DataSourceUtils, InsertIntoHadoopFsRelationCommand, WriteFiles}
import org.apache.spark.sql.types.StringType
import scala.collection.compat._
import scala.jdk.CollectionConverters._
import scala.util.Try

/**
 * Reads Spark's command for writing files, which serves paths, Spark's own tables and Hive's
 * Parquet tables alike.
 *
 * {{{
 *   INSERT OVERWRITE t PARTITION (year = 2027, day, site) SELECT ..., 5 AS day, site
 *
 *   t/year=2027/day=5/site=a/part-1.parquet
 *     `-static-'              what a static overwrite replaces
 *     `---constant---'        the same for all rows, so the writer need not know of it
 * }}}
 */
private final class ParquetCommand(val write: InsertIntoHadoopFsRelationCommand) extends SQLConfHelper {
  import ParquetCommand._

  lazy val query: LogicalPlan = withoutPreparation(write.query)

  /** A column that kept the marks of `_metadata` would be read back as the new file's own metadata. */
  private lazy val all: Seq[Attribute] = query.output.zip(write.outputColumnNames).map { case (column, name) =>
    FileSourceMetadataAttribute.cleanupFileSourceMetadataInformation(column.withName(name))
  }

  private lazy val partitionOrdinals = write.partitionColumns.map(column => write.outputColumns.indexWhere(_.exprId == column.exprId))

  /** The outermost partition columns that are constant, each with its value as text. */
  lazy val constants: Seq[(String, String)] = write.partitionColumns.zip(partitionOrdinals)
    .map { case (column, ordinal) => constantText(all(ordinal), query).map(column.name -> _) }
    .takeWhile(_.nonEmpty).flatten

  /** The columns that the writer gets. */
  lazy val columns: Seq[Attribute] = varying.map(all)

  def partitioning: Partitioning = {
    val fields = write.partitionColumns.zip(partitionOrdinals).drop(constants.size).map { case (column, ordinal) =>
      new Partitioning.Field(varying.indexOf(ordinal), column.name)
    }
    new Partitioning(folderOf(constants), fields.asJava, conf.sessionLocalTimeZone)
  }

  /** The folder that the statement's PARTITION clause names; empty if it names none. */
  def staticFolder: String = folderOf(write.partitionColumns.take(write.staticPartitions.size).map { column =>
    constants.find(_._1 == column.name).getOrElse(column.name -> write.staticPartitions(column.name))
  })

  /** Whether it replaces just the partitions that it has rows for. */
  def overwritesDynamically: Boolean = WriteCommands.overwritesDynamically(write)

  /** A class of the site's own that commits Spark's files. Spark's classes defer to Hadoop's committers, as we do. */
  def ownCommitter: Option[String] =
    Seq(conf.fileCommitProtocolClass, conf.getConfString("spark.sql.parquet.output.committer.class"))
      .find(!_.matches("org\\.apache\\.(spark|parquet)\\..*"))

  /** How our writer must make the files, or why they or their folders would differ from Spark's. */
  def fileOptions: Either[Fallback, FileOptions] = unsupportedFormat.orElse(unsupportedColumns).toLeft(()).flatMap { _ =>
    val storedTypes = all.indices.diff(partitionOrdinals).map(all(_).dataType)
    FileSettings.of(write.options, storedTypes, FileSettings.timestampsIn(write.fileFormat).get)
  }

  private def varying: Seq[Int] = all.indices.diff(partitionOrdinals.take(constants.size))

  private def unsupportedFormat: Option[Fallback] = {
    val known = HarmlessOptions ++ FileSettings.Options ++
      Seq(FileSettings.Timestamps).filter(_ => write.fileFormat.isInstanceOf[ParquetWithTimestamps])
    val others = write.options.keys.filterNot(key => known.exists(_.equalsIgnoreCase(key)))
    if (FileSettings.timestampsIn(write.fileFormat).isEmpty) Some(FILE_FORMAT.because("it is not plain Parquet"))
    else if (write.bucketSpec.nonEmpty) Some(FILE_LAYOUT.because("it is bucketed"))
    else if (Try(overwritesDynamically).isFailure)
      Some(FILE_OPTIONS.because(s"Spark does not know its ${DataSourceUtils.PARTITION_OVERWRITE_MODE}"))
    else others.headOption.map(key => FILE_OPTIONS.because(s"it has its own $key"))
  }

  /** A schema that we cannot write falls back, so that any error for it is Spark's own. */
  private def unsupportedColumns: Option[Fallback] =
    if (all.size == partitionOrdinals.size || all.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < all.size)
      Some(COLUMNS.because("its columns' names are not distinct"))
    else if (constants.take(write.staticPartitions.size).toMap != write.staticPartitions)
      Some(TARGET.because("its PARTITION clause spells a value otherwise than its folder"))
    else FileSettings.unsupported(DataTypeUtils.fromAttributes(all))

  /**
   * Removes what Spark adds to a partitioned write for its own writer: a sort by the partition
   * columns, and nulls in place of their empty strings.
   */
  private def withoutPreparation(plan: LogicalPlan): LogicalPlan = plan match {
    case files: WriteFiles => withoutPreparation(files.child)
    case sort: Sort
        if !sort.global && sort.order.forall(key => key.child.foldable || write.partitionColumns.exists(_.semanticEquals(key.child))) =>
      withoutPreparation(sort.child)
    case project: Project => project.transformExpressions { case Empty2Null(text) => text }
    case other => other
  }

  /** A constant that may throw is not folded, and so is left to the rows. So is one that no text can hold. */
  private def constantText(value: Expression, plan: LogicalPlan): Option[String] = (value, plan) match {
    case (constant: Literal, _) if PartitionText.canHold(constant.value, constant.dataType, conf.sessionLocalTimeZone) =>
      Option(Cast(constant, StringType, Some(conf.sessionLocalTimeZone)).eval()).map(_.toString).filter(_.nonEmpty)
    case (Alias(child, _), _) => constantText(child, plan)
    case (column: Attribute, Project(list, child)) => list.find(_.exprId == column.exprId).flatMap(constantText(_, child))
    case (column: Attribute, Filter(_, child)) => constantText(column, child)
    case _ => None
  }
}

private object ParquetCommand {
  /** Options that do not shape the files. Spark gives the last three to every table of Hive's. */
  private val HarmlessOptions = Seq(
    "path", DataSourceUtils.PARTITION_OVERWRITE_MODE, DataSourceUtils.PARTITIONING_COLUMNS_KEY,
    "mergeSchema", "serialization.format", BucketingUtils.optionForHiveCompatibleBucketWrite)

  private def folderOf(values: Seq[(String, String)]): String =
    values.map((ExternalCatalogUtils.getPartitionPathString _).tupled).mkString("/")
}
