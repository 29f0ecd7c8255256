package io.evenjoin.spark.scan

import io.evenjoin.storage.scan.FooterCache
import io.evenjoin.storage.version.FileVersions
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

/**
 * Spark's Parquet format, which also checks that each file that it opens has the expected version.
 *
 * @param footers the footers of these file versions that the driver has read already
 */
final class VersionedParquet(@transient val versions: FileVersions, @transient val footers: FooterCache) extends ParquetFileFormat {
  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): PartitionedFile => Iterator[InternalRow] = {
    val open = super.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, requiredSchema, filters, options, hadoop)
    VersionCheck.around(open, versions, spark, options, hadoop)
  }
}
