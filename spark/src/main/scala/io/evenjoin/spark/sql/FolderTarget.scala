package io.evenjoin.spark.sql

import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.spark.write.Partitioning
import io.evenjoin.storage.commit.{AppendOutput, FolderOutput, Manifest, Output}
import java.io.FileNotFoundException
import java.util.Locale
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Empty2Null, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, Sort}
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf.PartitionOverwriteMode
import scala.jdk.CollectionConverters._

/** A folder of Parquet files. */
final class FolderTarget private (write: InsertIntoHadoopFsRelationCommand) extends WriteTarget with SQLConfHelper {
  import FolderTarget._

  /** Looked up only if the write lies over one of our joins, since it lists the folder. */
  private lazy val effect: Effect = effectOf(write)

  override val query: LogicalPlan = withoutPreparation(write.query)

  override def columns: Seq[NamedExpression] =
    query.output.zip(write.outputColumnNames).map { case (column, name) => column.withName(name) }

  override def partitioning: Partitioning = {
    val fields = write.partitionColumns.map { column =>
      new Partitioning.Field(write.outputColumns.indexWhere(_.exprId == column.exprId), column.name)
    }
    new Partitioning(fields.asJava, conf.sessionLocalTimeZone)
  }

  override def output(spark: SparkSession): Output = {
    val hadoop = spark.sessionState.newHadoopConf()
    val folder = FolderOutput.of(hadoop, write.outputPath.toString)
    if (effect == Append) AppendOutput.of(hadoop, write.outputPath.toString) else folder.replacingPartitions
  }

  override def overwrites: Boolean = effect.overwrites

  override def description: String = {
    val folders = if (write.partitionColumns.isEmpty) "" else write.partitionColumns.map(_.name).mkString(", by [", ", ", "]")
    s"${write.outputPath}$folders, ${effect.description}"
  }

  override def afterCommit(spark: SparkSession, manifest: Manifest): Unit = {
    val path = write.outputPath
    write.fileIndex.foreach(_.refresh())
    val session = spark.asInstanceOf[org.apache.spark.sql.classic.SparkSession]
    spark.sharedState.cacheManager.recacheByPath(session, path, path.getFileSystem(spark.sessionState.newHadoopConf()))
  }

  override def unknownOutcome(failure: EvenJoinException): EvenJoinException =
    if (effect == Append) AppendOutput.unknown(write.outputPath, failure) else failure

  /**
   * Removes what Spark adds to a partitioned write for its own writer: a sort by the partition
   * columns, and nulls in place of their empty strings.
   */
  private def withoutPreparation(plan: LogicalPlan): LogicalPlan = plan match {
    case files: WriteFiles => withoutPreparation(files.child)
    case sort: Sort if !sort.global && sort.order.forall(key => write.partitionColumns.exists(_.semanticEquals(key.child))) =>
      withoutPreparation(sort.child)
    case project: Project => project.transformExpressions { case Empty2Null(text) => text }
    case other => other
  }
}

object FolderTarget extends SQLConfHelper {

  /** Settings that affect Spark's files, each with the value that our writer implements. */
  private val OurFormat = Map(
    "spark.sql.parquet.compression.codec" -> "zstd",
    "spark.sql.parquet.outputTimestampType" -> "TIMESTAMP_MICROS",
    "spark.sql.parquet.writeLegacyFormat" -> "false",
    "spark.sql.parquet.datetimeRebaseModeInWrite" -> "CORRECTED",
    "spark.sql.files.maxRecordsPerFile" -> "0")

  /**
   * What the write does to its folder, given its save mode and what the folder holds.
   *
   * @param description for the plan, with what a reader may see meanwhile
   */
  private sealed abstract class Effect(val description: String) {
    def overwrites: Boolean = this != Append
  }

  /**
   * Creates the folder. `overwrites` is whether it may replace one that has appeared since
   * planning.
   */
  private final case class Create(override val overwrites: Boolean) extends Effect("creates the folder: all or nothing")

  private case object ReplaceFlat
      extends Effect(
        "replaces a flat folder, whole or missing: a reader meanwhile gets the old rows, the new rows, no files, or an error; " +
          "outside HDFS, if the commit fails halfway, it may get only some of the old rows")

  private case object ReplacePartitioned
      extends Effect("replaces a partitioned folder, not atomic: a reader meanwhile may get only some partitions, without an error")

  private case object Append
      extends Effect("appends, not atomic: a reader may get only some of the new files, and after a crash until the statement is run again")

  /** The write's target, or why our files would differ from Spark's. */
  def of(write: InsertIntoHadoopFsRelationCommand): Either[String, FolderTarget] =
    unsupportedFormat(write).orElse(unsupportedColumns(write)).toLeft(new FolderTarget(write))

  private def unsupportedFormat(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val options = write.options.filterNot { case (key, value) =>
      key.equalsIgnoreCase("path") || key.startsWith("__") || s"$key=$value".equalsIgnoreCase("compression=zstd")
    }
    if (write.fileFormat.getClass != classOf[ParquetFileFormat]) Some("it is not plain Parquet")
    else if (write.bucketSpec.nonEmpty) Some("it is bucketed")
    else if (write.catalogTable.nonEmpty || write.staticPartitions.nonEmpty) Some("it goes into an existing table")
    else unsupportedSettings.orElse(options.keys.headOption.map(key => s"it has its own $key"))
  }

  /** Why the session asks Spark's Parquet writer for other files than ours. */
  def unsupportedSettings: Option[String] =
    if (mayBeEncrypted) Some("it may be encrypted")
    else OurFormat.collectFirst { case (key, ours) if conf.getAllConfs.get(key).exists(!_.equalsIgnoreCase(ours)) => s"it has its own $key" }

  /** A site can encrypt all that Spark writes by Hadoop's settings alone. */
  private def mayBeEncrypted: Boolean =
    SparkSession.active.sessionState.newHadoopConf().get("parquet.crypto.factory.class") != null

  /** A schema that we cannot write falls back, so that any error for it is Spark's own. */
  private def unsupportedColumns(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val columns = write.outputColumns
    if (columns.isEmpty || columns.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < columns.size)
      Some("its columns' names are not distinct")
    else if (!columns.forall(column => write.fileFormat.supportDataType(column.dataType)))
      Some("Parquet lacks one of its types")
    else Option.when(columns.exists(_.metadata.contains("parquet.field.id")))("its columns have field ids")
  }

  private def effectOf(write: InsertIntoHadoopFsRelationCommand): Effect = {
    val keepsOtherPartitions = write.partitionColumns.nonEmpty && conf.partitionOverwriteMode == PartitionOverwriteMode.DYNAMIC
    val entries =
      try Some(write.outputPath.getFileSystem(SparkSession.active.sessionState.newHadoopConf()).listStatus(write.outputPath))
      catch { case _: FileNotFoundException => None }
    def isPartitioned = entries.get.exists(entry => entry.isDirectory && entry.getPath.getName.contains("="))
    write.mode match {
      case mode if entries.isEmpty => Create(overwrites = mode == SaveMode.Overwrite && !keepsOtherPartitions)
      case SaveMode.Append => Append
      case SaveMode.Overwrite if keepsOtherPartitions => throw WritePolicy.refusal("it overwrites only the partitions that it has rows for")
      case SaveMode.Overwrite => if (isPartitioned) ReplacePartitioned else ReplaceFlat
      case _ => throw WritePolicy.refusal("its folder exists, and its mode is neither overwrite nor append")
    }
  }
}
