package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, FILE_OPTIONS}
import io.evenjoin.spark.shim.{CatalystRules, SinceSpark40}
import io.evenjoin.storage.parquet.{FileOptions, TimestampEncoding}
import java.util.Locale
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{DataSourceUtils, FileFormat}
import org.apache.spark.sql.execution.datasources.parquet.{ParquetFileFormat, ParquetUtils}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType, TimestampType, UserDefinedType}
import scala.util.Try

/**
 * Reads what a write's options and the session's settings ask of Spark's Parquet writer. The files get the types that
 * Spark would give them. For the codec, only a setting that someone has made counts.
 */
private[spark] object FileSettings extends SQLConfHelper {
  private val Codec = "spark.sql.parquet.compression.codec"
  val Timestamps = "spark.sql.parquet.outputTimestampType"
  private val AnnotatesVariants = "spark.sql.parquet.variant.annotateLogicalType.enabled"
  private val MaxRecords = "spark.sql.files.maxRecordsPerFile"

  private val DateRebase = CatalystRules.dateRebaseKeys
  private val Int96Rebase = CatalystRules.int96RebaseKeys

  /** The options that [[of]] reads. */
  val Options: Seq[String] = Seq("compression", "parquet.compression", "maxRecordsPerFile")

  /**
   * How our writer must make the files, or why it cannot.
   *
   * @param columns those of the files
   */
  def of(options: Map[String, String], columns: Seq[DataType], timestamps: TimestampEncoding): Either[Fallback, FileOptions] = {
    val set = CaseInsensitiveMap(options ++ conf.getAllConfs)
    def first(keys: String*) = keys.collectFirst { case key if set.contains(key) => key -> set(key).toLowerCase(Locale.ROOT) }
    def oneOf(keys: String*)(supported: String*) = first(keys: _*) match {
      case Some((key, value)) if !supported.contains(value) => Left(FILE_OPTIONS.because(s"it has its own $key"))
      case found => Right(found.map(_._2))
    }
    for {
      _ <- Either.cond(!mayBeEncrypted, (), FILE_OPTIONS.because("it may be encrypted"))
      _ <- oneOf("spark.sql.parquet.writeLegacyFormat")("false")
      _ <- if (columns.exists(hasLeaf(_, _.typeName == "variant"))) oneOf(AnnotatesVariants)("true") else Right(None)
      _ <- oneOf(DateRebase: _*)("corrected")
      codec <- oneOf("compression", "parquet.compression", Codec)("zstd", "snappy")
      _ <- oneOf(Timestamps)("timestamp_micros", "int96")
      int96 = timestamps == TimestampEncoding.INT96 && columns.exists(hasTimestamp)
      _ <- if (int96) oneOf(Int96Rebase: _*)("corrected") else Right(None)
      maxRows <- Try(first("maxRecordsPerFile", MaxRecords).fold(0L)(_._2.toLong)).toOption
        .toRight(FILE_OPTIONS.because("its maxRecordsPerFile is no number"))
    } yield {
      val files = new FileOptions(codec.contains("snappy"), int96, if (maxRows > 0) maxRows else Long.MaxValue, /* limitsBytes = */ true)
      if (codec.isDefined) files.withNamedCodec else files
    }
  }

  /** How Spark's writer stores timestamps under these settings. */
  def timestampsOf(settings: SQLConf): TimestampEncoding =
    if (settings.parquetOutputTimestampType == SQLConf.ParquetOutputTimestampType.INT96) TimestampEncoding.INT96 else TimestampEncoding.INT64

  /** For files that need not match Spark's by default. INT64 is faster, and has statistics. */
  def timestampsIfSet(settings: SQLConf): TimestampEncoding =
    if (settings.contains(Timestamps)) timestampsOf(settings) else TimestampEncoding.INT64

  /** How Spark's writer stores timestamps in this format, if it is plain Parquet. */
  def timestampsIn(format: FileFormat): Option[TimestampEncoding] = format match {
    case following: ParquetWithTimestamps => Some(following.encoding)
    case other => Some(timestampsOf(conf)).filter(_ => other.getClass == classOf[ParquetFileFormat])
  }

  /** Why Spark must write these columns: it refuses them, or stores more of them than we do. */
  def unsupported(schema: StructType): Option[Fallback] =
    if (Try(DataSourceUtils.verifySchema(new ParquetFileFormat, schema)).isFailure) Some(COLUMNS.because("Parquet lacks one of its types"))
    else if (ParquetUtils.hasFieldIds(schema)) Some(COLUMNS.because("its columns have field ids"))
    else if (hasCollatedKey(schema)) Some(COLUMNS.because("a map's keys have a collation"))
    else None

  def isRefusedForItsMapKeys(schema: StructType): Boolean =
    hasCollatedKey(schema) && !conf.getConfString("spark.sql.collation.allowInMapKeys", "false").toBoolean

  private def hasCollatedKey(kind: DataType): Boolean = kind match {
    case struct: StructType => struct.exists(field => hasCollatedKey(field.dataType))
    case array: ArrayType => hasCollatedKey(array.elementType)
    case map: MapType => !SinceSpark40.isBinaryStable(map.keyType) || hasCollatedKey(map.valueType)
    case _ => false
  }

  /** A site can encrypt all that Spark writes by Hadoop's settings alone. */
  private def mayBeEncrypted: Boolean = SparkSession.active.sessionState.newHadoopConf().get("parquet.crypto.factory.class") != null

  def hasTimestamp(kind: DataType): Boolean = hasLeaf(kind, _ == TimestampType)

  def hasDate(kind: DataType): Boolean = hasLeaf(kind, _.typeName == "date")

  private def hasLeaf(kind: DataType, matches: DataType => Boolean): Boolean = kind match {
    case struct: StructType => struct.exists(field => hasLeaf(field.dataType, matches))
    case array: ArrayType => hasLeaf(array.elementType, matches)
    case map: MapType => hasLeaf(map.keyType, matches) || hasLeaf(map.valueType, matches)
    case defined: UserDefinedType[_] => hasLeaf(defined.sqlType, matches)
    case leaf => matches(leaf)
  }
}
