package io.evenjoin.spark.sql

import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.spark.operator.{JoinPolicy, WrittenColumns}
import io.evenjoin.storage.commit.FolderOutput
import java.io.FileNotFoundException
import java.util.Locale
import org.apache.hadoop.fs.FileSystem
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{AliasHelper, Empty2Null, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, Sort}
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf.PartitionOverwriteMode

/**
 * Decides whether a write uses our writer and commit. It falls back to Spark wherever our files or
 * behaviour would differ.
 */
object WritePolicy extends SQLConfHelper with AliasHelper {

  /** Settings that affect Spark's files, each with the value that our writer implements. */
  private val OurFormat = Map(
    "spark.sql.parquet.compression.codec" -> "zstd",
    "spark.sql.parquet.outputTimestampType" -> "TIMESTAMP_MICROS",
    "spark.sql.parquet.writeLegacyFormat" -> "false",
    "spark.sql.parquet.datetimeRebaseModeInWrite" -> "CORRECTED",
    "spark.sql.files.maxRecordsPerFile" -> "0")

  /** The write as ours, or why it falls back to Spark. */
  def plan(write: InsertIntoHadoopFsRelationCommand): Either[String, DirectWrite] = for {
    _ <- unsupportedFormat(write).toLeft(())
    direct <- overJoin(write, write.query.output, write.query)
    _ <- unsupportedColumns(write).toLeft(())
    _ <- unlessRefused(direct.check(SparkSession.active))
  } yield direct

  private def unsupportedFormat(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val options = write.options.filterNot { case (key, value) =>
      key.equalsIgnoreCase("path") || key.startsWith("__") || s"$key=$value".equalsIgnoreCase("compression=zstd")
    }
    val settings = OurFormat.filter { case (key, ours) => conf.getAllConfs.get(key).exists(!_.equalsIgnoreCase(ours)) }
    if (write.fileFormat.getClass != classOf[ParquetFileFormat]) Some("it is not plain Parquet")
    else if (mayBeEncrypted) Some("it may be encrypted")
    else if (write.bucketSpec.nonEmpty) Some("it is bucketed")
    else if (write.catalogTable.nonEmpty || write.staticPartitions.nonEmpty) Some("it goes into an existing table")
    else (options.keys ++ settings.keys).headOption.map(key => s"it has its own $key")
  }

  /** A site can encrypt all that Spark writes by Hadoop's settings alone. */
  private def mayBeEncrypted: Boolean =
    SparkSession.active.sessionState.newHadoopConf().get("parquet.crypto.factory.class") != null

  /**
   * Finds the join, under what Spark adds to a partitioned write for its own writer: a sort by the
   * partition columns, and nulls in place of their empty strings.
   *
   * @param columns the written columns, in terms of the query's output
   */
  private def overJoin(
      write: InsertIntoHadoopFsRelationCommand,
      columns: Seq[NamedExpression],
      query: LogicalPlan): Either[String, DirectWrite] = query match {
    case files: WriteFiles => overJoin(write, columns, files.child)
    case sort: Sort if !sort.global && sort.order.map(_.child.canonicalized) == write.partitionColumns.map(_.canonicalized) =>
      overJoin(write, columns, sort.child)
    case project: Project =>
      val below = columns.map(replaceAliasButKeepName(_, getAliasMap(project)).transform { case Empty2Null(text) => text })
      overJoin(write, below.map(_.asInstanceOf[NamedExpression]), project.child)
    case join: Join if JoinPolicy.fallbackReasonUnderOurWrite(join).isEmpty =>
      for {
        selection <- WrittenColumns.of(columns, join).toRight("it computes columns after the join")
        hadoop = SparkSession.active.sessionState.newHadoopConf()
        _ <- unlessRefused(FolderOutput.of(hadoop, write.outputPath.toString))
        effect <- effectOf(write, write.outputPath.getFileSystem(hadoop))
      } yield DirectWrite(write, join, selection, effect)
    case _: Join => Left("the join directly under it runs on Spark's operator")
    case _ => Left("it is not directly over the join")
  }

  private def effectOf(write: InsertIntoHadoopFsRelationCommand, files: FileSystem): Either[String, DirectWrite.Effect] = {
    val keepsOtherPartitions = write.partitionColumns.nonEmpty && conf.partitionOverwriteMode == PartitionOverwriteMode.DYNAMIC
    val entries =
      try Some(files.listStatus(write.outputPath))
      catch { case _: FileNotFoundException => None }
    def isPartitioned = entries.get.exists(entry => entry.isDirectory && entry.getPath.getName.contains("="))
    write.mode match {
      case mode if entries.isEmpty =>
        Right(DirectWrite.Create(overwrites = mode == SaveMode.Overwrite && !keepsOtherPartitions))
      case SaveMode.Append => Right(DirectWrite.Append)
      case SaveMode.Overwrite if keepsOtherPartitions => Left("it overwrites only the partitions that it has rows for")
      case SaveMode.Overwrite => Right(if (isPartitioned) DirectWrite.ReplacePartitioned else DirectWrite.ReplaceFlat)
      case _ => Left("its folder exists, and its mode is neither overwrite nor append")
    }
  }

  /** A schema that we cannot write falls back, so that any error for it is Spark's own. */
  private def unsupportedColumns(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val columns = write.outputColumns
    if (columns.isEmpty || columns.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < columns.size)
      Some("its columns' names are not distinct")
    else if (!columns.forall(column => write.fileFormat.supportDataType(column.dataType)))
      Some("Parquet lacks one of its types")
    else Option.when(columns.exists(_.metadata.contains("parquet.field.id")))("its columns have field ids")
  }

  private def unlessRefused[T](check: => T): Either[String, T] =
    try Right(check)
    catch {
      case refusal: EvenJoinException if refusal.code.kind == USER => Left(refusal.problem.stripSuffix("."))
    }
}
