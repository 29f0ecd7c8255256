package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.spark.write.{CommittedJoin, InputFiles}
import java.util.Locale
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat

/** Decides whether a write gets the tile writer and the atomic commit. Anything that ours would do otherwise is Spark's. */
object WritePolicy extends SQLConfHelper {

  /** Settings that shape Spark's files, each with the value that ours are written by. */
  private val OurFormat = Map(
    "spark.sql.parquet.compression.codec" -> "zstd",
    "spark.sql.parquet.outputTimestampType" -> "TIMESTAMP_MICROS",
    "spark.sql.parquet.writeLegacyFormat" -> "false",
    "spark.sql.parquet.datetimeRebaseModeInWrite" -> "CORRECTED",
    "spark.sql.files.maxRecordsPerFile" -> "0")

  /** The write as ours, or why it stays Spark's. */
  def plan(write: InsertIntoHadoopFsRelationCommand): Either[String, DirectWrite] = for {
    _ <- otherFormat(write).toLeft(())
    direct <- overJoin(write, write.query)
    _ <- otherColumns(write).orElse(otherFolder(direct)).toLeft(())
  } yield direct

  private def otherFormat(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val options = write.options.filterNot { case (key, value) =>
      key.equalsIgnoreCase("path") || key.startsWith("__") || s"$key=$value".equalsIgnoreCase("compression=zstd")
    }
    val settings = OurFormat.filter { case (key, ours) => conf.getAllConfs.get(key).exists(!_.equalsIgnoreCase(ours)) }
    if (write.fileFormat.getClass != classOf[ParquetFileFormat]) Some("it is not plain Parquet")
    else if (write.partitionColumns.nonEmpty || write.bucketSpec.nonEmpty) Some("it is partitioned or bucketed")
    else if (write.catalogTable.nonEmpty) Some("it goes into an existing table")
    else (options.keys ++ settings.keys).headOption.map(key => s"it has its own $key")
  }

  private def overJoin(write: InsertIntoHadoopFsRelationCommand, query: LogicalPlan): Either[String, DirectWrite] =
    query match {
      case files: WriteFiles => overJoin(write, files.child)
      case join: Join => overJoin(write, Project(join.output, join))
      case Project(columns, join: Join) if JoinPolicy.objection(join).isEmpty =>
        Selection.of(columns, join).map(DirectWrite(write, join, _)).toRight("it computes columns after the join")
      case _ => Left("it is not directly over the join")
    }

  /** Spark's writer has the error for a schema that cannot be written. */
  private def otherColumns(write: InsertIntoHadoopFsRelationCommand): Option[String] = {
    val columns = write.outputColumns
    if (columns.isEmpty || columns.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < columns.size)
      Some("its columns' names are not distinct")
    else if (!columns.forall(column => write.fileFormat.supportDataType(column.dataType)))
      Some("Parquet lacks one of its types")
    else Option.when(columns.exists(_.metadata.contains("parquet.field.id")))("its columns have field ids")
  }

  private def otherFolder(direct: DirectWrite): Option[String] = {
    val spark = SparkSession.active
    val path = direct.write.outputPath
    try {
      if (direct.write.mode != SaveMode.Overwrite && path.getFileSystem(spark.sessionState.newHadoopConf()).exists(path))
        Some("its folder exists, and its mode is not overwrite")
      else {
        CommittedJoin.checkOutput(spark, InputFiles.of(direct.join), direct.request)
        None
      }
    } catch {
      case refusal: EvenJoinException if refusal.code.kind == USER => Some(refusal.problem.stripSuffix("."))
    }
  }
}
