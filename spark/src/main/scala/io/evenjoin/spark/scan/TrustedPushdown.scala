package io.evenjoin.spark.scan

import scala.util.Try

import io.evenjoin.storage.scan.{Footer, InputFile, InputParquetFile, TrustedStatistics}
import java.util.Optional
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.sources.Filter
import org.apache.spark.util.SerializableConfiguration

/** Spark's Parquet reader believes any statistic. So it gets a scan's filters only for a file in which all are trusted. */
private[scan] object TrustedPushdown {
  def reader(spark: SparkSession, filters: Seq[Filter], hadoop: Configuration)(build: Seq[Filter] => VersionCheck.Reader): VersionCheck.Reader = {
    val ofAllRows = build(Nil)
    if (filters.isEmpty) ofAllRows
    else {
      val skipping = build(filters)
      val shared = spark.sparkContext.broadcast(new SerializableConfiguration(hadoop))
      file => if (isTrusted(file, shared.value.value)) skipping(file) else ofAllRows(file)
    }
  }

  /** A file that cannot be read is left to Spark's reader, which knows whether the session ignores such files. */
  private def isTrusted(file: PartitionedFile, hadoop: Configuration): Boolean = Try {
    InputParquetFile.inspect(new InputFile(file.toPath.toUri, file.fileSize), hadoop, (footer: Footer) => Optional.of(TrustedStatistics.of(footer)))
  }.toOption.contains(Optional.of(TrustedStatistics.ALL))
}
