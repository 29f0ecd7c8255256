package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.spark.plan.LateJoins
import io.evenjoin.spark.shim.{CatalystRules, WriteCommands}
import io.evenjoin.storage.parquet.TimestampEncoding
import io.evenjoin.storage.store.Location
import io.evenjoin.storage.table.TableTimestamps
import org.apache.hadoop.mapreduce.{Job, TaskAttemptContext}
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Union, WithCTE}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, OutputWriter, OutputWriterFactory}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

/**
 * Gives a write the encoding of timestamps that its table already has, where the session's differs. It does so before
 * the writer is chosen, since one statement may get our writer on a large day and Spark's on a small one.
 */
object FollowTableTimestamps extends Rule[LogicalPlan] {

  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case write: InsertIntoHadoopFsRelationCommand => in(write)
    case _: Union | _: WithCTE => plan.mapChildren(apply)
    case _ => plan
  }

  def in(write: InsertIntoHadoopFsRelationCommand): InsertIntoHadoopFsRelationCommand =
    ofTable(write).filter(_ != FileSettings.timestampsOf(conf)).fold(write) { encoding =>
      val format = new ParquetWithTimestamps(encoding)
      // All Parquet formats are equal, so only the option makes this another plan. EXPLAIN shows it too.
      val following = write.copy(fileFormat = format, options = write.options + (FileSettings.Timestamps -> format.setting))
      following.copyTagsFrom(write)
      following
    }

  private def ofTable(write: InsertIntoHadoopFsRelationCommand): Option[TimestampEncoding] = {
    val stored = write.outputColumns.filterNot(column => write.partitionColumns.exists(_.exprId == column.exprId))
    val columns = stored.filter(column => FileSettings.hasTimestamp(column.dataType)).map(_.name)
    if (columns.isEmpty || write.fileFormat.getClass != classOf[ParquetFileFormat] || write.options.contains(FileSettings.Timestamps)) None
    else {
      val hadoop = SparkSession.active.sessionState.newHadoopConfWithOptions(write.options)
      val table = new TableTimestamps(hadoop, columns.asJava, FileSettings.timestampsOf(conf))
      // A path that cannot be used is Spark's to fail on. Nor does a write without a join fail on our account.
      Try(write.outputPath.getFileSystem(hadoop).makeQualified(write.outputPath)).toOption.flatMap { root =>
        val folder = Location.child(root, namedPartition(write))
        val keepsFiles = write.mode == SaveMode.Append || Try(WriteCommands.overwritesDynamically(write)).getOrElse(false)
        try Some(if (keepsFiles) table.forAddingTo(folder) else table.forReplacing(folder))
        catch {
          case failure: EvenJoinException if failure.code.kind == USER => None
          case NonFatal(_) if !LateJoins.mayJoin(write.query) => None
        }
      }
    }
  }

  private def namedPartition(write: InsertIntoHadoopFsRelationCommand): String =
    write.partitionColumns.flatMap(column => write.staticPartitions.get(column.name).map(getPartitionPathString(column.name, _))).mkString("/")
}

/** Spark's Parquet writer with another encoding than the session's. Older versions of Spark have no option for that. */
private[spark] final class ParquetWithTimestamps(val encoding: TimestampEncoding) extends ParquetFileFormat {

  def setting: String = encoding match {
    case TimestampEncoding.INT96 => "INT96"
    case TimestampEncoding.INT64 => "TIMESTAMP_MICROS"
  }

  override def prepareWrite(spark: SparkSession, job: Job, options: Map[String, String], schema: StructType): OutputWriterFactory = {
    val writers = super.prepareWrite(spark, job, options, schema)
    job.getConfiguration.set(FileSettings.Timestamps, setting)
    val settings = spark.sessionState.conf
    rebaseSetting(settings, schema).fold(writers) { case (key, mode) =>
      job.getConfiguration.set(key, mode)
      new WritersWithSettings(writers, settings.getAllConfs + (key -> mode))
    }
  }

  /**
   * Each encoding has its own rebase mode, which may move or refuse an old time, so this one gets that of the session's encoding.
   * The mode of INT64 also governs dates. Where those need another, no file can store both as asked, and an old value is refused.
   */
  private def rebaseSetting(settings: SQLConf, schema: StructType): Option[(String, String)] = {
    val ofInt96 = CatalystRules.int96RebaseMode(settings)
    val ofInt64 = CatalystRules.dateRebaseMode(settings)
    Some(encoding).filter(_ => ofInt96 != ofInt64).map {
      case TimestampEncoding.INT96 => CatalystRules.int96RebaseKeys.head -> ofInt64
      case TimestampEncoding.INT64 => CatalystRules.dateRebaseKeys.head -> (if (FileSettings.hasDate(schema)) "EXCEPTION" else ofInt96)
    }
  }
}

/** Spark's Parquet writer takes its rebase modes from the task's settings while it is being made. */
private final class WritersWithSettings(writers: OutputWriterFactory, settings: Map[String, String]) extends OutputWriterFactory {

  override def getFileExtension(context: TaskAttemptContext): String = writers.getFileExtension(context)

  override def newInstance(path: String, schema: StructType, context: TaskAttemptContext): OutputWriter = {
    val conf = new SQLConf
    settings.foreach { case (key, value) => conf.setConfString(key, value) }
    SQLConf.withExistingConf(conf)(writers.newInstance(path, schema, context))
  }
}
