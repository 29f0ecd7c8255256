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
sealed trait VersionedFormat extends FileFormat {
  def plain: FileFormat

  def versions: FileVersions

  protected def schemas: FileSchemas

  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): VersionCheck.Reader = {
    val open = schemas.reader(requiredSchema, partitionSchema, filters) {
      plain.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, _, _, options, new Configuration(hadoop))
    }
    VersionCheck.around(open, versions, spark, options, hadoop)
  }

  override def isSplitable(spark: SparkSession, options: Map[String, String], path: Path): Boolean = plain.isSplitable(spark, options, path)

  override def supportBatch(spark: SparkSession, schema: StructType): Boolean = !schemas.needCasts(schema) && plain.supportBatch(spark, schema)

  override def vectorTypes(requiredSchema: StructType, partitionSchema: StructType, conf: SQLConf): Option[Seq[String]] =
    plain.vectorTypes(requiredSchema, partitionSchema, conf)

  override def fileConstantMetadataExtractors: Map[String, PartitionedFile => Any] = plain.fileConstantMetadataExtractors

  override def inferSchema(spark: SparkSession, options: Map[String, String], files: Seq[FileStatus]): Option[StructType] =
    plain.inferSchema(spark, options, files)

  override def prepareWrite(spark: SparkSession, job: Job, options: Map[String, String], schema: StructType): OutputWriterFactory =
    plain.prepareWrite(spark, job, options, schema)

  override def toString: String = plain.toString
}

object VersionedFormat {
  private final case class OfAny(plain: FileFormat)(val versions: FileVersions, @transient protected val schemas: FileSchemas)
      extends VersionedFormat

  /** Spark's scan converts the rows of a format that is of this class. */
  private final class OfParquet(val plain: FileFormat, @transient val versions: FileVersions, @transient protected val schemas: FileSchemas)
      extends ParquetFileFormat with VersionedFormat

  def of(format: FileFormat, versions: FileVersions, schemas: FileSchemas = FileSchemas.Uniform): FileFormat =
    if (format.isInstanceOf[ParquetFileFormat]) new OfParquet(format, versions, schemas) else OfAny(format)(versions, schemas)

  /** The versions to which a format is bound, if it is. */
  def versionsOf(format: FileFormat): Option[FileVersions] = Some(format).collect {
    case parquet: VersionedParquet => parquet.versions
    case other: VersionedFormat => other.versions
  }

  def plainOf(format: FileFormat): FileFormat = Some(format).collect { case versioned: VersionedFormat => versioned.plain }.getOrElse(format)
}
