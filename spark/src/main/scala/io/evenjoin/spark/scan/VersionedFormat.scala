package io.evenjoin.spark.scan

import io.evenjoin.storage.version.FileVersions
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.hadoop.mapreduce.Job
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.datasources.{FileFormat, OutputWriterFactory, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

/**
 * Does for any other format what [[VersionedParquet]] does, and passes on all that a planned scan asks of a format.
 * Adaptive execution may read the files before our write runs, and only the reader can then say that a file which it
 * failed to open has changed.
 */
private[spark] sealed trait VersionedFormat extends FileFormat {
  def plain: FileFormat

  protected def versions: FileVersions

  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): VersionCheck.Reader = {
    val open = plain.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, requiredSchema, filters, options, hadoop)
    VersionCheck.around(open, versions, spark, options, hadoop)
  }

  override def isSplitable(spark: SparkSession, options: Map[String, String], path: Path): Boolean = plain.isSplitable(spark, options, path)

  override def supportBatch(spark: SparkSession, schema: StructType): Boolean = plain.supportBatch(spark, schema)

  override def vectorTypes(requiredSchema: StructType, partitionSchema: StructType, conf: SQLConf): Option[Seq[String]] =
    plain.vectorTypes(requiredSchema, partitionSchema, conf)

  override def fileConstantMetadataExtractors: Map[String, PartitionedFile => Any] = plain.fileConstantMetadataExtractors

  override def inferSchema(spark: SparkSession, options: Map[String, String], files: Seq[FileStatus]): Option[StructType] =
    plain.inferSchema(spark, options, files)

  override def prepareWrite(spark: SparkSession, job: Job, options: Map[String, String], schema: StructType): OutputWriterFactory =
    plain.prepareWrite(spark, job, options, schema)

  override def toString: String = plain.toString
}

private[spark] object VersionedFormat {
  private final case class OfAny(plain: FileFormat)(protected val versions: FileVersions) extends VersionedFormat

  /** Spark's scan converts the rows of a format that is of this class. */
  private final class OfParquet(val plain: FileFormat, @transient protected val versions: FileVersions)
      extends ParquetFileFormat with VersionedFormat

  def of(format: FileFormat, versions: FileVersions): FileFormat =
    if (format.isInstanceOf[ParquetFileFormat]) new OfParquet(format, versions) else OfAny(format)(versions)

  def plainOf(format: FileFormat): FileFormat = Some(format).collect { case versioned: VersionedFormat => versioned.plain }.getOrElse(format)
}
