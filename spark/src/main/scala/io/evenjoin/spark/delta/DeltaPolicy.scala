package io.evenjoin.spark.delta

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, FILE_LAYOUT, FILE_OPTIONS, TABLE_FEATURE}
import io.evenjoin.spark.sql.FileSettings
import io.evenjoin.storage.parquet.FileOptions
import java.util.Locale
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.delta.{ColumnWithDefaultExprUtils, DeltaConfigs, DeltaLog, DeltaOptions}
import org.apache.spark.sql.delta.actions.{Metadata, Protocol}
import org.apache.spark.sql.delta.files.TransactionalWrite
import org.apache.spark.sql.delta.schema.SchemaUtils
import org.apache.spark.sql.types.BinaryType
import scala.collection.compat._

/** Decides whether our files are what Delta's writer would have made. If in doubt, the write falls back to Delta's. */
private object DeltaPolicy {

  /** The supported table features. Each either does not affect data files, or is handled by [[JoinTransaction]]. */
  private val Features = Set(
    "allowColumnDefaults", "appendOnly", "changeDataFeed", "checkConstraints", "checkpointProtection", "clustering", "columnMapping",
    "deletionVectors", "domainMetadata", "generatedColumns", "identityColumns", "inCommitTimestamp", "invariants",
    "materializePartitionColumns", "rowTracking", "timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck")

  def unsupportedVersion: Option[Fallback] =
    Option.unless(DeltaRelease.Versions.exists(io.delta.VERSION.startsWith))(
      TABLE_FEATURE.because(s"this jar was not built for Delta ${io.delta.VERSION}"))

  /** How our writer must make the files, or why it cannot. */
  def fileOptions(
      spark: SparkSession,
      log: DeltaLog,
      protocol: Protocol,
      metadata: Metadata,
      options: Option[DeltaOptions]): Either[Fallback, FileOptions] = {
    val (honoured, others) = options.toSeq.flatMap(WriterOptions.of).partition { case (key, _) =>
      Seq("compression", "maxRecordsPerFile").exists(key.equalsIgnoreCase)
    }
    val optimized = options.flatMap(_.optimizeWrite).getOrElse(TransactionalWrite.shouldOptimizeWrite(metadata, spark.sessionState.conf))
    val settings = (metadata.configuration ++ log.options ++ others).collect {
      case (key, value) if shapesFiles(key.toLowerCase(Locale.ROOT), value.toLowerCase(Locale.ROOT)) => FILE_OPTIONS.because(s"it has its own $key")
    }
    (protocol.readerAndWriterFeatureNames -- Features).headOption.map(feature => TABLE_FEATURE.because(s"the table has the feature $feature"))
      .orElse(Option.when(metadata.schema.exists(ColumnWithDefaultExprUtils.isIdentityColumn))(
        TABLE_FEATURE.because("the table has an identity column")))
      .orElse(Option.when(SchemaUtils.checkForVariantTypeColumnsRecursively(metadata.schema))(COLUMNS.because("the table has a variant column")))
      .orElse(Option.when(metadata.partitionSchema.exists(_.dataType == BinaryType))(COLUMNS.because("the table is partitioned by bytes")))
      .orElse(Option.when(DeltaConfigs.RANDOMIZE_FILE_PREFIXES.fromMetaData(metadata))(
        TABLE_FEATURE.because("the table wants a random prefix for each file")))
      .orElse(Option.when(optimized)(FILE_LAYOUT.because("it is an optimized write, which shuffles the result")))
      .orElse(settings.headOption)
      .toLeft(())
      .flatMap(_ => FileSettings.of(honoured.toMap, metadata.schema.map(_.dataType), FileSettings.timestampsIfSet(spark.sessionState.conf)))
      .filterOrElse(!_.int96, FILE_OPTIONS.because("it wants INT96 timestamps, which give no statistics"))
  }

  private def shapesFiles(key: String, value: String): Boolean =
    key.startsWith("parquet.") || key.startsWith("delta.parquet.") ||
      key == "maxrecordsperfile" || (key == "compression" && value != "zstd")
}
