package io.evenjoin.spark.scan

import scala.util.Try

import io.evenjoin.storage.scan.{Footer, InputFile, InputParquetFile, TrustedStatistics}
import java.util.Optional
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.sources.Filter
import org.apache.spark.util.SerializableConfiguration

/** Spark's Parquet reader believes any statistic. So it gets the filters only if a file's writer is trusted, or they prove to lose no row. */
private[scan] object TrustedPushdown {

  /** @param build gets a configuration of its own each time, since Spark writes the columns into it */
  def reader(spark: SparkSession, filters: Seq[Filter], options: Map[String, String], hadoop: Configuration)(
      build: (Seq[Filter], Configuration) => VersionCheck.Reader): VersionCheck.Reader = {
    val ofAllRows = build(Nil, new Configuration(hadoop))
    if (filters.isEmpty) ofAllRows
    else {
      val skipping = build(filters, new Configuration(hadoop))
      val byFlatColumns = build(filters.filter(_.v2references.forall(_.length == 1)), withoutIndexes(hadoop))
      val shared = spark.sparkContext.broadcast(new SerializableConfiguration(hadoop))
      val translator = new FilterTranslator(spark.sessionState.conf, options)
      file => trustIn(file, shared.value.value) match {
        case TrustedStatistics.ALL => skipping(file)
        case TrustedStatistics.FLAT_COLUMNS => byFlatColumns(file)
        case _ if Try(SkippedRows.haveNoMatch(file, filters, translator, shared.value.value)).getOrElse(false) => skipping(file)
        case _ => ofAllRows(file)
      }
    }
  }

  private def withoutIndexes(hadoop: Configuration): Configuration = {
    val own = new Configuration(hadoop)
    Seq("parquet.filter.columnindex.enabled", "parquet.filter.bloom.enabled").foreach(own.setBoolean(_, false))
    own
  }

  /** A file that cannot be read is left to Spark's reader, which knows whether the session ignores such files. */
  private def trustIn(file: PartitionedFile, hadoop: Configuration): TrustedStatistics = Try {
    InputParquetFile.inspect(new InputFile(file.toPath.toUri, file.fileSize), hadoop, (footer: Footer) => Optional.of(TrustedStatistics.of(footer))).get
  }.getOrElse(TrustedStatistics.NONE)
}
